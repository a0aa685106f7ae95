#!/usr/bin/env python3
"""Two machines (two `XDG_DATA_HOME`) each credit a different payment of one amount, at once.

Each has its own `--idempotency-key`. `--control` runs both on one machine.
"""

import json

from support import IS_CONTROL, log_message, run_test

AMOUNT = 100
ROUND_COUNT = 10


def check_equal_deposits(cluster):
    cluster.create_cluster()
    cluster.start_cluster()
    initial_balance, success_count = cluster.get_balance(1), 0
    for round_index in range(ROUND_COUNT):
        processes = []
        for index in range(2):
            data_directory = cluster.root_directory / f"data-{0 if IS_CONTROL else index}"
            processes.append(
                cluster.spawn_command(
                    "account",
                    "deposit",
                    "--account",
                    1,
                    "--asset",
                    0,
                    "--amount",
                    AMOUNT,
                    "--json",
                    "--idempotency-key",
                    f"wire-{round_index}-{index}",
                    env={**cluster.environment, "XDG_DATA_HOME": str(data_directory)},
                )
            )
        outputs = [process.communicate()[0] for process in processes]
        digests = [json.loads(output)["digest"][:8] for output in outputs if output]
        success_count += sum(process.returncode == 0 for process in processes)
        log_message(f"round {round_index}: digests {digests}")
    credit = cluster.get_balance(1) - initial_balance
    summary = f"{success_count} deposits of {AMOUNT} reported success; the account got {credit}"
    return credit != success_count * AMOUNT, summary


run_test(check_equal_deposits)
