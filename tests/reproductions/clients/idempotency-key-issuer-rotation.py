#!/usr/bin/env python3
"""Repeats `account deposit --idempotency-key` after `set-issuer`. `--control` keeps the key."""

import shutil

from support import IS_CONTROL, log_message, run_test

AMOUNT = 5000


def check_repeated_deposit(cluster):
    cluster.create_cluster()
    cluster.start_cluster()
    issuer_key_path = cluster.root_directory / "issuer.key"
    shutil.copy(cluster.directory / "keys/issuer.key", issuer_key_path)
    deposit = [
        "account",
        "deposit",
        "--account",
        1,
        "--asset",
        0,
        "--amount",
        AMOUNT,
        "--reference",
        "wire-4711",
        "--idempotency-key",
        "wire-4711",
        "--issuer-key",
        issuer_key_path,
    ]
    initial_balance = cluster.get_balance(1)
    log_message(f"first run: {cluster.run_json(*deposit)}")
    if not IS_CONTROL:
        new_key_path, public_key = cluster.create_key("new-issuer.key")
        cluster.pass_proposal("set-issuer", "--asset", 0, "--issuer-key", public_key)
        new_key_path.replace(issuer_key_path)
    result = cluster.run_command(*deposit, "--json", check=False)
    log_message(f"same command line: exit {result.returncode} {result.stdout} {result.stderr}")
    credit = cluster.get_balance(1) - initial_balance
    return credit != AMOUNT, f"one idempotency key with --amount {AMOUNT} credited {credit} atoms"


run_test(check_repeated_deposit)
