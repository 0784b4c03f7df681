"""A program whose runtime has another protocol version fails with both versions."""

import pytest

from support.cluster import get_gang_stage

# The frames with which a plain program attaches the runtime. Field 15 is protocol_version.
ATTACH_FRAMES = {1: r"\000\000\000\000", 99: r"\002\000\000\000\170\143"}


@pytest.mark.parametrize("version", ATTACH_FRAMES)
def test_incompatible_program_fails_without_a_retry(shared_cluster, version):
    script = f"printf '{ATTACH_FRAMES[version]}' >&3; sleep 1000"
    job = shared_cluster.wait_for_job(shared_cluster.submit_program("--ranks", 1, "--", "sh", "-c", script))
    (attempt,) = get_gang_stage(job)["attempts"]
    assert job["state"] == "failed"
    assert f"rank 0 has runtime protocol version {version}, but worker" in attempt["abort_reason"]
    assert "link the program with the cluster's release" in attempt["abort_reason"]
