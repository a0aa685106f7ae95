#!/usr/bin/env python3
"""`--restart-with-survivors` never resumes the chain if the restarted validators are archives with a recent backup.

Steps: 7 validators (f = 2), of which the first 3 are archives. Each archive is backed up as in
docs/operations.md. The other validators prune past the backups. The archives then lose their disks,
are restored from the backups, and start with --restart-with-survivors 4.
--control loses and restores 3 validators that are not archives instead.
Expected: blocks resume.
"""

import shutil
import subprocess
import time

from support import Cluster, log_message, poll_condition, run_test, wait_until


def test_restart(workspace, arguments):
    cluster = Cluster(
        workspace,
        "--matchers 4 --validators 7 --archive-validators 3 --gateways 0 "
        f"--checkpoint-interval-ms {arguments.checkpoint_interval_ms}",
    )
    lost_nodes = [f"validator-{index}" for index in (range(3, 6) if arguments.control else range(3))]
    survivor = "validator-6"
    cluster.start_nodes()
    cluster.create_fills(2)
    time.sleep(arguments.chain_age_s)
    for name in lost_nodes:
        cluster.stop_nodes(name)
        subprocess.run(
            [
                "tar",
                "--create",
                "--file",
                workspace.root / f"{name}.tar",
                "--exclude",
                "vote_log",
                "--directory",
                cluster.get_node_directory(name) / "data",
                ".",
            ],
            check=True,
        )
        cluster.start_nodes(name)
        cluster.wait_until_voting(name)

    def get_height():
        return cluster.get_metric(survivor, "settlement_height")

    backup_height = get_height()
    cluster.create_fills(2)
    wait_until(
        "the survivors have pruned past the backups",
        lambda: get_height() - cluster.get_metric(survivor, "settlement_retained_blocks") > backup_height + 50,
        200,
    )
    time.sleep(arguments.backup_age_s)
    cluster.stop_nodes(*lost_nodes, should_kill=True)
    time.sleep(2)
    halted_height = get_height()
    for name in lost_nodes:
        data_directory = cluster.get_node_directory(name) / "data"
        shutil.rmtree(data_directory)
        data_directory.mkdir()
        subprocess.run(
            ["tar", "--extract", "--file", workspace.root / f"{name}.tar", "--directory", data_directory], check=True
        )
        workspace.start_node_process(data_directory.with_name("config.toml"), "--restart-with-survivors", "4")
    has_resumed = poll_condition(lambda: get_height() > halted_height + 5, arguments.resume_timeout_s)
    heights = {name: cluster.get_metric(name, "settlement_height") for name in lost_nodes}
    log_message(f"last log lines of {lost_nodes[0]}:\n" + "\n".join(cluster.read_log(lost_nodes[0]).splitlines()[-4:]))
    if has_resumed:
        return False, f"the chain resumed from height {halted_height}"
    return (
        True,
        f"after {arguments.resume_timeout_s} s the chain is still at height {get_height()}; restarted nodes: {heights}",
    )


def add_arguments(parser):
    parser.add_argument("--resume-timeout-s", type=int, default=60)
    parser.add_argument("--checkpoint-interval-ms", type=int, default=2000)
    parser.add_argument("--chain-age-s", type=int, default=0, help="further time before the backups")
    parser.add_argument("--backup-age-s", type=int, default=0, help="further time between the backups and the loss")


run_test(test_restart, __doc__, add_arguments)
