#!/usr/bin/env python3
"""While the matchers are down, /accounts/N?min_height=H answers `syncing` forever, so a second withdrawal fails.

Trigger: the matchers have no quorum; the validators run. --control: the matchers run.
"""

import time

from bexley import GatewayError, Withdraw
from support import IS_CONTROL, log_message, run_scenario


def check_cluster(cluster):
    trader = cluster.create_trader(0)
    if not IS_CONTROL:
        cluster.stop_nodes(["matcher-2", "matcher-3"])
    time.sleep(7)
    height = trader.execute_operation(Withdraw(0, 100, "first")).height
    log_message(f"the first withdrawal is final at height={height}")
    time.sleep(1)
    status, body = cluster.call_gateway("/accounts/0")
    assert status == 200 and int(body["height"]) >= height, f"status={status} body={body}"
    status, body = cluster.call_gateway(f"/accounts/0?min_height={height}")
    log_message("with min_height:", status, str(body)[:200])
    try:
        outcome = f"is final at height={trader.execute_operation(Withdraw(0, 200, 'second')).height}"
    except GatewayError as error:
        outcome = f"failed with {error!r}"
    return status != 200, f"the read with min_height={height} returned status={status}; the second withdrawal {outcome}"


run_scenario(check_cluster)
