"""The cluster, load and faults of each --size."""

from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster
from .testbed import GATEWAY_COUNT, run_command, write_hosts_file, write_regional_hosts_file

SMALL_FAULTS = (
    "kill_leaders",
    "kill_all",
    "pause_minority",
    "partition_minority",
    "partition_halves",
    "wipe_minority",
    "roll_back_minority",
    "rotate_and_kill_minority",
    "schedule_and_kill_minority",
    "close_epoch_in_partition",
    "corrupt_archives",
    "wipe_archives_in_turn",
    "rebuild_gateway_indexes",
    "partition_gateways_from_validators",
)
FULL_FAULTS = (
    *SMALL_FAULTS,
    "kill_minority",
    "kill_matchers_past_ttl",
    "kill_validators_past_ttl",
    "kill_all_and_lose_disks",
    "pause_majority",
    "partition_one_way",
    "partition_tiers_past_ttl",
    "corrupt_minority",
    "fill_disks",
    "restart_in_turn",
    "restart_after_outage",
    "mix_faults",
    "rotate_and_kill_all",
    "schedule_and_kill_all",
    "close_epoch_without_quorum",
)
GOVERNANCE_FAULTS = (
    "change_validators_and_kill_one",
    "change_validators_and_kill_all",
    "change_validators_and_wipe_one",
    "change_validators_in_partition",
    "change_validators_during_pause",
    "wipe_minority",
    "roll_back_minority",
    "rotate_and_kill_minority",
)
REGIONAL_FAULTS = (
    "kill_leaders",
    "kill_all",
    "pause_minority",
    "pause_majority",
    "partition_minority",
    "partition_halves",
    "partition_one_way",
    "partition_region",
    "wipe_minority",
    "roll_back_minority",
    "kill_all_and_lose_disks",
    "mix_faults",
    "rotate_and_kill_minority",
    "close_epoch_in_partition",
    "lose_matcher_region",
    "change_validators_and_kill_one",
    "change_validators_in_partition",
)
FAULTS = sorted({*FULL_FAULTS, *GOVERNANCE_FAULTS, *REGIONAL_FAULTS})


@dataclass(frozen=True)
class Size:
    """Rates are per second. `bexley bench` sends the background load, which is not checked."""

    matcher_count: int
    standby_count: int
    validator_count: int
    settlement_interval_ms: int
    order_log_interval_ms: int
    request_rate: int
    background_rate: int
    background_duration_s: int
    max_hold_s: float
    faults: tuple[str, ...]
    standby_validator_count: int = 0
    rules_options: tuple[str, ...] = ("--allowance-multiplier=1000",)
    session_request_rate: int = 30
    has_regions: bool = False
    feature_request_rate: int = 0

    def get_wire_version(self) -> int:
        """Version 2 is that of the released clients, and lacks the calls of the new features."""
        return 3 if self.feature_request_rate else 2


SIZES = {
    "small": Size(4, 2, 4, 80, 30, 100, 200, 1800, 4, SMALL_FAULTS),
    # It starts under rules version 1, whose allowances are 1,000 times the later default.
    "governance": Size(
        4, 2, 4, 80, 30, 100, 200, 1800, 4, GOVERNANCE_FAULTS, 2, ("--rules-version=1",)
    ),
    # 25 validators vote through the grid, and 4 through the mesh.
    "full": Size(12, 4, 25, 100, 30, 300, 1000, 3600, 12, FULL_FAULTS),
    # The standby matchers are in another region than the first set.
    "regional": Size(4, 4, 25, 25, 30, 60, 200, 1800, 4, REGIONAL_FAULTS, 2, has_regions=True),
    "features": Size(4, 2, 4, 80, 30, 30, 200, 3600, 4, FULL_FAULTS, feature_request_rate=100),
    # Short blocks and a high rate give a restarted node a large and growing backlog.
    "loaded": Size(12, 0, 4, 20, 3, 50, 10_000, 600, 4, ("restart_after_outage",)),
    # These two have their own schedules.
    "sessions": Size(4, 1, 4, 80, 30, 20, 50, 1800, 3, (), session_request_rate=400),
    "upgrade": Size(4, 2, 4, 80, 30, 100, 200, 1800, 4, ()),
}


def init_cluster(binary: Path, size: Size, output: Path, seed: int) -> Cluster:
    """Short checkpoint intervals cause pruning and state sync; a short TTL causes refunds."""
    path, validator_count = output / "hosts", size.validator_count + size.standby_validator_count
    if size.has_regions:
        write_regional_hosts_file(path, size.matcher_count, size.standby_count, validator_count)
    else:
        write_hosts_file(path, size.matcher_count + size.standby_count, validator_count)
    options: list[object] = ["--accounts", 1000, "--markets", 4]
    run_command(
        *(binary, "workload", "generate", "--profile", "fill-heavy", "--seed", seed, *options),
        *("--rate", size.background_rate, "--seconds", size.background_duration_s),
        *("--output", output / "trace.csv"),
    )
    run_command(
        *(binary, "cluster", "init", "--directory", output / "cluster", *options),
        *("--trace", output / "trace.csv"),
        *("--hosts", output / "hosts", "--base-port", 7000, "--gateways", GATEWAY_COUNT),
        *("--matchers", size.matcher_count, "--standby-matchers", size.standby_count),
        *("--validators", size.validator_count, "--archive-validators", 3),
        *("--settlement-interval-ms", size.settlement_interval_ms),
        *("--order-log-interval-ms", size.order_log_interval_ms),
        *("--checkpoint-interval-ms", 3000, "--receipt-ttl-ms", 20_000),
        *("--standby-validators", size.standby_validator_count),
        *("--prepared-epochs", 32, *size.rules_options),
    )
    return Cluster(output / "cluster")
