"""An argument selects the job, stage or number that the user means."""

from support.cluster import run_lockstep
from support.python_client import connect_test_module


def test_leading_zero_does_not_make_a_number_octal(shared_cluster, tmp_path):
    assert "job 10000000 " in shared_cluster.run("job", "delete-output", "010000000", check=False).stderr
    assert len(shared_cluster.run("run", "--ranks", "010", "--", "echo", "010").stdout.split("010")) == 11
    for count in ("0100", "100"):
        run_lockstep("simulate", "--frames", count, "--write-positions", tmp_path / f"{count}.csv")
    assert (tmp_path / "0100.csv").read_text() == (tmp_path / "100.csv").read_text()


def test_export_refuses_a_stage_name_of_two_outputs(shared_cluster, tmp_path):
    with connect_test_module(shared_cluster, __name__) as client:
        outputs = [client.parallelize([text], 1).map(str.encode).to_output(is_raw=True) for text in "ab"]
        job = client.submit(*outputs)
        job.wait()
    [name] = {stage["name"] for stage in shared_cluster.get_job(job.job_id)["stages"]}
    command = ["job", "export", job.job_id, "--format=raw", "--output", tmp_path / "output", "--stage"]
    assert "several outputs" in shared_cluster.run(*command, name, check=False).stderr
    shared_cluster.run(*command, "#0")
    assert (tmp_path / "output").read_text() == "a"
