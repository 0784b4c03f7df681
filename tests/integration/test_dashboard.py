"""The dashboard in headless Chromium, and its HTTP interface."""

import contextlib
import json
import os
import re
import signal
import urllib.error
import urllib.request

import numpy as np
import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from support.cluster import ClusterClient, run_lockstep, wait_until
from support.scans import SMALL_FRAME_COUNT, ScriptedDetector, SmallScan
from support.standing_pipeline import Pipeline

MARKUP = "<b id=markup>text</b>"
COUNT_PREVIEW_LEVELS = """
    return [...document.querySelectorAll("canvas")].map((canvas) =>
        new Set(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data).size);
"""
READ_TABLE_ROWS = """
    return [...document.querySelectorAll("tr")].slice(1).map((row) =>
        Object.fromEntries([...row.cells].map((cell) => [cell.dataset.label, cell.innerText])));
"""
COUNT_OVERFLOWING_ELEMENTS = """
    return [...document.querySelectorAll("main *")].filter((element) =>
        element.getBoundingClientRect().right > 390).length;
"""


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server"):
        options.add_argument(argument)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*")
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
        yield browser


def get_page_text(browser):
    return " ".join(browser.execute_script("return document.body.innerText").split())


def wait_for_texts(browser, *texts):
    wait_until(lambda: all(text in get_page_text(browser) for text in texts), description=str(texts))


def replace_token(dashboard_url, token):
    return f"{dashboard_url.partition('#')[0]}#token={token}"


def fetch_resource(dashboard_url, path):
    """Return the HTTP status and the body."""
    address, _, token = dashboard_url.partition("#token=")
    request = urllib.request.Request(address + path, headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_page_shows_a_live_reconstruction_and_its_attempts(cluster, browser, tmp_path):
    scan = SmallScan.write_files(tmp_path)
    arguments = [scan.scan_path, "--output", tmp_path / "result.cxi", *scan.get_arguments(rounds=100_000)]
    cluster.start_command("reconstruct", *arguments)
    job_id = wait_until(cluster.list_jobs)[0]["job_id"]
    browser.get(f"{cluster.get_status()['dashboard_url']}&job={job_id}")
    wait_for_texts(browser, "amplitude", "phase", "probe", "error by round", "slowest rank")
    wait_for_texts(browser, f"used frame count {SMALL_FRAME_COUNT}")
    wait_until(lambda: min(browser.execute_script(COUNT_PREVIEW_LEVELS)) > 10)

    os.kill(cluster.wait_for_running_attempt(job_id)["ranks"][1]["pid"], signal.SIGKILL)
    wait_for_texts(browser, "rank 1 was killed by signal 9", "attempt 2")
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


def test_page_requires_a_token_and_shows_markup_as_text(cluster, browser):
    command = ["sh", "-c", f"echo 'printed {MARKUP}'; sleep 600"]
    job_id = cluster.submit_program("--ranks", 1, "--name", MARKUP, "--", *command)
    cluster.submit_program("--ranks", 32, "--name", "blocked", "--", "true")
    dashboard_url = cluster.get_status()["dashboard_url"]
    browser.get(dashboard_url.partition("#")[0])
    wait_for_texts(browser, "a valid access token is required")
    assert "blocked" not in get_page_text(browser)

    browser.get(dashboard_url)
    wait_for_texts(browser, MARKUP, "Used slots 1 / 32", "has accumulated 31 of 32 slots")
    assert "token" not in browser.current_url
    assert browser.find_elements("id", "markup") == []
    browser.find_element("id", "filter").send_keys("BLOCKED")
    wait_for_texts(browser, "Jobs (1 of 2)")

    browser.find_element("css selector", ".slots a").click()
    wait_for_texts(browser, f"Job {job_id}: {MARKUP}", f"printed {MARKUP}")
    assert browser.find_elements("id", "markup") == []


def test_pipeline_page_shows_every_scan(cluster, browser, tmp_path):
    scan = SmallScan.write_files(tmp_path)
    (tmp_path / "1.csv").write_text(scan.positions_path.read_text())
    (tmp_path / "2.csv").write_text("x,y\n" + "0,0\n" * SMALL_FRAME_COUNT)
    with contextlib.closing(ScriptedDetector(scan.read_frames())) as detector:
        settings = scan.get_settings(detector=detector.address, positions="{series}.csv")
        pipeline = Pipeline(cluster, tmp_path, settings)
        detector.send_series(1, range(3, SMALL_FRAME_COUNT))
        detector.send_series(2)
        statuses = pipeline.wait_for_scans(2)
    browser.get(cluster.get_status()["dashboard_url"])
    wait_for_texts(browser, f"Scans of {pipeline.name}")
    link = browser.find_element("partial link text", "Scans of").get_attribute("href")
    browser.switch_to.new_window("tab")
    browser.get(link)
    wait_for_texts(browser, "Newest scans")
    failed, succeeded = browser.execute_script(READ_TABLE_ROWS)
    assert (failed["State"], failed["Problems"]) == ("failed", statuses[1]["error"])
    assert (succeeded["State"], succeeded["Frames"], succeeded["Missing"]) == ("succeeded", "97", "3")
    assert re.fullmatch(r"[0-9.]+ m?s", succeeded["Time to result"])
    assert browser.execute_script(COUNT_PREVIEW_LEVELS)[0] > 10
    assert (succeeded["Expected"], succeeded["Used"], succeeded["Rejected"]) == ("100", "97", "0")
    browser.get(f"{link.partition('#')[0]}#job={statuses[0]['job_id']}")
    wait_until(lambda: re.search(r"(?i)expected frames\s*100\s*missing frames\s*3", get_page_text(browser)))
    wait_for_texts(browser, "3 of 100 frames are missing", f"Scans of {pipeline.name}", "output committed")

    run_lockstep("cluster", "add-user", "--directory", cluster.directory, "other")
    other_url = ClusterClient(cluster.directory / "users/other/client.toml").get_status()["dashboard_url"]
    assert json.loads(fetch_resource(other_url, f"api/streams?prefix={pipeline.name}/")[1])["streams"] == []


def test_pipeline_page_agrees_with_the_status(cluster, browser, tmp_path):
    url = cluster.get_status()["dashboard_url"]
    with contextlib.closing(ScriptedDetector(SmallScan.write_files(tmp_path).read_frames())) as detector:
        pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
        detector.send_series(1, range(60))
        wait_until(lambda: [scan["state"] for scan in pipeline.get_status()["scans"]] == ["stored"])
        detector.send_frames(1, range(50, 90))
        detector.socket.send(b"no message")
        browser.get(f"{url}&pipeline={pipeline.name}")
        wait_for_texts(browser, "only 90 of 100 frames are stored", "1 malformed", "running")
    cluster.run("job", "cancel", pipeline.job_id, "--force")
    wait_for_texts(browser, "stopped", "the job was cancelled")
    cluster.submit_program("--ranks", 1, "--name", f"pipeline {pipeline.name}", "--", "true")
    browser.get(url)
    wait_for_texts(browser, "Scans of", "succeeded")
    row = browser.execute_script("return document.querySelector('[href*=pipeline]').closest('tr').innerText")
    assert row.split()[-1] == "cancelled"
    browser.get(f"{url}&job=abc")
    wait_for_texts(browser, '"abc" is not a job ID')
    browser.get(f"{url}%E2%80%A6")
    wait_for_texts(browser, "the access token has an invalid character")


def test_totals_include_the_scans_that_the_table_omits(cluster, browser, tmp_path):
    with contextlib.closing(ScriptedDetector(np.ones((1, 8, 8), np.uint16))) as detector:
        pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
        for series_number in range(160):
            detector.send_series(series_number, [0])
        wait_until(lambda: pipeline.get_status()["scan_counts"] == {"stored": 160}, interval_seconds=0.5)
        browser.get(f"{cluster.get_status()['dashboard_url']}&pipeline={pipeline.name}")
        pattern = r"(?i)running.*: connected.*scans 160 stored 160"
        wait_until(lambda: re.search(pattern, get_page_text(browser)))
        assert len(browser.execute_script(READ_TABLE_ROWS)) == 50


def test_job_page_shows_printed_warnings_at_the_top(cluster, browser):
    job_id = cluster.submit_program("--ranks", 1, "--", "sh", "-c", "echo 'warning: the fit is poor' >&2")
    browser.get(f"{cluster.get_status()['dashboard_url']}&job={job_id}")
    script = "return document.querySelector('section .warning')?.innerText"
    assert wait_until(lambda: browser.execute_script(script)) == "the fit is poor"


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_page_marks_old_data_and_follows_the_new_leader(fault, start_cluster, browser):
    cluster = start_cluster(coordinator_count=3, worker_count=1)
    job_id = cluster.submit_program("--ranks", 1, "--name", "watched", "--", "sleep", 600)
    browser.get(f"{cluster.get_status()['dashboard_url']}&job={job_id}")
    wait_for_texts(browser, f"Job {job_id}: watched")
    leader_name = cluster.get_leader_name()
    standby_names = {f"coordinator-{number}" for number in (1, 2, 3)} - {leader_name}
    for name in standby_names:
        cluster.pause_node(name)
    getattr(cluster, fault)(leader_name)
    wait_for_texts(browser, "Not live: this data is", "does not respond")
    for name in standby_names:
        cluster.resume_node(name)
    wait_until(lambda: "Not live" not in (text := get_page_text(browser)) and "watched" in text)
    if fault == "pause_node":
        cluster.kill_node(leader_name)
    assert browser.current_url == f"{cluster.get_status()['dashboard_url'].partition('#')[0]}#job={job_id}"


def test_wait_reason_and_failure_fit_a_phone(cluster, browser):
    command = ["sh", "-c", f"echo {'x' * 200} >&2; exit 3"]
    job = cluster.wait_for_job(cluster.submit_program("--ranks", 1, "--max-attempts", 1, "--", *command))
    cluster.submit_program("--ranks", 1, "--", "sleep", 600)
    cluster.submit_program("--ranks", 32, "--name", "long_name_" * 8, "--", "true")
    metrics = dict(width=390, height=844, deviceScaleFactor=1, mobile=True)
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    for fragment, text in [("", "has accumulated 31 of 32 slots"), (f"&job={job['job_id']}", "Attempts of")]:
        browser.get(cluster.get_status()["dashboard_url"] + fragment)
        wait_for_texts(browser, text)
        assert browser.execute_script(COUNT_OVERFLOWING_ELEMENTS) == 0


def test_long_job_stays_listed_when_it_ends_after_many_newer_ones(cluster):
    job_id = cluster.submit_program("--ranks", 1, "--", "sleep", 600)
    for _ in range(100):
        cluster.submit_program("--ranks", 1, "--", "true")
    wait_until(lambda: sum(job["state"] == "succeeded" for job in cluster.list_jobs()) == 100)
    cluster.run("job", "cancel", job_id)
    cluster.wait_for_job(job_id)
    jobs = json.loads(fetch_resource(cluster.get_status()["dashboard_url"], "api/overview")[1])["jobs"]
    assert (len(jobs), jobs[0]["job_id"], jobs[0]["state"]) == (100, job_id, "cancelled")


def test_token_gives_access_only_to_its_users_logs(cluster):
    job_id = cluster.run_json("run", "--ranks", 1, "--", "true")["job_id"]
    run_lockstep("cluster", "add-user", "--directory", cluster.directory, "other")
    owner_url = cluster.get_status()["dashboard_url"]
    other_url = ClusterClient(cluster.directory / "users/other/client.toml").get_status()["dashboard_url"]
    assert fetch_resource(owner_url, f"api/jobs/{job_id}/logs")[0] == 200
    assert fetch_resource(other_url, f"api/jobs/{job_id}")[0] == 200
    for path in ("logs", "stages/0/preview?name=phase"):
        assert fetch_resource(other_url, f"api/jobs/{job_id}/{path}")[0] == 403
    for path in ("api/overview", f"api/jobs/{job_id}", "metrics"):
        assert fetch_resource(owner_url[:-2], path)[0] == 401


def test_access_token_expires_and_metrics_token_reads_only_metrics(cluster):
    with open(cluster.directory / "nodes/coordinator-1.toml", "a") as file:
        file.write("\ndashboard_token_lifetime_seconds = 1\n")
    cluster.restart_node("coordinator-1")
    status = cluster.get_status()
    wait_until(lambda: "has expired" in fetch_resource(status["dashboard_url"], "api/overview")[1])
    assert fetch_resource(status["dashboard_url"], "metrics")[0] == 401
    metrics_url = replace_token(status["dashboard_url"], status["metrics_token"])
    wait_until(lambda: fetch_resource(metrics_url, "metrics")[0] == 200)
    assert fetch_resource(metrics_url, "api/overview")[0] == 401


def test_metrics_have_prometheus_format_and_tokens_survive_a_failover(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    first_status = cluster.get_status()
    cluster.kill_node(cluster.get_leader_name())
    cluster.run("run", "--ranks", 1, "--", "true")
    second_status = cluster.get_status()
    assert second_status["metrics_token"] == first_status["metrics_token"]
    first_token = first_status["dashboard_url"].partition("#token=")[2]
    url = replace_token(second_status["dashboard_url"], first_token)
    assert url != first_status["dashboard_url"]
    lines = fetch_resource(url, "metrics")[1].splitlines()
    assert {"lockstep_leader 1", "lockstep_workers 4", "lockstep_gang_commits_total 1"} <= set(lines)
    for line in lines:
        assert re.fullmatch(r'# TYPE [a-z_]+ (counter|gauge)|[a-z_]+(\{(\w+="\w+",?)+\})? [0-9.e+-]+', line)
