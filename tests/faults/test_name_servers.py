import json
import sys

from faults.test_promises import require_namespaces  # noqa: F401
from support.cluster import REPOSITORY_DIRECTORY, get_gang_stage, run_program


def test_gang_starts_while_the_first_name_server_is_down(tmp_path, require_namespaces):  # noqa: F811
    command = [sys.executable, "-m", "faults.name_server_trial", tmp_path]
    job = json.loads(run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests").stdout)
    assert [attempt["state"] for attempt in get_gang_stage(job)["attempts"]] == ["committed"]
