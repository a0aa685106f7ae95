"""Promises about money, against the ledger model."""

from collections import defaultdict
from collections.abc import Iterator

from ..chain import index_blocks
from ..codec import Struct
from ..history import History
from ..ledger_model import AccountModel, LedgerModel, replay_ledger


def iterate_views(history: History, name: str) -> Iterator[tuple[LedgerModel, Struct, Struct]]:
    """Yield each response of the variant name, with its call and the model at its height."""
    views = defaultdict(list)
    for event, view in history.list_responses(name):
        views[view["height"]].append((event, view))
    for model in replay_ledger(history):
        for event, view in views[model.height]:
            yield model, event, view


def check_receipt_outcomes(history: History) -> Iterator[str]:
    """A receipt settles only by its deadline and from a live lock, and expires only after it."""
    for model in replay_ledger(history):
        yield from (f"block {model.height}: {error}" for error in model.receipt_errors)


def check_transactions(history: History) -> Iterator[str]:
    """Each sequence executes once, and a confirmed transaction is in the block that was named."""
    for model in replay_ledger(history):
        yield from (f"block {model.height}: {error}" for error in model.transaction_errors)
    blocks = index_blocks(history, "Settlement")
    for event, response in history.list_responses("Transaction"):
        height = response["height"]
        executed = {"transaction": event["query"].value, "outcome": response["outcome"]}
        if height in blocks:
            is_present = executed in blocks[height]["block"]["transactions"]
        else:
            is_present = height is None or not history.events["end"]
        if not is_present:
            yield f"{event['node']} confirmed a transaction that block {height} lacks: {executed}"


def list_balances(account: AccountModel, assets: list[int]) -> list[Struct]:
    return [
        {"asset": asset, "available": account.available[asset], "locked": account.locked[asset]}
        for asset in assets
        if account.available[asset] or account.locked[asset]
    ]


def check_balances(history: History) -> Iterator[str]:
    """Every account view equals the model: receipts apply whole, and refunds happen once."""
    assets = history.setup["assets"]
    for model, event, response in iterate_views(history, "Account"):
        (selector_name, key), view = event["query"].value["selector"], response["account"]
        account_id = key if selector_name == "Id" else model.account_ids.get(key)
        expected: object = None
        actual = view and (view["next_nonce"], view["lock_deadline"], view["balances"])
        if account_id == model.parameters["fee_account"]:
            expected = list_balances(model.fee_account, assets)
            actual = view and [row for row in view["balances"] if row["asset"] in assets]
        elif account_id in model.accounts:
            account = model.accounts[account_id]
            expected = account.next_nonce, account.lock_deadline, list_balances(account, assets)
        if actual != expected:
            label = f"{event['node']}, account {account_id} at height {model.height}"
            yield f"{label}: {actual}, expected {expected}"


def check_supply(history: History) -> Iterator[str]:
    """An asset's supply is its deposits minus its withdrawals, and is the sum of its balances."""
    for model, event, view in iterate_views(history, "Ledger"):
        for asset in (asset for asset in history.setup["assets"] if asset < len(view["assets"])):
            accounts = [*model.accounts.values(), model.fee_account]
            total = sum(account.available[asset] + account.locked[asset] for account in accounts)
            if not view["assets"][asset]["supply"] == model.supplies[asset] == total:
                label = f"{event['node']}, asset {asset} at height {model.height}"
                supply = view["assets"][asset]["supply"]
                yield f"{label}: supply {supply}, expected {model.supplies[asset]}, held {total}"
