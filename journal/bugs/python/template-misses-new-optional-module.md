# A warm template missed an optional module that appeared on PYTHONPATH

Fixed. A library of the template has `try: import backend` with a fallback. After `backend.py` was created in a directory of `PYTHONPATH`, the next job was forked from the template and still had the fallback.

`_LoadedCode` checked the site directories and the modules that were loaded, but no import that failed. Checking every directory of `sys.path` would discard the template whenever a script writes a file beside itself.

It is now the first entry of `sys.meta_path` while the template imports, and so sees every name that is sought, also by `importlib.util.find_spec`. For a name that is not loaded afterwards, it records where the name resolves
and that file's version. This also covers a backend whose import raised an error and that was then repaired.

The imports of `lockstep` and NumPy precede the hook. A new optional module of theirs is noticed only in a site directory.
