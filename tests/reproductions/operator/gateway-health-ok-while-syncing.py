#!/usr/bin/env python3
"""A gateway's /health must answer 503 while the gateway syncs.

It starts on an empty data directory, and so rebuilds its index (docs/gateway.md, "Operating one").
Trigger: the settlement archive is down, which keeps the rebuild in progress for the measurement.
--control: the archive runs, so the rebuild ends.
"""

import json
import shutil
import time

from support import IS_CONTROL, GeneratedCluster, fetch_url, require_value, run_test, wait_until


def test_health_during_rebuild(cluster):
    cluster.initialize_cluster(
        "--matchers", 4, "--validators", 4, "--archive-validators", 1, "--checkpoint-interval-ms", 2000
    )
    cluster.start_nodes()

    def has_pruned(name):
        retained_count = cluster.get_metric(name, "settlement_retained_blocks")
        return retained_count and retained_count < cluster.get_metric(name, "settlement_height") - 40

    require_value(
        wait_until(lambda: all(has_pruned(name) for name in cluster.nodes if name != "validator-0"), 90),
        "the nodes do not prune",
    )
    cluster.stop_nodes("gateway-0", *([] if IS_CONTROL else ["validator-0"]))
    shutil.rmtree(cluster.get_node_directory("gateway-0") / "data")
    cluster.start_nodes("gateway-0")
    time.sleep(20)
    url = cluster.nodes["gateway-0"]["url"]
    health_status = cluster.get_health("gateway-0")[0]
    trades_status, trades_body = fetch_url(f"{url}/v1/markets/0/trades")
    is_ready = json.loads(fetch_url(f"{url}/v1/status")[1])["is_ready"]
    message = (
        f"/health is {health_status} and bexley_ready is {cluster.get_metric('gateway-0', 'ready'):.0f}; "
        f"/v1/status has is_ready {is_ready}; /v1/markets/0/trades is {trades_status} {trades_body[:90]}"
    )
    return health_status == 200 and not is_ready, message


run_test(GeneratedCluster, test_health_during_rebuild)
