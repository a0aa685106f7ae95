#!/usr/bin/env python3
"""Places one order every 22 s from a Python client whose clock is 30 s behind. Needs `faketime`.

`--control` runs the client with the correct time.
"""

import json
import os
import select
import sys

from support import IS_CONTROL, log_message, require, run_test

ORDER_COUNT = 3
ORDER_INTERVAL_S = 22


def run_client(url, genesis_path, seed):
    from bexley import Client, GatewayError, GenesisHeader, Side, SigningKey, Trader

    client = Client(url, GenesisHeader.read_file(genesis_path))
    trader = Trader(client, 0, SigningKey.derive_test_key(int(seed), 0))
    outcomes = []
    for index in range(ORDER_COUNT + 1):
        # libfaketime makes time.sleep fail with EINVAL.
        select.select([], [], [], ORDER_INTERVAL_S if index else 0)
        try:
            trader.place_order(0, Side.SELL, price_ticks=100, quantity_lots=1)
            outcomes.append("ack")
        except GatewayError as error:
            outcomes.append(str(error))
    print(json.dumps(outcomes))


def check_clock_offset(cluster):
    cluster.create_cluster(gateway_count=1)
    cluster.start_cluster()
    prefix = [] if IS_CONTROL else ["faketime", "-f", "-30s"]
    command = [
        *prefix,
        sys.executable,
        os.path.abspath(__file__),
        "--client",
        cluster.gateway_urls[0],
        cluster.genesis_path,
        cluster.manifest["account_seed"],
    ]
    environment = {**cluster.environment, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    stdout, stderr = cluster.spawn_process(command, env=environment).communicate(timeout=170)
    require(stdout, f"the client failed: {stderr}")
    first_outcome, *outcomes = json.loads(stdout)
    require(first_outcome == "ack", f"the first order failed: {first_outcome}")
    for outcome in outcomes:
        log_message(outcome)
    ack_count = outcomes.count("ack")
    return ack_count < ORDER_COUNT, f"{ack_count} of {ORDER_COUNT} later orders got an ack"


if "--client" in sys.argv:
    run_client(*sys.argv[2:])
else:
    run_test(check_clock_offset)
