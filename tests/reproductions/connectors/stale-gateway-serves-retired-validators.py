#!/usr/bin/env python3
"""With both chains stale, /v1/validators still answers 200, with a retired set as the current validators.

Trigger: gateway 1 is partitioned before a change of the validators. --control: no partition.
It needs root, unshare and nft.
"""

import time

from support import IS_CONTROL, enter_network_namespace, log_message, run_scenario, wait_until


def check_cluster(cluster):
    cluster.prepare_partition(1)
    if not IS_CONTROL:
        cluster.partition_gateway(1)
        wait_until(lambda: cluster.call_gateway("/markets", 1)[0] == 503)
    cluster.run_command("admin rotate-validators")
    time.sleep(2)
    paths = ["/epochs", "/accounts/0", "/withdrawals", "/validators", "/validators/handovers/0"]
    for path in [*paths, f"/accounts/0/statement?to_us={time.time_ns() // 1000 - 10**6}"]:
        status, body = cluster.call_gateway(path, 1)
        log_message(path, status, str(body)[:90])
    status, validators = cluster.call_gateway("/validators", 1)
    is_current = validators == cluster.read_gateway("/validators")
    return (
        status == 200 and not is_current,
        f"gateway 1 answered /v1/validators with status={status}; is_current={is_current}",
    )


enter_network_namespace()
run_scenario(check_cluster, "--gateways 2 --standby-validators 1")
