#!/usr/bin/env python3
"""Repeats `account set-owner-key` after an unknown outcome of a transaction that executed.

`--control` repeats a transfer instead.
"""

from support import IS_CONTROL, log_message, run_test, wait_until


def check_repeated_key_change(cluster):
    cluster.create_cluster()
    cluster.start_cluster()
    key_path, _ = cluster.create_key("new-owner.key")
    transfer = ["transfer", "--asset", 0, "--amount", 1, "--recipient", 2]
    command = ["account", *(transfer if IS_CONTROL else ["set-owner-key", "--new-key", key_path]), "--account", 1]
    log_message(f"first run: {cluster.run_command_with_lost_outcome(*command)}")

    def get_next_nonce():
        return cluster.run_json("account", "show", "--account", 1)["account"]["next_nonce"]

    wait_until(lambda: get_next_nonce() == 1, 60, "the first transaction")
    result = cluster.run_command(*command, check=False)
    output = (result.stdout or result.stderr).strip()
    return "transaction failed" in output, f"the transaction succeeded; its repetition printed {output!r}"


run_test(check_repeated_key_change)
