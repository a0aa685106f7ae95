"""The command line: records a history, checks it, and exits with status 1 on a violation."""

import argparse
import asyncio
import logging
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Collection
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from .byzantine import forge_batches
from .checks import (
    CHECKERS,
    FEATURE_CHECKERS,
    GOVERNANCE_CHECKERS,
    PROGRAM_CHECKERS,
    SESSION_CHECKERS,
)
from .cluster import Cluster
from .conditions import Conditions
from .governance_injector import Injector
from .history import HistoryWriter
from .protocol import get_fault_limit
from .recorder import Recorder
from .report import check_history
from .session import Session
from .sizes import FAULTS, SIZES, SMALL_FAULTS, Size, init_cluster
from .testbed import Testbed, create_network, delay_regions, run_command
from .upgrade import REPOSITORY, Upgrade

# The mutations need a history with their kinds of events.
SCHEDULE_CHECKERS = CHECKERS.keys() - PROGRAM_CHECKERS - FEATURE_CHECKERS.keys()
CHECKERS_BY_SIZE = {
    "governance": GOVERNANCE_CHECKERS,
    "regional": (*GOVERNANCE_CHECKERS, "catch_up", "gateway_pages"),
    "sessions": SESSION_CHECKERS,
    "upgrade": PROGRAM_CHECKERS,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/faults/run", description=__doc__)
    add = parser.add_argument
    add("--size", choices=SIZES, default="small", help="the cluster, load and faults")
    add("--seed", type=int, default=1, help="selects the order and details of the faults")
    add("--fault", action="append", choices=FAULTS, help="inject only these")
    add("--features", action="store_true", help="add the workload of --size features")
    add("--degrade", action="store_true", help="add packet loss and slow disks")
    add("--power-loss", action="store_true", help="each kill discards the unsynced writes")
    add("--byzantine", action="store_true", help="f matchers forge batches and reorder requests")
    add("--output-directory", type=Path, help="a new directory, which is kept after a pass too")
    add("--directory", type=Path, help="record this running cluster; needs --no-faults")
    add("--no-faults", action="store_true", help="inject nothing, and record for --seconds")
    add("--seconds", type=float, default=60, help="the duration with --no-faults")
    add("--rotate-at-seconds", type=float, help="with --no-faults: rotate the matchers then")
    add("--old-binary", type=Path, help="with --size upgrade: the release to start from")
    add("--old-source", type=Path, help="with --size upgrade: a checkout of that release")
    add("--resent-orders", type=int, default=20_000, help="with --size sessions: when to stop")
    add("--no-session-headers", action="store_true", help="a control: session_order must fail")
    add("--check", type=Path, metavar="HISTORY", help="only check this recorded history")
    add("--mutations", action="store_true", help="with --check: run the mutations too")
    add("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.directory and not arguments.no_faults:
        parser.error("--directory needs --no-faults")
    if arguments.directory and "BEXLEY" not in os.environ:
        parser.error("--directory needs $BEXLEY, the path of the binary")
    if {bool(arguments.old_binary), bool(arguments.old_source)} != {arguments.size == "upgrade"}:
        parser.error("--size upgrade, --old-binary and --old-source need each other")
    return arguments


def get_size(arguments: argparse.Namespace) -> Size:
    size = SIZES[arguments.size]
    rate = SIZES["features"].feature_request_rate
    return replace(size, feature_request_rate=rate) if arguments.features else size


def enter_namespaces() -> None:
    """Build the binary if $BEXLEY is unset, and run this command again in private namespaces."""
    if "BEXLEY" not in os.environ:
        subprocess.run(
            ["cargo", "build", "--release", "--workspace", "--bins"], cwd=REPOSITORY, check=True
        )
        target = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")
        os.environ["BEXLEY"] = str(target / "release" / "bexley")
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    command += ["--map-root-user"] * (os.geteuid() != 0)
    os.execvp(
        "unshare", [*command, sys.executable, "-m", "faultcheck", "--in-namespace", *sys.argv[1:]]
    )


async def wait_without_faults(arguments: argparse.Namespace, session: Session) -> None:
    timer = asyncio.create_task(asyncio.sleep(arguments.seconds))
    if arguments.rotate_at_seconds is not None:
        await asyncio.sleep(arguments.rotate_at_seconds)
        await session.wait_for_rotation(await session.start_rotation())
    await timer


async def record_existing_cluster(
    arguments: argparse.Namespace, writer: HistoryWriter, output: Path
) -> None:
    size = get_size(arguments)
    recorder = Recorder(
        Cluster(arguments.directory), writer, arguments.seed, size.get_wire_version()
    )
    binary = Path(os.environ["BEXLEY"]).resolve()
    session = Session(recorder, size, binary, output)
    await session.record_history(lambda: wait_without_faults(arguments, session))


async def record_new_cluster(
    arguments: argparse.Namespace, writer: HistoryWriter, output: Path
) -> bool:
    """Return False if the audit of an upgrade fails."""
    size, binary = get_size(arguments), Path(os.environ["BEXLEY"]).resolve()
    first_binary = (arguments.old_binary or binary).resolve()
    cluster = init_cluster(first_binary, size, output, arguments.seed)
    forwarder = delay_regions(output) if size.has_regions else None
    create_network(cluster)
    recorder = Recorder(cluster, writer, arguments.seed, size.get_wire_version())
    session = Session(recorder, size, binary, output)
    session.reads_from_genesis = True
    session.adapter_client.binary = first_binary
    session.resending_client.has_headers = not arguments.no_session_headers
    testbed = Testbed(recorder, first_binary)
    injector = Injector(session, testbed, arguments.seed, size.max_hold_s)
    upgrade = arguments.old_source and Upgrade(
        injector, first_binary, arguments.old_source.resolve(), output
    )
    if arguments.size == "sessions":
        testbed.make_matchers_reorder(cluster.matchers, binary.with_name("bexley-scenario"))
    fault_limit = get_fault_limit(size.matcher_count)
    byzantine_matchers = cluster.matchers[:fault_limit] if arguments.byzantine else []
    testbed.make_matchers_reorder(byzantine_matchers, binary.with_name("bexley-scenario"))
    conditions = Conditions(testbed, output, arguments.seed) if arguments.degrade else None

    async def inject_faults() -> None:
        await session.start_background_load(output / "trace.csv", sorted({first_binary, binary}))
        if arguments.power_loss:
            await testbed.move_to_disks()
            await session.wait_for_recovery("recovery on new disks")
        for index, node in enumerate(byzantine_matchers):
            recorder.start_task(forge_batches(recorder, node, is_flooder=not index))
        if conditions:
            recorder.start_task(conditions.change_conditions())
        if arguments.no_faults:
            await wait_without_faults(arguments, session)
        elif upgrade:
            await upgrade.run_upgrade()
        elif arguments.size == "sessions":
            await injector.run_stalls(arguments.resent_orders)
        else:
            if arguments.size == "governance":  # The validators can change only afterwards.
                await injector.run_fault("upgrade_and_kill_all")
            await injector.run_schedule(tuple(arguments.fault or size.faults))

    await testbed.start_nodes(cluster.nodes)
    await session.record_history(inject_faults)
    for process in session.background_loads:
        process.kill()
    has_passed = not upgrade or await upgrade.audit_chain()
    await testbed.kill_remaining_nodes()
    for disk in testbed.disks.values():
        run_command("umount", disk.directory)
    if forwarder:
        forwarder.kill()
    print(f"state syncs: {testbed.count_state_syncs()}")
    return has_passed


def main() -> int:
    arguments = parse_arguments()
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns of writes to killed nodes.
    if arguments.check:
        return (
            0
            if check_history(arguments.check, SCHEDULE_CHECKERS if arguments.mutations else ())
            else 1
        )
    if not arguments.directory and not arguments.in_namespace:
        enter_namespaces()
    output = (
        arguments.output_directory or Path(tempfile.mkdtemp(prefix="bexley-faults-"))
    ).resolve()
    has_passed = True
    with closing(HistoryWriter(output / "history")) as writer:
        if arguments.directory:
            asyncio.run(record_existing_cluster(arguments, writer, output))
        else:
            has_passed = asyncio.run(record_new_cluster(arguments, writer, output))
    has_every_fault = not arguments.fault and {*SMALL_FAULTS} <= {*SIZES[arguments.size].faults}
    mutated_checkers: Collection[str] = (
        SCHEDULE_CHECKERS if has_every_fault else CHECKERS_BY_SIZE.get(arguments.size, ())
    )
    has_passed &= check_history(output / "history", () if arguments.no_faults else mutated_checkers)
    if has_passed and not arguments.output_directory:
        shutil.rmtree(output)
    else:
        print(f"The history and the logs are in {output}")
    options = [option for option in sys.argv[1:] if option != "--in-namespace"]
    print("passed" if has_passed else f"FAILED. Repeat with: tests/faults/run {' '.join(options)}")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
