"""Runs each script. It is expected to show its bug if the README's known issues name it."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
KNOWN_ISSUES = (DIRECTORY.parents[1] / "README.md").read_text().partition("## Known issues")[2]
TIMEOUT_S = 420
# Private namespaces keep ports apart, and end every process and mount of a script when it exits.
ISOLATION = "unshare --net --mount --pid --fork --kill-child --mount-proc bash -c".split()


def list_scripts():
    for script in sorted(DIRECTORY.glob("*/*-*.py")):
        # Not strict, because many of these bugs need a race.
        mark = pytest.mark.xfail(f"`{script.stem}`" in KNOWN_ISSUES, reason="known issue")
        yield pytest.param(script, id=f"{script.parent.name}/{script.stem}", marks=mark)


@pytest.mark.parametrize("script", list(list_scripts()))
def test_promise_holds(script):
    # faketime names its semaphores in /dev/shm by process ID, which repeats between namespaces.
    setup = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?'
    command = [*ISOLATION, setup, "-", sys.executable, "-u", script]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        environment = {**os.environ, "TMPDIR": directory}
        try:
            status = subprocess.run(command, stdin=subprocess.DEVNULL, env=environment, timeout=TIMEOUT_S).returncode
        except subprocess.TimeoutExpired:
            status = "timeout"
    if status not in (0, 1) and f"`{script.stem}`" in KNOWN_ISSUES:
        pytest.xfail(f"inconclusive: the script ended with {status}")
    assert status == 0
