#!/usr/bin/env python3
"""`export` and `audit` take the highest archive's height for the end of the chain, and exit 0.

  --fault archives-down  3 of 10 validators (f), which are the archives, are killed. Trading continues.
  --fault restart        the validators are killed after a benchmark and started, and the export
                         runs while the archives replay their blocks. --control waits for them.
Expected: the export holds every settled fill, or it exits non-zero.
"""

import time

from support import Cluster, log_message, run_test, wait_until

RESTART_COUNT = 8


def test_archives_down(workspace, arguments):
    cluster = Cluster(workspace, "--matchers 4 --validators 10 --archive-validators 3 --gateways 0")
    cluster.start_nodes()
    cluster.create_fills(2)
    cluster.call_json("account withdraw --account 2 --asset 0 --amount 300 --destination bank-1")
    time.sleep(1)
    withdrawal = cluster.run_export(f"withdrawals {cluster.directory_option}")[1][0]
    if not arguments.control:
        cluster.stop_nodes("validator-0", "validator-1", "validator-2", should_kill=True)
    cluster.create_fills(3)
    cluster.call_json(f"withdrawal mark-paid {withdrawal['digest']} --height {withdrawal['height']}")
    time.sleep(1)
    status, fills, messages = cluster.run_export(f"fills {cluster.directory_option}")
    _, withdrawals, _ = cluster.run_export(f"withdrawals {cluster.directory_option}")
    log_message(f"status of the paid withdrawal in the export: {withdrawals and withdrawals[0]['status']}")
    log_message(f"audit: {cluster.run_audit(cluster.directory_option)}")
    log_message(f"validator-9 has height {cluster.get_metric('validator-9', 'settlement_height')}")
    return status, fills, messages, 5


def test_restart(workspace, arguments):
    cluster = Cluster(
        workspace,
        "--matchers 4 --validators 4 --gateways 0 --accounts 1000 --markets 4",
        trace_options="--profile fill-heavy --rate 3000 --seconds 30 --accounts 1000 --markets 4",
    )
    cluster.start_nodes()
    cluster.call_json(f"bench --trace {cluster.trace_path}")
    time.sleep(1)
    expected_count = len(cluster.run_export(f"fills {cluster.directory_option}")[1])
    cluster.stop_nodes(should_kill=True)
    validators = [name for name in cluster.nodes if name.startswith("validator")]
    # This replay takes under a second, so an export can miss it.
    for _ in range(RESTART_COUNT):
        processes = [
            workspace.start_node_process(cluster.get_node_directory(name) / "config.toml") for name in validators
        ]
        if arguments.control:
            cluster.wait_until_voting(*validators)
        wait_until("the validators listen", lambda: all(map(cluster.is_listening, validators)), interval_s=0.002)
        status, fills, messages = cluster.run_export(f"fills {cluster.directory_option}")
        if status == 0 and len(fills) < expected_count:
            break
        for process in processes:
            process.kill()
            process.wait()
    return status, fills, messages, expected_count


def test_export(workspace, arguments):
    test = test_restart if arguments.fault == "restart" else test_archives_down
    status, fills, messages, expected_count = test(workspace, arguments)
    if status != 0:
        return arguments.control, f"export fills exited {status}: {messages}"
    return len(fills) < expected_count, (
        f"export fills exited 0 with {len(fills)} of {expected_count} settled fills and {len(messages)} warnings"
    )


def add_arguments(parser):
    parser.add_argument("--fault", choices=["archives-down", "restart"], default="archives-down")


run_test(test_export, __doc__, add_arguments)
