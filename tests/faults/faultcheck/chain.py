"""The settlement chain and the order log, as the history shows them."""

from collections.abc import Iterable, Iterator
from itertools import count, takewhile
from typing import NamedTuple

from .codec import Struct, Variant
from .history import History, cache_in_history
from .protocol import GENERATION_SIZE, Fill, decode_receipt, select_receipts, split_receipts
from .validators import apply_change

TIERS = {"Settlement": "Block", "OrderLog": "OrderLogBlock"}


def get_header(block: Struct) -> Struct:
    header: Struct = block["block"]["header"]
    return header


def get_content(block: Struct) -> Struct:
    name, fields = get_header(block)["content"]
    content: Struct = fields["content"] if name == "EpochEnd" else fields
    return content


@cache_in_history
def list_block_copies(history: History, tier: str) -> list[tuple[str, Struct]]:
    """Return each distinct copy of a block of tier, with a node that served it."""
    responses = history.list_responses(TIERS[tier])
    copies = list({id(block): (event["node"], block) for event, block in responses}.values())
    if tier == "Settlement":
        for node, log_block in list_block_copies(history, "OrderLog"):
            copies += [(node, value) for name, value in log_block["payloads"] if name == tier]
    return copies


@cache_in_history
def index_blocks(history: History, tier: str) -> dict[int, Struct]:
    """Return the first copy at each height."""
    copies = reversed(list_block_copies(history, tier))
    return {get_header(block)["height"]: block for _, block in copies}


@cache_in_history
def list_chain(history: History, tier: str) -> list[Struct]:
    """Return the recorded blocks of each book generation, up to its first missing height."""
    blocks = index_blocks(history, tier)
    first_heights = [history.setup["ledger"]["height"] + 1]
    if tier == "OrderLog":
        first_heights = sorted(height for height in blocks if height % GENERATION_SIZE == 1)
        first_heights = sorted({min(blocks, default=0), *first_heights})
    runs = (takewhile(blocks.__contains__, count(height)) for height in first_heights)
    return [blocks[height] for run in runs for height in run]


def get_last_generation(history: History) -> int:
    blocks = list_chain(history, "Settlement")
    return int((get_content(blocks[-1]) if blocks else history.setup["ledger"])["book_generation"])


def iterate_receipts(block: Struct, markets: Iterable[int] | None) -> Iterator[Struct]:
    """Yield the receipts of markets with their fills, or, for None, all without their fills."""
    failures = get_content(block)["receipt_failures"]
    for batch_index, batch in enumerate(block["payloads"]):
        outcomes = {
            failure["first_receipt_index"] + offset: failure["outcome"].name
            for failure in failures
            if failure["batch_index"] == batch_index
            for offset in range(failure["receipt_count"])
        }
        if markets is None:
            rows = list(enumerate(split_receipts(batch["body"])))
        else:
            rows = sorted(row for key in markets for row in select_receipts(batch["body"], key))
        for index, data in rows:
            receipt = decode_receipt(data, includes_fills=markets is not None)
            receipt["outcome"] = outcomes.get(index, "Settled")
            receipt["deadline"] = batch["header"]["deadline"]
            receipt["book_generation"] = batch["header"]["book_generation"]
            yield receipt


class FinalFill(NamedTuple):
    """A fill in a settlement block. status is the receipt's outcome, in lower case."""

    book_generation: int
    market: int
    fill_sequence: int
    fill: Fill
    status: str
    height: int
    timestamp: int

    def get_id(self) -> str:
        return f"{self.book_generation}-{self.market}-{self.fill_sequence}"

    def has_account(self, account: int) -> bool:
        return account in (self.fill.maker_account, self.fill.taker_account)


@cache_in_history
def list_final_fills(history: History) -> list[FinalFill]:
    """Return the fills of the workload's markets, in settlement order."""
    return [
        FinalFill(
            receipt["book_generation"],
            receipt["market"],
            fill_sequence,
            fill,
            receipt["outcome"].lower(),
            get_header(block)["height"],
            get_header(block)["timestamp"],
        )
        for block in list_chain(history, "Settlement")
        for receipt in iterate_receipts(block, history.setup["markets"])
        for fill_sequence, fill in enumerate(receipt["fills"], receipt["first_fill_sequence"])
    ]


def iterate_effects(block: Struct, transaction_name: str) -> Iterator[Struct]:
    """Yield the fields of the block's successful transactions of one variant."""
    for executed in block["block"]["transactions"]:
        if executed["transaction"].name == transaction_name and executed["outcome"].name == "Ok":
            yield executed["transaction"].value


def list_proposals(block: Struct, operation_name: str) -> list[Struct]:
    """Return the fields of the block's successful governance operations of one variant."""
    operations = [row["proposal"]["operation"] for row in iterate_effects(block, "Governance")]
    return [value for name, value in operations if name == operation_name]


def list_schedules(block: Struct, operation_name: str, field_name: str) -> list[Struct]:
    """Like `list_proposals`, but with field_name of the variant that also declares regions."""
    operations = [row["proposal"]["operation"] for row in iterate_effects(block, "Governance")]
    return [
        value if name == operation_name else value[field_name]
        for name, value in operations
        if name in (operation_name, f"{operation_name}WithRegions")
    ]


def get_owner_command(transaction: Variant) -> Struct | None:
    """Return the account, nonce and operation of an owner's transaction in either form."""
    if transaction.name == "Owner":
        command: Struct = transaction.value["command"]
        return command
    if transaction.name == "Keyed" and transaction.value["command"]["operation"].name == "Owner":
        keyed: Struct = transaction.value["command"]
        return {**keyed, **keyed["operation"].value, "nonce": keyed["sequence"]}
    return None


@cache_in_history
def collect_rules_versions(history: History) -> dict[int, int]:
    """Return each rules version by its first settlement height."""
    versions = {0: history.setup["ledger"]["rules_version"]}
    for block in list_chain(history, "Settlement"):
        for row in list_proposals(block, "ActivateRules"):
            versions[max(row["height"], get_header(block)["height"] + 1)] = row["version"]
    return versions


def get_rules_version(history: History, height: int) -> int:
    return max(value for first, value in collect_rules_versions(history).items() if first <= height)


def collect_validator_sets(history: History) -> dict[int, list[Struct]]:
    """Return the members of epoch 0, and those that governance last scheduled for later ones."""
    sets = {0: history.genesis["validators"]}
    for block in list_chain(history, "Settlement"):
        for change in list_schedules(block, "ScheduleValidators", "change"):
            sets[change["epoch"]] = apply_change(sets[change["epoch"] - 1], change)
    return sets
