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
from pathlib import Path

from .checks import CHECKERS, GOVERNANCE_CHECKERS
from .cluster import Cluster
from .governance_injector import Injector
from .history import HistoryWriter
from .recorder import Recorder
from .report import check_history
from .session import Session
from .sizes import FAULTS, SIZES, SMALL_FAULTS, init_cluster
from .testbed import Testbed, create_network

REPOSITORY = Path(__file__).resolve().parents[3]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/faults/run", description=__doc__)
    add = parser.add_argument
    add("--size", choices=SIZES, default="small", help="the cluster, load and faults")
    add("--seed", type=int, default=1, help="selects the order and details of the faults")
    add("--fault", action="append", choices=FAULTS, help="inject only these")
    add("--output-directory", type=Path, help="a new directory, which is kept after a pass too")
    add("--directory", type=Path, help="record this running cluster; needs --no-faults")
    add("--no-faults", action="store_true", help="inject nothing, and record for --seconds")
    add("--seconds", type=float, default=60, help="the duration with --no-faults")
    add("--rotate-at-seconds", type=float, help="with --no-faults: rotate the matchers then")
    add("--check", type=Path, metavar="HISTORY", help="only check this recorded history")
    add("--mutations", action="store_true", help="with --check: run the mutations too")
    add("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.directory and not arguments.no_faults:
        parser.error("--directory needs --no-faults")
    if arguments.directory and "BEXLEY" not in os.environ:
        parser.error("--directory needs $BEXLEY, the path of the binary")
    return arguments


def enter_namespaces() -> None:
    """Build the binary if $BEXLEY is unset, and run this command again in private namespaces."""
    if "BEXLEY" not in os.environ:
        subprocess.run(["cargo", "build", "--release", "-p", "bexley"], cwd=REPOSITORY, check=True)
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
    recorder = Recorder(Cluster(arguments.directory), writer, arguments.seed)
    binary = Path(os.environ["BEXLEY"]).resolve()
    session = Session(recorder, SIZES[arguments.size].request_rate, binary, output)
    await session.record_history(lambda: wait_without_faults(arguments, session))


async def record_new_cluster(
    arguments: argparse.Namespace, writer: HistoryWriter, output: Path
) -> None:
    size, binary = SIZES[arguments.size], Path(os.environ["BEXLEY"]).resolve()
    cluster = init_cluster(binary, size, output, arguments.seed)
    create_network(cluster)
    recorder = Recorder(cluster, writer, arguments.seed)
    session = Session(recorder, size.request_rate, binary, output)
    session.reads_from_genesis = True
    testbed = Testbed(recorder, binary)

    async def inject_faults() -> None:
        await session.start_background_load(output / "trace.csv", output / "bench.log")
        if arguments.no_faults:
            await wait_without_faults(arguments, session)
        else:
            injector = Injector(session, testbed, arguments.seed, size.max_hold_s)
            if arguments.size == "governance":  # The validators can change only afterwards.
                await injector.run_fault("upgrade_and_kill_all")
            await injector.run_schedule(tuple(arguments.fault or size.faults))

    await testbed.start_nodes(cluster.nodes)
    await session.record_history(inject_faults)
    if session.background_load:
        session.background_load.kill()
    await testbed.kill_remaining_nodes()
    print(f"state syncs: {testbed.count_state_syncs()}")


def main() -> int:
    arguments = parse_arguments()
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns of writes to killed nodes.
    if arguments.check:
        return 0 if check_history(arguments.check, CHECKERS if arguments.mutations else ()) else 1
    if not arguments.directory and not arguments.in_namespace:
        enter_namespaces()
    output = (
        arguments.output_directory or Path(tempfile.mkdtemp(prefix="bexley-faults-"))
    ).resolve()
    with closing(HistoryWriter(output / "history")) as writer:
        if arguments.directory:
            asyncio.run(record_existing_cluster(arguments, writer, output))
        else:
            asyncio.run(record_new_cluster(arguments, writer, output))
    # The mutations need a history with every kind of event.
    has_every_fault = not arguments.fault and {*SMALL_FAULTS} <= {*SIZES[arguments.size].faults}
    mutated_checkers: Collection[str] = CHECKERS.keys() if has_every_fault else ()
    if arguments.size == "governance":
        mutated_checkers = GOVERNANCE_CHECKERS
    has_passed = check_history(output / "history", () if arguments.no_faults else mutated_checkers)
    if has_passed and not arguments.output_directory:
        shutil.rmtree(output)
    else:
        print(f"The history and the logs are in {output}")
    options = [option for option in sys.argv[1:] if option != "--in-namespace"]
    print("passed" if has_passed else f"FAILED. Repeat with: tests/faults/run {' '.join(options)}")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
