#!/usr/bin/env python3
"""Looks a final withdrawal up at its height while one validator is partitioned for under 5 s.

Each command reads from a random validator, so several run. `--control` has no partition.
"""

import time

from support import IS_CONTROL, log_message, run_test

ROUND_COUNT = 3
COMMAND_COUNT = 10


def check_lookup(cluster):
    cluster.create_cluster()
    cluster.start_cluster()
    errors = []
    for index in range(ROUND_COUNT):
        if not IS_CONTROL:
            cluster.partition_node("validator-3")
        withdrawal = cluster.run_json(
            "account", "withdraw", "--account", 1, "--asset", 0, "--amount", index + 1, "--destination", "IBAN 1"
        )
        command = ["transaction", "show", withdrawal["digest"], "--from-height", withdrawal["height"]]
        processes = [cluster.spawn_command(*command) for _ in range(COMMAND_COUNT)]
        outputs = [process.communicate()[1].strip() for process in processes]
        errors += [output for output in outputs if "no searched block holds" in output]
        cluster.clear_faults()
        time.sleep(8)
    log_message(errors[:1])
    return bool(errors), f"{len(errors)} of {ROUND_COUNT * COMMAND_COUNT} lookups denied a final transaction"


run_test(check_lookup)
