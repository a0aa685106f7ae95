#!/usr/bin/env python3
"""Restarts the gateway while two of four matchers are down, and withdraws through it from Python.

`--control` leaves the restart out.
"""

import time

from support import IS_CONTROL, log_message, require, run_test


def check_gateway(cluster):
    from bexley import GatewayError, Withdraw

    cluster.create_cluster(gateway_count=1)
    cluster.start_cluster()
    cluster.run_command("account", "withdraw", "--account", 1, "--asset", 0, "--amount", 300, "--destination", "IBAN 1")
    cluster.stop_nodes(cluster.list_names("matcher")[2:], "--kill")
    time.sleep(10)
    if not IS_CONTROL:
        cluster.stop_nodes(["gateway-0"])
        cluster.start_nodes(["gateway-0"])
    time.sleep(15)
    client = cluster.create_python_client(timeout_s=15)
    require(not client.get_json("/status")["is_settlement_stale"], "the gateway does not follow settlement")
    trader = cluster.create_python_trader(client, 2)
    calls = {
        "Withdraw": lambda: trader.execute_operation(Withdraw(0, 5, "IBAN 2")),
        "/withdrawals": lambda: client.get_json("/withdrawals", asset=0),
        "/withdrawals/1/proof": lambda: client.get_json("/withdrawals/1/proof"),
    }
    failures = []
    for name, call in calls.items():
        try:
            call()
        except GatewayError as error:
            log_message(f"{name}: {error}")
            failures.append(name)
    return bool(failures), f"the gateway's settlement chain is current; failed calls: {failures}"


run_test(check_gateway)
