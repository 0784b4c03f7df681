"""Runs a client script in its own process, so that its classes and functions belong to __main__."""

import os
import sys
import textwrap

from support.cluster import BUILD_DIRECTORY, make_environment, run_program

PREAMBLE = """
import collections, dataclasses, enum, operator, os, random, signal, sys, typing
import lockstep
import numpy as np

def connect_client(**options):
    return lockstep.connect(options=lockstep.JobOptions(shows_progress=False, **options))

def check_equal(actual, expected):
    assert actual == expected, f"{actual} != {expected}"

def fail_first_attempt(gang):
    gang.wait_for_checkpoint()
    if (gang.attempt_number, gang.rank) == (1, 0):
        os.kill(os.getpid(), signal.SIGKILL)
"""


def write_script(path, *sources):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("\n".join(map(textwrap.dedent, (PREAMBLE, *sources))))
    return path


def run_script(cluster, path, *arguments, search_path=(), **options):
    environment = make_environment(cluster.client_file)
    environment["PYTHONPATH"] = os.pathsep.join(map(str, [BUILD_DIRECTORY / "python", *search_path]))
    return run_program(sys.executable, path, *arguments, env=environment, **options)
