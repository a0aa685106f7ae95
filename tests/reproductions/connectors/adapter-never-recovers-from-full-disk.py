#!/usr/bin/env python3
"""After its disk was full for a moment, the adapter neither exits nor recovers, and blames its gateway.

Trigger: the state directory's file system is full until one call fails. --control: it is never full.
It needs root, to mount a tmpfs.
"""

import contextlib
import subprocess
import time

from support import IS_CONTROL, Adapter, log_message, run_scenario

RECOVERY_TIMEOUT_S = 45


def check_cluster(cluster):
    mount_point = cluster.root_directory / "disk"
    mount_point.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", mount_point])
    cluster.mount_points.append(mount_point)
    adapter = Adapter(cluster, 0, state_directory=mount_point / "adapter").start_process()
    adapter.place_order("BUY", "1.000", "0.100")
    filler_path = mount_point / "filler"
    with contextlib.suppress(OSError), open(filler_path, "wb", buffering=0) as filler:
        while not IS_CONTROL:
            filler.write(bytes(1 << 20))
    with contextlib.suppress(OSError):
        for _ in range(20):
            if (answer := adapter.send_order("BUY", "1.000", "0.100"))[0] != 200:
                log_message("with a full disk:", answer)
                break
    filler_path.unlink()
    log_message("the disk has free space")
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        time.sleep(1)
        if adapter.process.poll() is not None:
            return False, f"the adapter exited with status {adapter.process.returncode}, so a supervisor can restart it"
        if (answer := adapter.send_order("BUY", "1.000", "0.100"))[0] == 200:
            return False, "the adapter accepts orders"
    log_message("last log line:", adapter.log_path.read_text().splitlines()[-1])
    log_message("ping:", adapter.call_public("ping"), "resting orders:", len(cluster.list_resting_orders(0)))
    return True, f"{RECOVERY_TIMEOUT_S} s after space was freed, the adapter still runs and answers {answer}"


run_scenario(check_cluster)
