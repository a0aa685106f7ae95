#!/usr/bin/env python3
"""With every matcher dead, a Python trader ends its lock and then withdraws.

`--control` keeps the matchers running.
"""

import time

from support import IS_CONTROL, log_message, require, run_test, wait_until

RECEIPT_TTL_MS = 10_000
AMOUNT = 1_500_000_000


def check_withdrawal(cluster):
    from bexley import GatewayError, SetLockDeadline, Withdraw

    cluster.create_cluster("--receipt-ttl-ms", RECEIPT_TTL_MS, gateway_count=2)
    cluster.start_cluster()
    client = cluster.create_python_client(cluster.gateway_urls)
    trader = cluster.create_python_trader(client, 1)
    if not IS_CONTROL:
        cluster.stop_nodes(cluster.list_names("matcher"), "--kill")
    time.sleep(6)
    verified = trader.execute_operation(SetLockDeadline(client.get_ledger_time()))
    log_message(f"SetLockDeadline is final at height {verified.height}")
    wait_until(lambda: cluster.get_balance(1) >= AMOUNT, 60, "the refund")
    status = client.get_status()
    require(status.indexed_height > verified.height, f"the gateway does not follow settlement: {status}")
    log_message(f"the gateway is at settlement height {status.height}")
    started_at = time.monotonic()
    try:
        verified = trader.execute_operation(Withdraw(0, AMOUNT, "IBAN 1"))
    except GatewayError as error:
        elapsed_s = time.monotonic() - started_at
        cluster.run_command(
            "account", "withdraw", "--account", 1, "--asset", 0, "--amount", AMOUNT, "--destination", "IBAN 1"
        )
        return True, f"Withdraw failed after {elapsed_s:.0f} s ({error}); the command line withdrew"
    return False, f"Withdraw is final at height {verified.height}"


run_test(check_withdrawal)
