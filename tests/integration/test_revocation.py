"""A user has no access that was revoked, or that was never granted."""

import http.client
import shutil
import tomllib
import urllib.parse

import pytest

import lockstep
from support.cluster import ClusterClient, run_lockstep
from support.python_client import connect_test_module


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=1)


def add_user(cluster, name):
    cluster.run("cluster", "add-user", "--directory", cluster.directory, name)
    return ClusterClient(cluster.directory / "users" / name / "client.toml")


def fetch_document(status, path, token=None):
    """Return the HTTP status and the body. `status` is the result of `lockstep status`."""
    url = urllib.parse.urlsplit(status["dashboard_url"])
    token = token or url.fragment.removeprefix("token=")
    connection = http.client.HTTPConnection(url.netloc, timeout=60)
    connection.request("GET", path, headers={"Authorization": f"Bearer {token}", "Connection": "close"})
    response = connection.getresponse()
    return response.status, response.read().decode()


def replace_credentials(cluster, new_directory):
    cluster.stop()
    [address] = tomllib.loads(cluster.client_file.read_text())["coordinator_addresses"]
    options = ["--directory", new_directory, "--coordinators", address, "--failure-domains", 1]
    run_lockstep("cluster", "init", *options)
    for name in ("authority", "credentials"):
        shutil.rmtree(cluster.directory / name)
        shutil.move(new_directory / name, cluster.directory / name)
    shutil.rmtree(cluster.directory / "users", ignore_errors=True)
    cluster.start()


def test_tokens_survive_a_restart_but_not_new_credentials(cluster, tmp_path):
    def check_tokens(status):
        metrics_status, _ = fetch_document(status, "/metrics", status["metrics_token"])
        return fetch_document(status, "/api/overview")[0], metrics_status

    old_status = cluster.get_status()
    cluster.restart_node("coordinator-1")
    assert check_tokens(old_status) == (200, 200)
    replace_credentials(cluster, tmp_path / "new")
    assert check_tokens(old_status) == (401, 401)
    assert check_tokens(cluster.get_status()) == (200, 200)


def test_revocation_fails_a_job_that_reads_the_open_stream(cluster):
    with (
        connect_test_module(add_user(cluster, "alice"), __name__) as alice,
        connect_test_module(add_user(cluster, "bob"), __name__) as bob,
        connect_test_module(cluster, __name__) as administrator,
    ):
        stream = alice.create_stream("frames")
        alice.share_dataset("frames", "bob")
        jobs = [client.load_dataset("frames").map(str.upper).submit() for client in (bob, administrator)]
        alice.unshare_dataset("frames", "bob")
        with stream.open_writer() as writer:
            writer.append("later")
        stream.seal()
        with pytest.raises(lockstep.LockstepError, match="has not shared it with 'bob'"):
            jobs[0].collect()
        assert jobs[1].collect() == ["LATER"]


def test_text_of_a_failure_is_visible_only_to_its_owner_and_administrators(cluster):
    alice, bob = add_user(cluster, "alice"), add_user(cluster, "bob")
    script = "echo private-$((6 * 7)); exit 127"
    job_id = alice.submit_program("--ranks", 1, "--max-attempts", 1, "--", "sh", "-c", script)
    alice.wait_for_job(job_id)
    for user, is_visible in [(alice, True), (cluster, True), (bob, False)]:
        texts = [str(user.list_jobs()), str(user.get_job(job_id))]
        texts += [fetch_document(user.get_status(), path)[1] for path in ("/api/overview", "/api/jobs/1")]
        assert ["private-42" in text for text in texts] == [is_visible] * 4
