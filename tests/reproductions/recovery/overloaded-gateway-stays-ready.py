#!/usr/bin/env python3
"""A gateway that lacks the processor time to follow the order log must say so in /health, its metrics and its log.

With --control, it is not throttled, and must report no lag.
"""

import os
import signal
import threading
import time
from collections.abc import Callable

from support import Cluster, require_condition, run_script, wait_until

NODE_NAME = "gateway-0"
CAUSE = "order_log_behind"
PERIOD_S = 0.05


def throttle_process(pid: int, stop_signal: threading.Event, is_behind: Callable[[], bool]) -> None:
    """Gives the process one core for a share of each period, which shrinks by a tenth each second until it
    `is_behind`. With a smaller share it could answer no call."""
    cores = {min(os.sched_getaffinity(0))}
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread_id), cores)
    start_time, share = time.monotonic(), 1.0
    while not stop_signal.is_set():
        if not is_behind():
            share = 0.9 ** (time.monotonic() - start_time)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PERIOD_S)
        os.kill(pid, signal.SIGCONT)
        time.sleep(PERIOD_S * share)
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread_id), os.sched_getaffinity(0))


def run_scenario(is_control: bool) -> tuple[bool, str]:
    with Cluster("--matchers", 4, "--validators", 4) as cluster:
        cluster.start_nodes()
        require_condition(lambda: cluster.is_current(NODE_NAME), 60, "the gateway is ready")
        stop_signal = threading.Event()
        arguments = [cluster.processes[NODE_NAME].pid, stop_signal, lambda: CAUSE in cluster.read_log(NODE_NAME)]
        throttle = threading.Thread(target=throttle_process, args=arguments)
        if not is_control:
            throttle.start()

        def is_reported() -> bool:
            health = cluster.get_health(NODE_NAME)
            print("unready_causes:", health.get("unready_causes", "no answer"))
            if CAUSE not in health.get("unready_causes", []) or health["is_ready"]:
                return False
            return f'bexley_unready{{cause="{CAUSE}"}} 1' in cluster.fetch_metrics_path(NODE_NAME, "/metrics")

        try:
            has_report = wait_until(is_reported, 10 if is_control else 90)
        finally:
            stop_signal.set()
        is_ready_again = wait_until(lambda: cluster.is_current(NODE_NAME), 60)
        is_logged = CAUSE in cluster.read_log(NODE_NAME)
        is_correct = is_ready_again and [bool(has_report), is_logged] == [not is_control] * 2
        return not is_correct, f"{has_report=}, {is_logged=}, {is_ready_again=}"


if __name__ == "__main__":
    run_script(run_scenario)
