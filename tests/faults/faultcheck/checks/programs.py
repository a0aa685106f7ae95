"""Promises of the shipped commands and the Python client, against the recorded chains."""

from collections import defaultdict
from collections.abc import Iterator

from ..chain import get_header, get_owner_command, list_chain
from ..codec import Struct, Variant
from ..history import History
from ..log_replay import compute_final_model

PAYMENTS = ("Transfer", "Withdraw", "WithdrawEncrypted")


def list_calls(history: History, *names: str) -> list[Struct]:
    return [event for event in history.events["program"] if event["call"]["name"] in names]


def check_program_payments(history: History) -> Iterator[str]:
    """A repeated payment moves funds once, in the reported block, and never if it failed."""
    heights = defaultdict(list)
    for block in list_chain(history, "Settlement"):
        for executed in block["block"]["transactions"]:
            command = get_owner_command(executed["transaction"])
            if (
                command
                and executed["outcome"].name == "Ok"
                and command["operation"].name in PAYMENTS
            ):
                key = command["account"], command["operation"].value.get("amount")
                heights[key].append(get_header(block)["height"])
    for event in list_calls(history, "transfer", "withdraw"):
        actual, result = heights[event["account"], event["call"]["amount"]], event["result"]
        if "error" in result:
            is_correct = len(actual) <= (result["code"] != "transaction_failed")
        else:
            is_correct = actual == [int(result["height"])] or not (actual or history.events["end"])
        if not is_correct:
            yield f"{event} executed in the blocks {actual}"


def check_program_orders(history: History) -> Iterator[str]:
    """An order executes at most once, and a confirmed one has the model's quantities."""
    model = compute_final_model(history)
    effects: dict[tuple[int, int], list[Variant]] = defaultdict(list)
    for account, order, result in model.placements:
        if result.name == "Ok":
            effects[account, order["client_order_id"]].append(result.value)
    names = "filled_lots", "resting_lots"
    for event in list_calls(history, "place"):
        rows, result = effects[event["account"], event["call"]["client_order_id"]], event["result"]
        expected = [[effect.value[name] for name in names] for effect in rows]
        if "error" in result or not (rows or history.events["end"]):
            is_correct = len(rows) <= 1
        else:
            is_correct = expected == [[int(result[name]) for name in names]]
        if not is_correct:
            yield f"{event}, expected {names} of one execution in {expected}"
