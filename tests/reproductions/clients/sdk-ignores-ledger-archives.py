#!/usr/bin/env python3
"""Reads pruned settlement history after `set-archives` has moved it to three non-member archives.

`--control` keeps validator-0, a member, among the archives.
"""

import re
import time

from support import IS_CONTROL, log_message, run_test, wait_until

NEW_ARCHIVES = ["validator-4", "validator-5", "validator-6"]
COMMAND_TIMEOUT_S = 40


def set_archive_flag(cluster, name, value):
    path = cluster.directory / "nodes" / name / "config.toml"
    # The first match is in the [settlement] table.
    path.write_text(re.sub(r"is_archive = \w+", f"is_archive = {value}", path.read_text(), count=1))


def create_member_record(cluster, name):
    node, path = cluster.nodes[name], cluster.root_directory / f"{name}.json"
    cluster.run_command(
        "admin",
        "create-member",
        "--config",
        cluster.directory / "nodes" / name / "config.toml",
        "--epoch",
        1,
        "--peer-address",
        node["peer_address"],
        "--client-address",
        node["client_address"],
        "--output",
        path,
    )
    return path


def count_pruned_blocks(cluster, name):
    metrics = cluster.read_metrics(name)
    return metrics["bexley_settlement_height"] - metrics["bexley_settlement_retained_blocks"]


def check_pruned_history(cluster):
    trace = cluster.root_directory / "trace.csv"
    cluster.run_command(
        "workload",
        "generate",
        "--profile",
        "fill-heavy",
        "--rate",
        3000,
        "--seconds",
        15,
        "--accounts",
        2000,
        "--markets",
        4,
        "--output",
        trace,
    )
    cluster.create_cluster(
        "--standby-validators",
        3,
        "--archive-validators",
        1,
        "--trace",
        trace,
        "--checkpoint-interval-ms",
        2000,
        "--accounts",
        2000,
        "--markets",
        4,
    )
    for name in NEW_ARCHIVES:
        set_archive_flag(cluster, name, "true")
    cluster.start_cluster()
    withdrawal = cluster.run_json(
        "account", "withdraw", "--account", 1, "--asset", 0, "--amount", 300, "--destination", "IBAN 1"
    )
    old_record = create_member_record(cluster, "validator-0")
    new_records = [create_member_record(cluster, name) for name in NEW_ARCHIVES]
    cluster.pass_proposal("set-archives", "--chain", "settlement", "--members", old_record, *new_records)
    if not IS_CONTROL:
        cluster.pass_proposal("set-archives", "--chain", "settlement", "--members", *new_records)
        cluster.stop_nodes(["validator-0"])
        set_archive_flag(cluster, "validator-0", "false")
        cluster.start_nodes(["validator-0"])
    archives = NEW_ARCHIVES + (["validator-0"] if IS_CONTROL else [])
    pruning_nodes = [name for name in cluster.nodes if name not in archives]

    def run_load_until_pruned():
        cluster.run_command("bench", "--trace", trace, check=False)
        counts = [count_pruned_blocks(cluster, name) for name in pruning_nodes]
        log_message(f"pruned block counts: {counts}")
        return min(counts) > withdrawal["height"] + 50

    wait_until(run_load_until_pruned, 180, "pruning")
    # The export reads every block from the archives on the ledger, so the history is intact.
    cluster.run_command(
        "export",
        "withdrawals",
        "--genesis",
        cluster.genesis_path,
        "--asset",
        0,
        "--output",
        cluster.root_directory / "withdrawals.csv",
    )
    commands = {
        "withdrawal refund": [withdrawal["digest"], "--height", withdrawal["height"]],
        "transaction show": [withdrawal["digest"], "--from-height", withdrawal["height"]],
        "proof fill": ["--market", 0, "--fill-sequence", 1, "--output", cluster.root_directory / "fill.json"],
        "market fills": ["--market", 0, "--from-sequence", 1, "--count", 1],
    }
    processes = {name: cluster.spawn_command(*name.split(), *options) for name, options in commands.items()}
    deadline, failures = time.monotonic() + COMMAND_TIMEOUT_S, []
    for name, process in processes.items():
        while process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.2)
        process.kill()
        stdout, stderr = process.communicate()
        log_message(f"{name}: exit {process.returncode}: {(stdout or stderr).strip()[:200]!r}")
        if process.returncode != 0:
            failures.append(name)
    return bool(failures), f"{len(archives)} listed archives hold every block; failed commands: {failures}"


run_test(check_pruned_history)
