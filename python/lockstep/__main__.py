"""Runs the `lockstep` program that is part of this package."""
import os
import sys

from .client import LOCKSTEP_PROGRAM


def make_command_environment() -> dict[str, str]:
    """Return the environment in which this interpreter is the default of the option --python."""
    return {"LOCKSTEP_PYTHON": sys.executable, **os.environ}


def main() -> None:
    os.execve(LOCKSTEP_PROGRAM, ["lockstep", *sys.argv[1:]], make_command_environment())


if __name__ == "__main__":
    main()
