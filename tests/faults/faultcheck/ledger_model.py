"""The rules of docs/ledger.md, for the workload's assets and accounts."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .chain import get_content, get_header, get_owner_command, iterate_receipts, list_chain
from .codec import Struct, Variant
from .control_model import ControlModel
from .history import History
from .protocol import UNLOCK_MARKET, Fill

AUTOMATIC_LOCK_TTL_COUNT = 144


@dataclass
class AccountModel:
    """One account. Both counters are by asset."""

    next_nonce: int = 0
    lock_deadline: int = 0
    available: Counter[int] = field(default_factory=Counter)
    locked: Counter[int] = field(default_factory=Counter)
    idempotency_keys: set[bytes] = field(default_factory=set)
    owner_key: bytes = b""
    trading_keys: set[bytes] = field(default_factory=set)
    revoked_keys: frozenset[bytes] = frozenset()
    has_automatic_lock: bool = False
    has_had_automatic_lock: bool = False
    parent: int | None = None
    name: str = ""
    cancel_after_closure_us: int | None = None
    # The safeguards that receipts have recorded. Triggers are by signing key, and 0 is none.
    cancel_triggers: dict[bytes | None, int] = field(default_factory=dict)
    suspended_keys: frozenset[bytes] = frozenset()
    # What final receipts of any outcome state as debits, by (book_generation, asset).
    resolved_debits: Counter[tuple[int, int]] = field(default_factory=Counter)

    def credit_payment(self, asset: int, amount: int) -> None:
        (self.locked if self.has_automatic_lock else self.available)[asset] += amount


def get_payments(market: Struct, fill: Fill) -> list[tuple[int, tuple[int, int]]]:
    """Return the taker and then the maker, each with the asset and the amount that it pays."""
    lots = fill.quantity_lots
    base = market["base_asset"], lots * market["base_atoms_per_lot"]
    quote = market["quote_asset"], lots * fill.price_ticks * market["quote_atoms_per_tick_lot"]
    taker_pays, maker_pays = (base, quote) if fill.taker_side else (quote, base)
    return [(fill.taker_account, taker_pays), (fill.maker_account, maker_pays)]


class LedgerModel:
    """The state after block `height`, and where that block's outcomes differ from the rules."""

    def __init__(self, history: History) -> None:
        self.setup, self.parameters = history.setup, history.genesis["parameters"]
        ledger = self.setup["ledger"]
        self.height, self.clock = ledger["height"], ledger["ledger_clock"]
        self.timestamp = ledger["timestamp"]
        self.accounts: dict[int, AccountModel] = {}
        self.account_ids: dict[bytes, int] = {}
        self.fee_account = AccountModel()
        self.markets: dict[int, Struct] = {}
        self.supplies: Counter[int] = Counter()
        self.deposit_sequences: dict[int, int] = defaultdict(int)
        self.controls = ControlModel()
        self.period_deadline = self.refund_count = 0
        self.transaction_errors: list[str] = []
        self.receipt_errors: list[str] = []

    def apply_block(self, block: Struct) -> None:
        header, self.transaction_errors, self.receipt_errors = get_header(block), [], []
        self.clock += min(
            header["timestamp"] - self.timestamp, self.parameters["max_clock_step_us"]
        )
        self.height, self.timestamp = header["height"], header["timestamp"]
        if get_content(block)["ledger_clock"] != self.clock:
            self.receipt_errors.append(f"ledger_clock is not {self.clock}")
            self.clock = get_content(block)["ledger_clock"]
        self.controls.start_block(self.clock)
        for account in self.accounts.values():
            if self.clock > account.lock_deadline and account.locked:
                account.available.update(account.locked)
                account.locked.clear()
                self.refund_count += 1
        for executed in block["block"]["transactions"]:
            outcome = executed["outcome"]
            actual = "Ok" if outcome.name == "Ok" else outcome.value.name
            expected = self.apply_transaction(executed["transaction"], outcome) or actual
            if actual != expected:
                self.transaction_errors.append(f"outcome {actual}, expected {expected}: {executed}")
        for receipt in iterate_receipts(block, [*self.markets, UNLOCK_MARKET]):
            self.apply_receipt(receipt)
        batches = block["payloads"]
        if self.period_deadline and any(self.clock <= row["header"]["deadline"] for row in batches):
            self.renew_automatic_locks()

    def renew_automatic_locks(self) -> None:
        ttl_us = self.parameters["receipt_ttl_us"]
        if self.clock + (AUTOMATIC_LOCK_TTL_COUNT - 1) * ttl_us >= self.period_deadline:
            self.period_deadline = self.clock + AUTOMATIC_LOCK_TTL_COUNT * ttl_us
            for account in self.accounts.values():
                if account.has_automatic_lock:
                    account.lock_deadline = self.period_deadline

    def enable_automatic_lock(self, account: AccountModel) -> None:
        """No recording is long enough for a period to end."""
        if not self.period_deadline:
            self.renew_automatic_locks()
        account.has_automatic_lock = account.has_had_automatic_lock = True
        account.lock_deadline = self.period_deadline
        account.locked.update(account.available)
        account.available.clear()

    def apply_transaction(self, transaction: Variant, outcome: Variant) -> str | None:
        """Return the expected outcome, or None for a transaction outside the model."""
        name, fields = transaction
        if name == "Deposit" and fields["deposit"]["asset"] in self.setup["assets"]:
            return self.apply_deposit(fields["deposit"], outcome)
        if (command := get_owner_command(transaction)) and command["account"] in self.accounts:
            return self.apply_command(command, outcome)
        if name == "Pause":
            self.transaction_errors += self.controls.apply_pause(fields, outcome)
        if name == "Governance" and outcome.name == "Ok":
            self.controls.apply_proposal(fields["proposal"]["operation"], outcome.value)
        market = (outcome.value.value or {}).get("market") if outcome.name == "Ok" else None
        if market is not None and market in self.setup["markets"]:
            listing = fields["proposal"]["operation"].value
            self.markets[market] = listing.get("market", listing)
        return None

    def apply_deposit(self, deposit: Struct, outcome: Variant) -> str:
        asset, sequence = deposit["asset"], deposit["deposit_sequence"]
        if sequence != self.deposit_sequences[asset]:
            return "SequenceUsed" if sequence < self.deposit_sequences[asset] else "SequenceAhead"
        self.deposit_sequences[asset] += 1
        if outcome.name == "Ok":
            new_id = outcome.value.value["account"]
            account_id = self.account_ids.setdefault(deposit["owner_key"], new_id)
            new_account = AccountModel(owner_key=deposit["owner_key"])
            account = self.accounts.setdefault(account_id, new_account)
            account.credit_payment(asset, deposit["amount"])
            self.supplies[asset] += deposit["amount"]
        return "Ok"

    def apply_command(self, command: Struct, outcome: Variant) -> str:
        account, (name, fields) = self.accounts[command["account"]], command["operation"]
        if command.get("idempotency_key") in account.idempotency_keys:
            return "AlreadyExecuted"
        if command.get("expires_at", self.timestamp) < self.timestamp:
            return "Rejected"
        if command["nonce"] not in (None, account.next_nonce):
            return "SequenceUsed" if command["nonce"] < account.next_nonce else "SequenceAhead"
        account.next_nonce += command["nonce"] is not None
        if "idempotency_key" in command:
            account.idempotency_keys.add(command["idempotency_key"])
        if name not in ("Withdraw", "WithdrawEncrypted", "Transfer", "Lock"):
            self.apply_setting(command, outcome)
            return "Ok"
        asset, amount = fields["asset"], fields["amount"]
        if account.available[asset] < amount:
            return "InsufficientFunds"
        account.available[asset] -= amount
        if name in ("Withdraw", "WithdrawEncrypted"):
            self.supplies[asset] -= amount
        elif name == "Transfer":
            self.accounts[fields["recipient"]].credit_payment(asset, amount)
        else:
            account.locked[asset] += amount
            least_deadline = self.clock + self.parameters["receipt_ttl_us"]
            account.lock_deadline = max(
                account.lock_deadline, fields["lock_deadline"], least_deadline
            )
        return "Ok"

    def apply_setting(self, command: Struct, outcome: Variant) -> None:
        account, (name, fields) = self.accounts[command["account"]], command["operation"]
        if name == "EnableAutomaticLock":
            self.enable_automatic_lock(account)
        elif name == "SetLockDeadline":
            least_deadline = self.clock + self.parameters["receipt_ttl_us"]
            account.lock_deadline = max(fields["lock_deadline"], least_deadline)
            account.has_automatic_lock = False
        elif name == "SetCancelAfterClosure":
            account.cancel_after_closure_us = fields["timeout_us"]
        elif name == "AddTradingKey":
            account.trading_keys.add(fields["public_key"])
            account.suspended_keys -= {fields["public_key"]}
        elif name == "RevokeTradingKey":
            account.trading_keys.remove(fields["public_key"])
            account.revoked_keys |= {fields["public_key"]}
            account.cancel_triggers.pop(fields["public_key"], None)
            account.suspended_keys -= {fields["public_key"]}
        elif name == "CreateSubaccount":
            subaccount = self.accounts[outcome.value.value["account"]] = AccountModel(
                owner_key=account.owner_key, parent=command["account"], name=fields["name"]
            )
            self.enable_automatic_lock(subaccount)

    def record_safeguard(self, receipt: Struct) -> None:
        account_id, *values = receipt.get("schedule") or receipt["suspension"]
        if not (account := self.accounts.get(account_id)):
            return
        if "schedule" in receipt:
            if values[0] in (None, account.owner_key, *account.trading_keys):
                account.cancel_triggers[values[0]] = values[1]
        elif values[0] in account.trading_keys and values[1] == account.next_nonce:
            account.suspended_keys |= {values[0]}

    def apply_receipt(self, receipt: Struct) -> None:
        """Honest matchers certify only payable receipts, so each one settles unless it is late."""
        if receipt["unlock"] and receipt["unlock"][0] not in self.accounts:
            return
        expected = "Expired" if self.clock > receipt["deadline"] else "Settled"
        if receipt["outcome"] != expected:
            self.receipt_errors.append(f"expected the outcome {expected}: {receipt}")
        if "schedule" in receipt or "suspension" in receipt:
            self.record_safeguard(receipt)
        debits = [(unlock[0], unlock[-2:])] if (unlock := receipt["unlock"]) else []
        for fill in receipt["fills"]:
            debits += get_payments(self.markets[receipt["market"]], fill)
        for account_id, (asset, amount) in debits:
            self.accounts[account_id].resolved_debits[receipt["book_generation"], asset] += amount
        if receipt["outcome"] != "Settled":
            return
        if unlock:
            account_id, *recipients, asset, amount = unlock
            self.debit_locked(receipt, account_id, asset, amount)
            if recipients:
                self.accounts[recipients[0]].locked[asset] += amount
            else:
                self.accounts[account_id].available[asset] += amount
        for fill in receipt["fills"]:
            self.apply_fill(receipt, fill)

    def debit_locked(self, receipt: Struct, account_id: int, asset: int, amount: int) -> None:
        account = self.accounts[account_id]
        account.locked[asset] -= amount
        if account.locked[asset] < 0 or account.lock_deadline < receipt["deadline"]:
            self.receipt_errors.append(f"no lock of account {account_id} covers {receipt}")

    def apply_fill(self, receipt: Struct, fill: Fill) -> None:
        market = self.markets[receipt["market"]]
        (_, taker_pays), (_, maker_pays) = get_payments(market, fill)
        for account_id, paid, (asset, amount), rate_name in (
            (fill.taker_account, taker_pays, maker_pays, "taker_ppm"),
            (fill.maker_account, maker_pays, taker_pays, "maker_ppm"),
        ):
            self.debit_locked(receipt, account_id, *paid)
            fee = -(-amount * market["fee_rates"][rate_name] // 1_000_000)
            self.accounts[account_id].locked[asset] += amount - fee
            self.fee_account.available[asset] += fee


def replay_ledger(history: History) -> Iterator[LedgerModel]:
    """Yield one mutable model, after each recorded block."""
    model = LedgerModel(history)
    for block in list_chain(history, "Settlement"):
        model.apply_block(block)
        yield model
