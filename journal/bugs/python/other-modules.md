# Workers ran other modules or data files than the script imported

The client tester found five forms: a module of the working directory, a missing data file, an edit after the import, a filter that got the solver's
`settings.py`, and modules that did not travel after `sys.path.insert` or from a namespace package.

## Cause

`python -c` puts the working directory first. The archive was read from disk at each submission, from `sys.path[0]` only, and gave `__file__` a path inside itself.

## Fix

Executors drop the working directory from the search path, and a solver or filter gets its own directory first. The client copies a local module's source when
it is imported or reloaded. Workers load that source with the original `__file__`. Comparing code objects with the file was rejected, because it misses edited constants.

## Cost

Each import in the client tries up to six paths. An edit between a module's import and `import lockstep` is still not noticed.

## Test

tests/integration/test_python_sources.py, and `test_filter_imports_from_its_own_directory`.
