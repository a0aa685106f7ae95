#!/usr/bin/env python3
"""A gateway must not answer `not_found` for a withdrawal that has long been final.

Trigger: the matchers and the gateway are partitioned from the validators, which keep finalizing blocks.
--control: only the gateway is partitioned from the validators.
"""

import re
import time

from support import IS_CONTROL, Cluster, log_step, require_value, run_scenario, wait_until

WITHDRAWAL_AGE_S = 20


def look_up_withdrawal(root):
    cluster = Cluster(root)
    cluster.start_nodes()
    require_value(
        wait_until(lambda: cluster.call_gateway(0, "status")[1].get("is_ready"), 60), "the gateway is not ready"
    )
    cluster.partition_nodes(
        ["gateway-0", *([] if IS_CONTROL else cluster.list_names("matcher"))], cluster.list_names("validator")
    )
    output = cluster.run_command(
        "account", "withdraw", "--account", 0, "--asset", 0, "--amount", 1000, "--destination", "bank"
    )
    log_step(output.splitlines()[0])
    digest = re.search(r"[0-9a-f]{64}", output)[0]
    time.sleep(WITHDRAWAL_AGE_S)
    log_step(f"is_settlement_stale: {cluster.call_gateway(0, 'status')[1]['is_settlement_stale']}")
    answers = {
        name: cluster.call_gateway(0, path)
        for name, path in (("transaction", f"transactions/{digest}"), ("withdrawal", "withdrawals/1"))
    }
    require_value(all(status for status, _ in answers.values()), "the gateway does not answer")
    codes = {name: (status, body.get("code"), body.get("reason")) for name, (status, body) in answers.items()}
    has_bug = any(status == 404 for status, _ in answers.values())
    return (
        has_bug,
        f"{WITHDRAWAL_AGE_S} s after the withdrawal was final, its lookups get {codes}; the feed: {cluster.call_gateway(0, 'withdrawals?after=0')}",
    )


run_scenario(look_up_withdrawal)
