"""Runs the `lockstep` program that is part of this package."""
import os
import sys

from .client import LOCKSTEP_PROGRAM


def main() -> None:
    os.execv(LOCKSTEP_PROGRAM, ["lockstep", *sys.argv[1:]])


if __name__ == "__main__":
    main()
