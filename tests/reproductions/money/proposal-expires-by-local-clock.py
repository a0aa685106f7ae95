"""`governance propose` computes its expiry from a local clock that is 30 days wrong.

With `--control`, the clock is right.
"""

import json
import subprocess
import time

from support import run_cluster, run_main

HOUR_S = 3_600
PROPOSE = "governance propose set-market-status --market 0 --status cancel-only --valid-hours 5"


def run_case(is_control):
    with run_cluster() as cluster:
        lifetimes_h = []
        for offset in ["+0d"] if is_control else ["+30d", "-30d"]:
            command = f"{PROPOSE} --output {cluster.create_path()}"
            process = subprocess.run(
                ["faketime", "-f", offset, cluster.binary, *command.split(), "--json"],
                env=cluster.environment | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"},
                capture_output=True,
                text=True,
            )
            if "the proposal expired" in process.stderr:
                return True, f"offset {offset}: {process.stderr}"
            assert process.returncode == 0, process.stderr
            expires_at_s = int(json.loads(process.stdout)["proposal"]["expires_at"]) / 1e6
            lifetimes_h.append(round((expires_at_s - time.time()) / HOUR_S))
        return set(lifetimes_h) != {5}, f"lifetimes_h={lifetimes_h}, valid_hours=5"


if __name__ == "__main__":
    run_main(run_case)
