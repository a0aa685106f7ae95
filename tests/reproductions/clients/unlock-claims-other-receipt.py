#!/usr/bin/env python3
"""Resumes an interrupted `account unlock` after another unlock of the same amount has settled.

`--control` gives the second unlock another amount.
"""

import signal
import time

from support import IS_CONTROL, log_message, require, run_test, wait_until

AMOUNT = 1000
REQUEST_LIFETIME_S = 10


def check_resumed_unlock(cluster):
    # A short receipt_ttl only shortens the control's wait for "did not settle".
    cluster.create_cluster("--receipt-ttl-ms", 15_000)
    cluster.start_cluster()
    unlock = ["account", "unlock", "--account", 1, "--asset", 0, "--json"]
    first_unlock = [*unlock, "--amount", AMOUNT, "--idempotency-key", "first"]
    second_amount = AMOUNT + int(IS_CONTROL)
    initial_balance = cluster.get_balance(1)
    ports = cluster.format_client_ports(cluster.list_names("matcher"))
    cluster.add_fault(f"tcp dport {ports} reject with tcp reset")
    process = cluster.spawn_command(*first_unlock)
    journal_directory = cluster.root_directory / "data"
    wait_until(
        lambda: any(path.stat().st_size for path in journal_directory.rglob("*.jsonl")), 60, "the payment record"
    )
    time.sleep(REQUEST_LIFETIME_S + 2)
    process.send_signal(signal.SIGINT)
    log_message(f"first unlock, interrupted: {process.communicate()}")
    cluster.clear_faults()
    require(cluster.get_balance(1) == initial_balance, "the first unlock executed")
    second = cluster.run_command(*unlock, "--amount", second_amount, "--idempotency-key", "second")
    log_message(f"second unlock: {second.stdout.strip()}")
    repeated = cluster.run_command(*first_unlock, check=False)
    log_message(f"first unlock, repeated: exit {repeated.returncode} {repeated.stdout.strip()} {repeated.stderr}")
    time.sleep(3)
    reported_amount = second_amount + (AMOUNT if repeated.returncode == 0 else 0)
    unlocked_amount = cluster.get_balance(1) - initial_balance
    summary = f"the commands reported {reported_amount} atoms unlocked; the ledger unlocked {unlocked_amount}"
    return reported_amount != unlocked_amount, summary


run_test(check_resumed_unlock)
