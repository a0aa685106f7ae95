"""Runs each script, which must pass unless KNOWN_BUGS lists it. A listed one must show its bug."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
KNOWN_BUGS: set[str] = set()  # Each is AREA/NAME.
TIMEOUT_S = 420
# Private namespaces keep ports apart, and end every process and mount of a script when it exits.
ISOLATION = "unshare --net --mount --pid --fork --kill-child --mount-proc bash -c".split()
SCRIPTS = {f"{script.parent.name}/{script.stem}": script for script in sorted(DIRECTORY.glob("*/*-*.py"))}


class BugShown(Exception):
    """The script ran to its end, and found its bug."""


EXPECTED_FAILURE = pytest.mark.xfail(raises=BugShown, strict=True, reason="known bug")


def run_script(script, timeout_s=TIMEOUT_S):
    """Raises BugShown only for the script's own verdict. An uncaught exception also has exit status 1."""
    # faketime names its semaphores in /dev/shm by process ID, which repeats between namespaces.
    setup = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?'
    command = [*ISOLATION, setup, "-", sys.executable, "-u", script]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile("w+") as log:
        environment = {**os.environ, "TMPDIR": directory}
        try:
            process = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, env=environment, timeout=timeout_s)
        finally:
            log.seek(0)
            print(output := log.read())
    verdicts = [line for line in output.splitlines() if line.startswith(("OK: ", "BUG: "))]
    if process.returncode == 1 and verdicts and verdicts[-1].startswith("BUG: "):
        raise BugShown(verdicts[-1])
    process.check_returncode()
    assert verdicts and verdicts[-1].startswith("OK: "), "the script exited with status 0, but printed no OK line"


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=[EXPECTED_FAILURE] * (name in KNOWN_BUGS)) for name in SCRIPTS]
)
def test_promise_holds(name):
    run_script(SCRIPTS[name])


def test_each_known_bug_has_a_script():
    assert KNOWN_BUGS <= SCRIPTS.keys()


@pytest.mark.parametrize(
    ("source", "expected_error"),
    [
        ("print('BUG: found'); exit(1)", BugShown),
        ("raise ValueError", subprocess.CalledProcessError),
        ("print('BUG: found'); exit(2)", subprocess.CalledProcessError),
        ("pass", AssertionError),
    ],
)
def test_only_a_verdict_counts(tmp_path, source, expected_error):
    (tmp_path / "script.py").write_text(source)
    with pytest.raises(expected_error):
        run_script(tmp_path / "script.py")


def test_a_timeout_is_no_verdict(tmp_path):
    (tmp_path / "script.py").write_text("import signal; print('BUG: found'); signal.pause()")
    with pytest.raises(subprocess.TimeoutExpired):
        run_script(tmp_path / "script.py", timeout_s=1)
