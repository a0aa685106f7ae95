#!/usr/bin/env python3
"""Archives that start while their history stores are down never list or confirm those blocks again.

Steps: four settlement archives, each with its own MinIO server, move blocks. All processes are
killed, as in a power loss. The nodes start 10 s before the MinIO servers (--control: after them).
With everything up again, validator-3 then loses its store ("Lost archive").
Expected: pruning resumes, and validator-3 refills from the other archives, so the audit passes.
"""

import shutil
import time

from support import Cluster, MinioServer, log_message, poll_condition, run_test, wait_until

ARCHIVES = [f"validator-{index}" for index in range(4)]
LOST_ARCHIVE = ARCHIVES[-1]


def test_store_outage(workspace, arguments):
    cluster = Cluster(workspace, "--matchers 4 --validators 4 --checkpoint-interval-ms 2000")
    pruning_nodes = [name for name in cluster.nodes if name not in ARCHIVES]
    servers = {name: MinioServer(workspace, f"minio-{name}") for name in ARCHIVES}
    for name, server in servers.items():
        cluster.edit_config(name, lambda text: text + server.format_history_table())
    cluster.start_nodes()
    cluster.create_fills(3)
    time.sleep(4)
    # A restart seals the open segment, which otherwise takes 64 MiB or 16,384 blocks.
    for name in ARCHIVES:
        cluster.restart_node(name)
    for name in ARCHIVES:
        wait_until(f"{name} has moved blocks", lambda: cluster.get_metric(name, "history_moved_bytes_total"))

    log_message("each archive has moved a segment; killing all processes")
    cluster.stop_nodes(should_kill=True)
    for server in servers.values():
        server.kill_process()
    if not arguments.control:
        cluster.start_nodes()
        time.sleep(10)
    for server in servers.values():
        server.start_process()
    cluster.start_nodes()
    log_message("all nodes and all stores are up")
    time.sleep(15 + arguments.extra_wait_s)

    cluster.stop_nodes(LOST_ARCHIVE)
    for path in servers[LOST_ARCHIVE].bucket_directory.iterdir():
        shutil.rmtree(path)
    if arguments.extra_wait_s:
        shutil.rmtree(cluster.get_node_directory(LOST_ARCHIVE) / "data")
    cluster.start_nodes(LOST_ARCHIVE)
    cluster.wait_until_voting(LOST_ARCHIVE)
    log_message(f"{LOST_ARCHIVE} has lost its store, and votes")

    def describe_failures():
        blocked_nodes = [name for name in pruning_nodes if cluster.get_metric(name, "pruning_blocked")]
        _, report = cluster.run_audit(cluster.genesis_option)
        failures = [violation["message"] for violation in report["violations"][:1]]
        return failures + ([f"pruning_blocked=1 on {blocked_nodes}"] if blocked_nodes else [])

    poll_condition(lambda: not describe_failures() or time.sleep(2), arguments.recovery_timeout_s)
    for name in ARCHIVES:
        metrics = ["damaged_blocks_total", "inserted_blocks_total", "settlement_retained_blocks", "settlement_height"]
        log_message(f"{name}: { {metric: cluster.get_metric(name, metric) for metric in metrics} }")
    failures = describe_failures()
    if failures:
        return True, f"{arguments.recovery_timeout_s} s later, with all nodes and stores up: {'; '.join(failures)}"
    return False, f"pruning resumed and {LOST_ARCHIVE} refilled"


def add_arguments(parser):
    parser.add_argument("--recovery-timeout-s", type=int, default=70)
    parser.add_argument(
        "--extra-wait-s",
        type=int,
        default=0,
        help="also delete the data directory after this time; above 300 the archive uses a snapshot",
    )


run_test(test_store_outage, __doc__, add_arguments)
