"""Promises about changes of the validators and of the rules."""

from collections.abc import Iterator
from itertools import pairwise

from ..chain import (
    collect_validator_sets,
    get_header,
    get_rules_version,
    iterate_effects,
    list_chain,
    list_schedules,
)
from ..history import History
from ..protocol import compute_digest, get_fault_limit


def check_validator_epochs(history: History) -> Iterator[str]:
    """An epoch ends only in a block that names the scheduled set, once that set is ready."""
    sets, ready_keys = collect_validator_sets(history), set[bytes]()
    for block, child in pairwise(list_chain(history, "Settlement")):
        header = get_header(block)
        if list_schedules(block, "ScheduleValidators", "change"):
            ready_keys.clear()
        ready_keys.update(row["report"]["node_key"] for row in iterate_effects(block, "Readiness"))
        ends_epoch = header["content"].name == "EpochEnd"
        label, epoch = f"block {header['height']}", header["epoch"] + ends_epoch
        if get_header(child)["epoch"] != epoch:
            yield f"{label} is followed by one of epoch {get_header(child)['epoch']}, not {epoch}"
        if not ends_epoch:
            continue
        members = sets.get(epoch, [])
        digest = compute_digest("MatcherSet", {"epoch": epoch, "members": members})
        if header["content"].value["next_set_digest"] != digest:
            yield f"{label} names validators that governance has not scheduled"
        missing_count = len({member["node_key"] for member in members} - ready_keys)
        if missing_count > max(1, get_fault_limit(len(members)) // 2):
            yield f"{label} ends the epoch while {missing_count} members are not ready"


def check_rules_versions(history: History) -> Iterator[str]:
    """Every node changes its rules at the height that governance has set, and never otherwise."""
    last_height = max(get_header(block)["height"] for block in list_chain(history, "Settlement"))
    for event, view in history.list_responses("Ledger"):
        height, actual = view["height"], view["rules_version"]
        expected = get_rules_version(history, height)
        if actual != expected and history.setup["ledger"]["height"] <= height <= last_height:
            yield f"{event['node']} has rules {actual} after block {height}, expected {expected}"
