#!/usr/bin/env python3
"""Repeats `account deposit --account N` after an unknown outcome and the account's `set-owner-key`.

`--control` keeps the owner key.
"""

import time

from support import IS_CONTROL, log_message, run_test, wait_until

AMOUNT = 5000


def check_repeated_deposit(cluster):
    cluster.create_cluster()
    cluster.start_cluster()
    deposit = ["account", "deposit", "--account", 1, "--asset", 0, "--amount", AMOUNT, "--reference", "wire-4711"]
    initial_balance = cluster.get_balance(1)
    log_message(f"first run: {cluster.run_command_with_lost_outcome(*deposit)}")
    wait_until(lambda: cluster.get_balance(1) > initial_balance, 60, "the first deposit")
    if not IS_CONTROL:
        key_path, _ = cluster.create_key("new-owner.key")
        cluster.run_command("account", "set-owner-key", "--account", 1, "--new-key", key_path)
    result = cluster.run_command(*deposit, "--json", check=False)
    log_message(f"repetition: exit {result.returncode} {result.stdout.strip()} {result.stderr}")
    time.sleep(1)
    credit = cluster.get_balance(1) - initial_balance
    return credit != AMOUNT, f"a deposit of {AMOUNT} and its documented retry credited {credit} atoms"


run_test(check_repeated_deposit)
