"""Runs the checkers on a history, and prints what it covered."""

from collections import Counter
from pathlib import Path

from .chain import TIERS, iterate_receipts, list_chain
from .checks import CHECKERS
from .codec import Variant
from .history import History
from .ledger_model import replay_ledger

PRINTED_VIOLATION_LIMIT = 3


def count_coverage(history: History) -> Counter[str]:
    counts = Counter(f"fault: {event['name']}" for event in history.events["fault"])
    for event in history.events["call"] + history.events["item"]:
        name, value = event["response"] or Variant("none")
        if name == "Error" or (name == "Request" and value.name == "Err"):
            name += " " + (value if name == "Error" else value.value).name
        counts[f"response: {name}"] += 1
    for tier in TIERS:
        counts[f"blocks: {tier}"] = len(list_chain(history, tier))
    for block in list_chain(history, "Settlement"):
        for receipt in iterate_receipts(block, None):
            owner = "modelled" if receipt["market"] in history.setup["markets"] else "other"
            counts[f"fills: {owner} {receipt['outcome']}"] += receipt.get("fill_count", 0)
    counts["locks: refunded"] = max((row.refund_count for row in replay_ledger(history)), default=0)
    return counts


def print_coverage(history: History) -> None:
    groups: dict[str, list[str]] = {}
    for name, count in sorted(count_coverage(history).items()):
        group, item = name.split(": ")
        groups.setdefault(group, []).append(f"{item} {count}")
    for group, items in groups.items():
        print(f"{group}: {', '.join(items)}")


def check_history(directory: Path, *, runs_mutations: bool) -> bool:
    history, has_passed = History(directory), True
    print_coverage(history)
    for name, check_promise in CHECKERS.items():
        violations = list(check_promise(history))
        print(f"{name:20}{f'{len(violations)} VIOLATIONS' if violations else 'ok'}", flush=True)
        for violation in violations[:PRINTED_VIOLATION_LIMIT]:
            print(f"    {violation}")
        has_passed &= not violations
    return has_passed
