"""Doctors a passing history, one bug at a time, to show that each checker can fail.

Each mutation returns the dict to change and its new items. The change is undone afterwards.
"""

from collections.abc import Callable, Collection, Iterator
from copy import deepcopy
from typing import Any
from unittest.mock import patch

from .chain import (
    get_content,
    get_header,
    get_last_generation,
    iterate_effects,
    iterate_receipts,
    list_chain,
    list_proposals,
)
from .checks import CHECKERS, FEATURE_CHECKERS
from .codec import Struct, Variant
from .history import History
from .protocol import GENERATION_SIZE, SECOND_US

Change = tuple[dict[str, Any], dict[str, Any]]
Mutation = Callable[[History], Change]
MUTATIONS: list[tuple[str, Mutation]] = []
FEATURE_MUTATIONS: list[tuple[str, Mutation]] = []  # These need `FeatureWorkload`.


def expect_violation(checker_name: str) -> Callable[[Mutation], None]:
    return lambda mutation: MUTATIONS.append((checker_name, mutation))


def find_settled_block(history: History) -> Struct:
    """Return the first block with a settled fill of the first market."""
    return next(
        block
        for block in list_chain(history, "Settlement")
        for receipt in iterate_receipts(block, history.setup["markets"][:1])
        if receipt["outcome"] == "Settled"
    )


def find_response(
    history: History, name: str, predicate: Callable[[Any], object] = bool
) -> tuple[Struct, Any]:
    """Return the middle one of the responses of the variant name that satisfy predicate."""
    responses = [pair for pair in history.list_responses(name) if predicate(pair[1])]
    return responses[len(responses) // 2]


def find_ack(history: History) -> tuple[Struct, Struct]:
    event, result = find_response(history, "Request", lambda result: result.name == "Ok")
    return event, result.value


def remove_signer(certificate: Struct) -> Change:
    bitmap = certificate["signers"]
    bits = int.from_bytes(bitmap, "little")
    return certificate, {"signers": (bits & (bits - 1)).to_bytes(len(bitmap), "little")}


@expect_violation("agreement")
def fork_one_node(history: History) -> Change:
    event, block = find_response(history, "Block")
    fork = deepcopy(block)
    get_header(fork)["timestamp"] += 1
    return event, {"response": Variant("Block", fork)}


@expect_violation("agreement")
def diverge_one_state(history: History) -> Change:
    return find_response(history, "Ledger")[1], {"state_digest": bytes(32)}


@expect_violation("hash_chain")
def replace_final_block(history: History) -> Change:
    return get_header(find_settled_block(history)), {"view": 0}


def find_nonempty_batch(history: History) -> Any:
    """A batch that only renews the ledger lease has no receipt to change."""
    return next(batch for batch in find_settled_block(history)["payloads"] if batch["body"])


@expect_violation("payloads")
def drop_receipts(history: History) -> Change:
    return find_nonempty_batch(history), {"body": b""}


@expect_violation("at_most_once")
def settle_batches_twice(history: History) -> Change:
    block = find_settled_block(history)
    return block, {"payloads": block["payloads"] * 2}


@expect_violation("at_most_once")
def replay_receipts_in_new_batch(history: History) -> Change:
    batch = find_nonempty_batch(history)
    return batch, {"body": batch["body"] * 2}


@expect_violation("finality")
def remove_finality_signer(history: History) -> Change:
    certificate = list_chain(history, "Settlement")[0]["proof"]["certificate"]
    return remove_signer(certificate["signature"].value)


@expect_violation("batch_certificates")
def reuse_other_certificate(history: History) -> Change:
    block = find_settled_block(history)
    certificate = get_content(block)["batch_runs"][0]["certificate"]
    return certificate, {"signature": block["proof"]["certificate"]["signature"].value["signature"]}


@expect_violation("batch_certificates")
def skip_seal(history: History) -> Change:
    blocks = list_chain(history, "Settlement")
    block = next(block for block in blocks if any(iterate_effects(block, "Seal")))
    return block["block"], {"transactions": []}


@expect_violation("stream_order")
def repeat_stream_item(history: History) -> Change:
    event, _ = find_response(history, "Block")
    return history.events, {"item": [*history.events["item"], event]}


@expect_violation("stream_order")
def continue_stream_in_next_generation(history: History) -> Change:
    responses = {
        get_header(pair[1])["height"]: pair for pair in history.list_responses("OrderLogBlock")
    }
    next_start = (min(responses) // GENERATION_SIZE + 1) * GENERATION_SIZE + 1
    event, block = responses[max(height for height in responses if height < next_start)]
    block = deepcopy(block)
    get_header(block)["height"] = next_start
    item = event | {"response": Variant("OrderLogBlock", block)}
    return history.events, {"item": [*history.events["item"], item]}


@expect_violation("extracts")
def omit_extract_receipts(history: History) -> Change:
    _, extract = find_response(history, "BlockExtract", lambda extract: extract["batches"])
    return extract, {"batches": []}


@expect_violation("extracts")
def lose_certified_batch(history: History) -> Change:
    """Choose a batch of the last generation, because one of a closed generation may be void."""
    generation = get_last_generation(history)
    _, certified = find_response(
        history,
        "CertifiedExtract",
        lambda row: row["batch"]["header"]["book_generation"] == generation,
    )
    return certified["batch"]["header"], {"batch_sequence": 2**60}


@expect_violation("receipt_outcomes")
def settle_after_deadline(history: History) -> Change:
    block = find_settled_block(history)
    headers = [batch["header"] | {"deadline": 0} for batch in block["payloads"]]
    batches = [
        batch | {"header": row} for batch, row in zip(block["payloads"], headers, strict=True)
    ]
    return block, {"payloads": batches}


@expect_violation("transactions")
def execute_transactions_twice(history: History) -> Change:
    blocks = list_chain(history, "Settlement")
    block = next(block["block"] for block in blocks if any(iterate_effects(block, "Owner")))
    return block, {"transactions": block["transactions"] * 2}


@expect_violation("transactions")
def lose_confirmed_transaction(history: History) -> Change:
    _, response = find_response(history, "Transaction", lambda response: response["height"])
    return response, {"height": response["height"] - 1}


@expect_violation("balances")
def refund_settled_atom(history: History) -> Change:
    _, view = find_response(history, "Account", lambda view: view["account"])
    balance = view["account"]["balances"][-1]
    return balance, {"available": balance["available"] + 1}


@expect_violation("supply")
def mint_atom(history: History) -> Change:
    asset = find_response(history, "Ledger")[1]["assets"][-1]
    return asset, {"supply": asset["supply"] + 1}


@expect_violation("acks")
def execute_retry_again(history: History) -> Change:
    _, ack = find_ack(history)
    return ack, {"log_height": ack["log_height"] + 1}


@expect_violation("freshness")
def trade_on_old_ledger(history: History) -> Change:
    event, _ = max(history.list_responses("Block"), key=lambda pair: get_header(pair[1])["height"])
    return event, {"time_us": history.setup["time_us"]}


@expect_violation("allowances")
def refuse_compliant_account(history: History) -> Change:
    account = history.events["allowance"][0]["compliant_account"]
    calls = (event for event, _ in history.list_responses("Request"))
    event = next(call for call in calls if call["query"].value["request"]["account"] == account)
    error = Variant("AllowanceExceeded", {"retry_after_us": 1})
    return event, {"response": Variant("Request", Variant("Err", error))}


@expect_violation("expiry")
def forget_result(history: History) -> Change:
    event, _ = find_ack(history)
    error = Variant("Expired", {"log_time": event["query"].value["request"]["expires_at"] + 1})
    return event, {"response": Variant("Request", Variant("Err", error))}


@expect_violation("fills")
def lose_acked_fills(history: History) -> Change:
    return find_settled_block(history), {"payloads": []}


@expect_violation("book_views")
def lose_resting_orders(history: History) -> Change:
    return find_response(history, "OrderBook", lambda view: view["book"]["bids"])[1]["book"], {
        "bids": []
    }


@expect_violation("book_views")
def deny_executed_order(history: History) -> Change:
    _, view = find_response(
        history, "Order", lambda row: row["order"] and row["order"]["resting_lots"]
    )
    return view, {"order": None}


@expect_violation("monotonic_reads")
def ignore_min_height(history: History) -> Change:
    event, view = find_response(history, "Account")
    return event["query"].value, {"min_height": view["height"] + 1}


@expect_violation("catch_up")
def answer_from_old_disk(history: History) -> Change:
    start = history.events["start"][-1]
    event, _ = find_response(history, "Account")
    response = Variant("Account", {"height": 0, "account": None})
    changes = {"node": start["node"], "start_us": start["time_us"] + SECOND_US}
    return event, changes | {"response": response}


@expect_violation("exits")
def abort_node(history: History) -> Change:
    return history.events["exit"][0], {"status": -6, "expected_status": None}


@expect_violation("liveness")
def miss_deadline(history: History) -> Change:
    return history.events["wait"][-1], {"pending": ["matcher-0: syncing"]}


@expect_violation("archives")
def lose_archived_blocks(history: History) -> Change:
    read = history.events["archive"][-1]
    return history.events, {
        "item": [row for row in history.events["item"] if row["node"] != read["node"]]
    }


def find_closing_block(history: History) -> Struct:
    blocks = list_chain(history, "Settlement")
    return next(block for block in blocks if list_proposals(block, "CloseEpoch"))


@expect_violation("closures")
def settle_void_batch(history: History) -> Change:
    last_block = list_chain(history, "Settlement")[-1]
    return last_block, {"payloads": find_settled_block(history)["payloads"]}


@expect_violation("closures")
def discard_books_without_closure(history: History) -> Change:
    return find_closing_block(history)["block"], {"transactions": []}


@expect_violation("outcome_unknown")
def lose_outcome_without_closure(history: History) -> Change:
    event, _ = find_ack(history)
    generation = event["query"].value["request"]["book_generation"]
    error = Variant("OutcomeUnknown", {"book_generation": generation})
    return event, {"response": Variant("Request", Variant("Err", error))}


@expect_violation("acks")
def execute_request_of_closed_generation(history: History) -> Change:
    error_name = "OutcomeUnknown"
    event, _ = find_response(
        history, "Request", lambda row: row.name == "Err" and row.value.name == error_name
    )
    ack = {"log_height": get_header(list_chain(history, "OrderLog")[-1])["height"], "results": []}
    return event, {"response": Variant("Request", Variant("Ok", ack))}


def select_mutations(
    history: History, checker_names: Collection[str]
) -> list[tuple[str, Mutation]]:
    mutations = [row for row in MUTATIONS if row[0] in checker_names]
    return mutations + FEATURE_MUTATIONS if history.setup["feature_markets"] else mutations


def list_undetected_mutations(history: History, checker_names: Collection[str]) -> Iterator[str]:
    for checker_name in CHECKERS.keys() - {name for name, _ in MUTATIONS + FEATURE_MUTATIONS}:
        yield f"{checker_name} has no mutation"
    for checker_name, mutation in select_mutations(history, checker_names):
        # No derived value depends on the HTTP and WebSocket events, or on the nodes' views.
        changes_chains = not checker_name.startswith(("gateway", "adapter", *FEATURE_CHECKERS))
        derived_values = {} if changes_chains else history.derived_values
        with (
            patch.dict(*mutation(history)),
            patch.object(history, "derived_values", derived_values),
        ):
            if next(CHECKERS[checker_name](history), None) is None:
                yield f"{checker_name} does not detect {mutation.__name__}"
