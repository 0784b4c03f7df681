"""Connects tests to a cluster through the Python package."""

import contextlib
import sys

import cloudpickle

import lockstep


@contextlib.contextmanager
def connect_test_module(cluster, module_name, **options):
    """Send the module's functions by value, so that the workers do not import pytest."""
    cloudpickle.register_pickle_by_value(sys.modules[module_name])
    job_options = lockstep.JobOptions(shows_progress=False, **options)
    with lockstep.connect(cluster.client_file, options=job_options) as client:
        yield client
