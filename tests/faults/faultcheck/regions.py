"""The five regions of `scripts/wide-area-benchmark`, with its delays between the nodes."""

import json
import subprocess
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parents[3] / "scripts"
REGIONS = json.loads((SCRIPTS / "regions.json").read_text())
MATCHER_REGION, STANDBY_REGION = 0, 1


def assign_regions(validator_count: int) -> list[int]:
    """Return each validator's region index. Every prefix of the list has the regions' shares."""
    indexes: list[int] = []
    for _ in range(validator_count):
        excess = [(indexes.count(i) + 0.5) / it["validator_share"] for i, it in enumerate(REGIONS)]
        indexes.append(excess.index(min(excess)))
    return indexes


def get_region_index(host: str) -> int:
    """The forwarder reads it from the third byte of an address."""
    return int(host.split(".")[2])


def start_forwarder(output: Path) -> subprocess.Popen[bytes]:
    """Create the devices `region0` and so on. They exist until the process's stdin closes."""
    source, binary = SCRIPTS / "delay_forwarder.rs", output / "delay_forwarder"
    subprocess.run(["rustc", "--edition=2024", "-O", source, "-o", binary], check=True)
    rows = [",".join(map(str, region["round_trips_ms"])) for region in REGIONS]
    process = subprocess.Popen([binary, "0", *rows], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout and process.stdout.readline(), f"{binary} did not start"
    return process


def list_routing_commands() -> list[str]:
    """Route the nodes' packets between regions through the forwarder, but not the recorder's.

    A partition's rules have no priority, and so precede these.
    """
    commands = ["rule add priority 30001 iif lo lookup main"]
    for index in range(len(REGIONS)):
        device, subnet, table = f"region{index}", f"10.213.{index}.0/24", 100 + index
        commands += [
            f"link set {device} up txqueuelen 30000",
            f"route add default dev {device} table {table}",
            f"rule add priority 30000 iif {device} lookup main",
            f"rule add priority 30002 from {subnet} to {subnet} lookup main",
            f"rule add priority 30003 from {subnet} lookup {table}",
        ]
    return commands
