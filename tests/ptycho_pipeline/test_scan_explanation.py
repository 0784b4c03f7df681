"""`lockstep pipeline explain`."""


def test_phases_of_a_scan_count_from_its_end_and_reach_the_image(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_series(1)
    (scan,) = pipeline.wait_for_scans(1)
    explanation = pipeline.cluster.run_json("pipeline", "explain", scan["name"])
    end_seconds = {phase["name"].split(": ")[-1]: phase["last_seconds"] for phase in explanation["phases"]}
    assert 0 <= end_seconds["wait for late frames"] < end_seconds["ranks finish"] <= end_seconds["commit"]
    assert end_seconds["commit"] <= end_seconds["read the image"]
    assert explanation["core_shares"]["compute"] > 0
    unknown = pipeline.cluster.run("pipeline", "explain", "no-such-scan", check=False)
    assert unknown.returncode == 1 and "no-such-scan" in unknown.stderr
