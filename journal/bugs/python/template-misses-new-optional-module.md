# A warm template misses an optional module that appears on PYTHONPATH

Open. A library of the template has `try: import backend` with a fallback. Run a gang that imports the library, wait for the template, and create `backend.py` in a directory of `PYTHONPATH`.
The next job is forked from the template and still has the fallback. A job with a new interpreter has the backend.

`_LoadedCode` checks the site directories and the modules that were loaded, but no import that failed. Checking every directory of `sys.path` would discard the template whenever a script writes a file beside itself.
A fix would record the top-level names whose import failed, and check that they still do not resolve. `LOCKSTEP_WARM_TEMPLATES=0` avoids it.
