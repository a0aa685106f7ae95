#!/usr/bin/env python3
"""`export statement` succeeds if the validators change while it restores its opening state.

SIGSTOP extends that phase, as the replay of a long chain does.
Trigger: a validator change, after which another command updates the anchor file.
--control: the validators stay.
"""

import signal

from support import IS_CONTROL, GeneratedCluster, require_value, run_test


def test_statement(cluster):
    cluster.initialize_cluster("--matchers", 4, "--validators", 4, "--standby-validators", 1, "--accounts", 100_000)
    cluster.start_nodes()
    cluster.run_json("account", "transfer", "--account", 1, "--recipient", 2, "--asset", 0, "--amount", 300)
    genesis_path = next(cluster.root.rglob("genesis.json"))
    export = cluster.spawn_command(
        "export", "statement", "--genesis", genesis_path, "--account", 1, "--output", "statement.csv"
    )
    require_value(any(line.startswith("Loading") for line in export.stdout), "the export loaded no state")
    export.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.run_json("admin", "rotate-validators")
    cluster.get_ledger()
    export.send_signal(signal.SIGCONT)
    output = export.communicate(timeout=120)[0]
    return export.returncode != 0, f"the export exited {export.returncode}: {output}"


run_test(GeneratedCluster, test_statement)
