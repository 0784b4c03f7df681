# Five more faults of the Python package

The client tester found that `collect` discarded its records if their deletion timed out; a restore on other ranks overwrote initial values; `read_text` omitted a
dangling link; `read_npy` returned the names in an archive; and a long message displaced its traceback.

## Cause

Each was an unhandled case.

## Fix

`collect` ignores a failed deletion, because the output expires. A solver's checkpoint records which tiles it has. The two file cases are errors, and long entries of a
traceback are shortened in their middle.

## Cost

None.

## Test

test_python_sources.py, test_python_client_threads.py and test_solver_state.py.
