"""The mutations for the checkers of governance. Each works on a history without any change too."""

from .chain import get_content, get_header, iterate_effects, list_chain
from .codec import Variant
from .history import History
from .mutations import Change, expect_violation, find_response, find_settled_block


@expect_violation("validator_epochs")
def end_epoch_without_governance(history: History) -> Change:
    block = find_settled_block(history)
    header = get_header(block)
    end = {"content": get_content(block), "last_height": header["height"]}
    return header, {"content": Variant("EpochEnd", end | {"next_set_digest": bytes(32)})}


@expect_violation("validator_epochs")
def change_epoch_without_readiness(history: History) -> Change:
    for block in list_chain(history, "Settlement"):
        if get_header(block)["content"].name == "EpochEnd":
            assert list(iterate_effects(block, "Readiness"))
            return block["block"], {"transactions": []}
    return get_header(find_settled_block(history)), {"epoch": 1}


@expect_violation("rules_versions")
def keep_other_rules(history: History) -> Change:
    view = find_response(history, "Ledger")[1]
    return view, {"rules_version": view["rules_version"] + 1}
