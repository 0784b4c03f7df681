import pytest

from support.python_script import run_script, write_script


@pytest.fixture
def run_source(shared_cluster, tmp_path):
    """A function that runs its arguments as one client script, which must succeed."""
    return lambda *sources: run_script(
        shared_cluster, write_script(tmp_path / "script.py", *sources), cwd=tmp_path
    )
