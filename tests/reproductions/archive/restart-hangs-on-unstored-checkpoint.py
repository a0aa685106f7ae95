#!/usr/bin/env python3
"""`--restart-with-survivors` never resumes the chain if no survivor stored the published checkpoint.

Steps: 4 validators have `snapshot_stride = 2`, and each phase has two of them, as docs/configuration.md
asks. After 95 s, the two of phase 1 lose their disks while the published checkpoint is of phase 1
(--control: of phase 0). They start empty, with --restart-with-survivors 2. Both survivors are
archives, and hold every block.
Expected: blocks resume.
"""

import shutil
import time

from support import Cluster, log_message, poll_condition, run_test, wait_until

SURVIVORS, LOST_NODES = ["validator-0", "validator-1"], ["validator-2", "validator-3"]


def test_restart(workspace, arguments):
    cluster = Cluster(
        workspace,
        "--matchers 4 --validators 4 --archive-validators 2 --gateways 0 "
        "--checkpoint-interval-ms 10000 --checkpoint-delay-ms 1000",
    )
    for phase, names in enumerate([SURVIVORS, LOST_NODES]):
        for name in names:
            cluster.edit_config(
                name,
                lambda text: text.replace("snapshot_stride = 1", "snapshot_stride = 2", 1).replace(
                    "snapshot_phase = 0", f"snapshot_phase = {phase}", 1
                ),
            )
    cluster.start_nodes()
    cluster.create_fills(2)
    # A node that is over 90 s behind downloads a snapshot.
    time.sleep(95)

    def list_snapshots(name):
        return sorted(path.name for path in (cluster.get_node_directory(name) / "data").glob("snapshots/*.snapshot"))

    storing_node = SURVIVORS[0] if arguments.control else LOST_NODES[0]
    newest_snapshot = list_snapshots(storing_node)[-1]
    wait_until("a new snapshot is stored", lambda: list_snapshots(storing_node)[-1] != newest_snapshot)
    time.sleep(3)
    log_message({name: list_snapshots(name)[-1] for name in SURVIVORS + LOST_NODES})
    cluster.stop_nodes(*LOST_NODES, should_kill=True)
    time.sleep(1)

    def get_height():
        return cluster.get_metric(SURVIVORS[0], "settlement_height")

    halted_height = get_height()
    for name in LOST_NODES:
        shutil.rmtree(cluster.get_node_directory(name) / "data")
        workspace.start_node_process(cluster.get_node_directory(name) / "config.toml", "--restart-with-survivors", "2")
    has_resumed = poll_condition(lambda: get_height() > halted_height + 5, arguments.resume_timeout_s)
    log_message([line for line in cluster.read_log(LOST_NODES[0]).splitlines() if "downloading" in line])
    if has_resumed:
        return False, f"the chain resumed from height {halted_height}"
    heights = {name: cluster.get_metric(name, "settlement_height") for name in LOST_NODES}
    return (
        True,
        f"after {arguments.resume_timeout_s} s the chain is still at height {get_height()}; restarted nodes: {heights}",
    )


run_test(test_restart, __doc__, lambda parser: parser.add_argument("--resume-timeout-s", type=int, default=50))
