"""The first code of a job's process. Its interpreter may lack this package, so the client sends this text."""
import importlib.machinery
import importlib.util
import sys


def import_package(name: str, directory: str) -> None:
    """Import `name` from `directory`, if it is there, without exposing the directory's other packages."""
    specification = importlib.machinery.PathFinder.find_spec(name, [directory])
    if specification and specification.loader:
        sys.modules[name] = importlib.util.module_from_spec(specification)
        specification.loader.exec_module(sys.modules[name])


def start_executor(client_version: str, cloudpickle_directory: str, lockstep_directory: str) -> None:
    version = "{}.{}".format(*sys.version_info)
    if version != client_version:
        sys.exit(f"the interpreter {sys.executable} is Python {version}, but the client is {client_version}")
    if sys.path[0] == "":
        del sys.path[0]  # PYTHONPATH has the working directory if the client imports from it.
    # A pickled function refers to private names of the cloudpickle version that wrote it.
    import_package("cloudpickle", cloudpickle_directory)
    installed = importlib.util.find_spec("lockstep")
    if installed is None or installed.origin is None:
        import_package("lockstep", lockstep_directory)
    importlib.import_module("lockstep._executor").serve_stages()
