"""Relay processes, which are killed or paused at random times throughout a recording."""

import asyncio
import signal
from pathlib import Path

from .recorder import Recorder

RELAY_PORTS = {"relay-0": 9480, "relay-1": 9481}
LIFETIME_RANGE_S = 10, 40
PAUSE_RANGE_S = 0, 7


def get_relay_url(name: str) -> str:
    return f"http://127.0.0.1:{RELAY_PORTS[name]}"


async def run_relay(recorder: Recorder, binary: Path, name: str, output: Path) -> None:
    """Run the relay in the recorder's network namespace, with the gateways in random order."""
    gateways, generator = recorder.cluster.gateways, recorder.random
    while True:
        options = [f"--gateway={node.url}" for node in generator.sample(gateways, len(gateways))]
        options += [f"--listen=127.0.0.1:{RELAY_PORTS[name]}", "--threads=2"]
        with (output / f"{name}.log").open("a") as log_file:
            process = await asyncio.create_subprocess_exec(
                binary, "relay", *options, stdout=log_file, stderr=log_file, start_new_session=True
            )
        try:
            for number, delay_range_s in (
                (signal.SIGSTOP, LIFETIME_RANGE_S),
                (signal.SIGCONT, PAUSE_RANGE_S),
                (signal.SIGKILL, LIFETIME_RANGE_S),
            ):
                await asyncio.sleep(generator.uniform(*delay_range_s))
                if process.returncode is None:
                    process.send_signal(number)
            status = await process.wait()
            recorder.writer.record_event(
                "exit", node=name, status=status, expected_status=-signal.SIGKILL
            )
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
