"""Runs the checkers on a history, and prints what it covered."""

from collections import Counter
from collections.abc import Collection
from pathlib import Path

from . import (  # noqa: F401  They register.
    client_mutations,
    feature_mutations,
    governance_mutations,
    service_mutations,
)
from .chain import TIERS, get_rules_version, iterate_receipts, list_chain
from .checks import CHECKERS
from .checks.sessions import iterate_late_orders
from .codec import Variant
from .feature_model import FeatureModel
from .history import History
from .ledger_model import replay_ledger
from .log_replay import compute_final_model
from .mutations import list_undetected_mutations, select_mutations

PRINTED_VIOLATION_LIMIT = 3


def count_coverage(history: History) -> Counter[str]:
    counts = Counter(f"fault: {event['name']}" for event in history.events["fault"])
    for event in history.events["call"] + history.events["item"]:
        name, value = event["response"] or Variant("none")
        if name == "Error" or (name == "Request" and value.name == "Err"):
            name += " " + (value if name == "Error" else value.value).name
        counts[f"response: {name}"] += 1
    for event in history.events["http"]:
        error = event["body"].get("code", "") if isinstance(event["body"], dict) else ""
        counts[f"http: {event['name']} {error or event['status']}"] += 1
    for event in history.events["message"]:
        kind = event["body"].get("type", "")
        kind = event["body"]["data"]["status"] if kind == "fill" else kind
        counts[f"websocket: {event['topic'].split(':')[0]} {kind}".strip()] += 1
    for event in history.events["session request"]:
        kind, answer = (
            "order" if event["is_order"] else "cancel",
            event["answer"] or {"code": "none"},
        )
        result = answer["results"][0] if "results" in answer else {"type": answer["code"]}
        counts[f"sessions: {kind} {result.get('reason', result['type'])}"] += 1
        counts[f"sessions: {kind} resent"] += event["copy_count"] > 1
    counts["sessions: order logged after its cancel"] = len(list(iterate_late_orders(history)))
    for event in history.events["program"]:
        result = event["result"]
        outcome = result["code"] or "exception" if "error" in result else "ok"
        if "height" in result:
            outcome += f" under rules {get_rules_version(history, int(result['height']))}"
        counts[f"{event['client']}: {event['call']['name']} {outcome}"] += 1
    for tier in TIERS:
        counts[f"blocks: {tier}"] = len(list_chain(history, tier))
    for block in list_chain(history, "Settlement"):
        for receipt in iterate_receipts(block, None):
            owner = "modelled" if receipt["market"] in history.setup["markets"] else "other"
            counts[f"fills: {owner} {receipt['outcome']}"] += receipt.get("fill_count", 0)
    if isinstance(model := compute_final_model(history), FeatureModel):
        counts.update({f"rules: {name}": count for name, count in model.counts.items()})
    for _, result in history.list_responses("Request"):
        results = result.value["results"] if result.name == "Ok" else []
        counts.update(f"results: {row.value.name}" for row in results)
    counts["locks: refunded"] = max((row.refund_count for row in replay_ledger(history)), default=0)
    return counts


def print_coverage(history: History) -> None:
    groups: dict[str, list[str]] = {}
    for name, count in sorted(count_coverage(history).items()):
        group, item = name.split(": ")
        groups.setdefault(group, []).append(f"{item} {count}")
    for group, items in groups.items():
        print(f"{group}: {', '.join(items)}")


def report_violations(name: str, violations: list[str]) -> bool:
    print(f"{name:20}{f'{len(violations)} VIOLATIONS' if violations else 'ok'}", flush=True)
    for violation in violations[:PRINTED_VIOLATION_LIMIT]:
        print(f"    {violation}")
    return not violations


def check_history(directory: Path, mutated_checkers: Collection[str]) -> bool:
    """Return whether every promise holds. Some mutations need a rotation and a closure."""
    history = History(directory)
    if not history.events["setup"]:
        return report_violations("liveness", list(CHECKERS["liveness"](history)))
    print_coverage(history)
    results = [report_violations(name, list(check(history))) for name, check in CHECKERS.items()]
    if all(results) and mutated_checkers:
        name = f"{len(select_mutations(history, mutated_checkers))} mutations"
        return report_violations(name, list(list_undetected_mutations(history, mutated_checkers)))
    return all(results)
