#!/usr/bin/env python3
"""After one transient EIO, an archive deletes a segment with an intact block that its store lacks.

Steps: three archives confirm the first blocks, and the other nodes prune them. Two archives then lose
their disks (7 validators, so f = 2). On the last archive, exactly one read fails with EIO
(--control: none). The data on its disk is intact.
Expected: the segment stays until the store has all its blocks, so the audit passes.
Needs root, libfuse 2 and fusepy.
"""

import os
import shutil

from support import Cluster, HarnessError, log_message, poll_condition, run_test, wait_until

LAST_ARCHIVE, *LOST_ARCHIVES = [f"validator-{index}" for index in range(3)]


def test_transient_error(workspace, arguments):
    cluster = Cluster(
        workspace,
        "--matchers 4 --validators 7 --archive-validators 3 --gateways 0 --checkpoint-interval-ms 5000",
        trace_options="--profile fill-heavy --rate 2000 --seconds 12 --accounts 100 --markets 2",
    )
    data_directory = cluster.get_node_directory(LAST_ARCHIVE) / "data"
    disk, flag = workspace.mount_faulty_filesystem(data_directory / "settlement_blocks")
    cluster.start_nodes()
    # The load makes the validators compact their vote logs, which also hold recent blocks.
    cluster.call_json(f"bench --trace {cluster.trace_path}")

    # A restart seals the open segment, which otherwise takes 1 MiB here, and 64 MiB on an archive.
    pruning_nodes = [name for name in cluster.nodes if name not in [LAST_ARCHIVE, *LOST_ARCHIVES]]
    cluster.stop_nodes(*pruning_nodes)
    cluster.start_nodes()

    def has_first_segment(name):
        return any((cluster.get_node_directory(name) / "data" / "settlement_blocks").glob(f"{1:020}-*.blocks"))

    wait_until("the other nodes have pruned", lambda: not any(map(has_first_segment, pruning_nodes)))
    if cluster.run_audit(cluster.genesis_option)[0] != 0:
        raise HarnessError("the audit fails before any fault")
    cluster.restart_node(LAST_ARCHIVE)
    cluster.stop_nodes(*LOST_ARCHIVES, should_kill=True)
    for name in LOST_ARCHIVES:
        shutil.rmtree(cluster.get_node_directory(name) / "data")
    log_message(f"segments of {LAST_ARCHIVE}: {sorted(os.listdir(disk))}")
    if not arguments.control:
        flag.touch()
        wait_until("a read has failed", lambda: not flag.exists())
    poll_condition(lambda: not has_first_segment(LAST_ARCHIVE), 20)
    log_message(f"segments of {LAST_ARCHIVE}: {sorted(os.listdir(disk))}")
    log_message(f"its objects: {sorted(path.name[:41] for path in data_directory.glob('history/*/*/settlement/*'))}")

    # The restart clears any state in memory, so only the disks count.
    cluster.stop_nodes(LAST_ARCHIVE)
    cluster.start_nodes(LAST_ARCHIVE)
    poll_condition(lambda: cluster.get_metric(LAST_ARCHIVE, "settlement_voting"), 15)
    status, report = cluster.run_audit(cluster.genesis_option)
    if status == 0:
        return False, f"{LAST_ARCHIVE} still supplies every block"
    log_message(f"export fills: {cluster.run_export(f'fills {cluster.genesis_option}')[::2]}")
    return True, f"a finalized block is on no disk: {report['violations'][0]['message'].split(':')[0]}"


run_test(test_transient_error, __doc__)
