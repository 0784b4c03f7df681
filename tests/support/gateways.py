"""Queries about the gateways of a Pipeline."""

from support.cluster import wait_until


def wait_for_gateways(pipeline, states=("connected", "standby")):
    """Return the gateways once they have `states`."""

    def list_gateways():
        gateways = pipeline.get_status()["gateways"]
        return [gateway["state"] for gateway in gateways] == list(states) and gateways

    return wait_until(list_gateways)


def find_spool(cluster, gateway):
    (directory,) = cluster.get_data_directory(f"worker-{gateway['worker_id']}").glob("state/**/job-*/frames")
    return directory


def list_frame_counts(pipeline):
    return [scan["frame_count"] for scan in pipeline.get_status()["scans"]]
