"""Extends the matching model by the funds, keys and order options of `FeatureWorkload`.

The manual gives no order of an action's checks, so a rejection lists every error that applies.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

from .book_model import create_error
from .chain import get_content, get_header
from .codec import Struct, Variant
from .history import History, cache_in_history
from .ledger_model import LedgerModel, get_payments, replay_ledger
from .log_filter import is_refusal_marker
from .market_model import FeatureOrder, MarketModel
from .matching_model import FIRST_RULES_VERSION_WITH_BOUND_SCHEDULES, MatchingModel

FIRST_RULES_VERSION_WITH_MARKERS = 5
PLACE_ACTIONS = ("Place", "PlaceWithOptions")
AMEND_ACTIONS = ("Amend", "AmendTotal")


def create_rejection(errors: list[Variant]) -> Variant:
    return create_error("AnyOf", {"errors": [error.value for error in errors]})


def copy_account_states(ledger: LedgerModel) -> dict[int, Struct]:
    return {
        account_id: {
            "owner_key": account.owner_key,
            "family": account_id if account.parent is None else account.parent,
            "trading_keys": frozenset(account.trading_keys),
            "revoked_keys": account.revoked_keys,
            "cancel_after_closure_us": account.cancel_after_closure_us,
            "suspended_keys": account.suspended_keys,
            "available": account.available.copy(),
            "locked": account.locked.copy(),
            "resolved_debits": account.resolved_debits.copy(),
        }
        for account_id, account in ledger.accounts.items()
        if account.has_had_automatic_lock
    }


@cache_in_history
def index_feature_states(history: History) -> dict[int, Struct]:
    """Return what the matchers read of the ledger, by settlement height."""
    return {
        ledger.height: {
            "accounts": copy_account_states(ledger),
            "changes": ledger.controls.changes,
            "markets": ledger.markets,
        }
        for ledger in replay_ledger(history)
    }


class FeatureModel(MatchingModel):
    """`debits` holds this generation's certified debits, by (account, asset).

    `orders` holds every accepted order, by (account, client_order_id).
    """

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self.states = index_feature_states(history)
        self.market_ids: list[int] = history.setup["feature_markets"]
        self.assets: list[int] = history.setup["assets"]
        self.markets: dict[int, MarketModel] = {}
        self.counts: Counter[str] = Counter()
        self.debits: Counter[tuple[int, int]] = Counter()
        self.debited_fill_counts: Counter[int] = Counter()
        self.suspended_keys: set[tuple[int, bytes]] = set()
        self.orders: dict[tuple[int, int], FeatureOrder] = {}
        self.is_block_marked = False

    def get_account(self, account: int) -> Struct | None:
        accounts: dict[int, Struct] = self.states[self.settlement_height]["accounts"]
        return accounts.get(account)

    def start_generation(self, book_generation: int) -> None:
        super().start_generation(book_generation)
        self.markets = {market: MarketModel(self.counts) for market in self.market_ids}
        self.books |= self.markets
        self.debits, self.debited_fill_counts, self.suspended_keys = Counter(), Counter(), set()
        for market_id, market in self.markets.items():
            self.receipt_contents[book_generation, market_id] = market.fills
            market.log_time = self.log_time
        for height in sorted(self.states):
            if height <= self.settlement_height:
                self.apply_changes(height)
        for market in self.markets.values():
            market.auction_ends_at = None
            market.start_auction(None)
        for account, state in (
            self.states.get(self.settlement_height, {}).get("accounts", {}).items()
        ):
            if timeout_us := state["cancel_after_closure_us"]:
                rules_version = self.get_ledger_state()["rules_version"]
                is_bound = rules_version >= FIRST_RULES_VERSION_WITH_BOUND_SCHEDULES
                # No key signs as "closure", so only the owner key replaces that entry.
                entry = account, b"closure" if is_bound else None
                self.cancel_triggers[entry] = self.log_time + timeout_us
            self.suspended_keys |= {(account, key) for key in state["suspended_keys"]}

    def apply_changes(self, height: int) -> None:
        for market_id, name, value in self.states[height]["changes"]:
            if market_id in self.markets:
                self.markets[market_id].apply_change(name, value)

    def fire_cancel_triggers(self) -> None:
        super().fire_cancel_triggers()
        is_known = self.settlement_height in self.states
        is_behind = is_known and self.is_market_waiting()
        for market in self.markets.values():
            market.rules_version = self.get_ledger_state()["rules_version"] if is_known else 0
            market.start_block(self.log_time, is_settlement_behind=is_behind)

    def is_market_waiting(self) -> bool:
        has_markers = self.get_ledger_state()["rules_version"] >= FIRST_RULES_VERSION_WITH_MARKERS
        return (has_markers and self.is_block_marked) or self.is_settlement_behind()

    def apply_block(self, block: Struct) -> None:
        self.is_block_marked = any(
            name == "Requests" and is_refusal_marker(payload) for name, payload in block["payloads"]
        )
        super().apply_block(block)
        if self.settlement_height not in self.states:  # The block precedes the workload's markets.
            return
        for market in self.markets.values():
            market.end_block(is_settlement_behind=self.is_market_waiting())
        for name, payload in block["payloads"]:
            if name == "Settlement":
                self.settlement_height = get_header(payload)["height"]
                self.apply_changes(self.settlement_height)
                self.expire_orders()
        assert self.settlement_height == get_content(block)["settlement_height"]
        self.suspended_keys = {
            (account, key)
            for account, key in self.suspended_keys
            if key not in (self.get_account(account) or {})["revoked_keys"]
        }
        for account, key in list(self.cancel_triggers):
            if (state := self.get_account(account)) and key in state["revoked_keys"]:
                del self.cancel_triggers[account, key]
        for (account, _), session in self.sessions.items():
            state = self.get_account(account)
            if state and session.trigger_at and session.signer_key in state["revoked_keys"]:
                session.trigger_at = min(session.trigger_at, self.log_time)

    def is_deadline_near(self, account: int) -> bool:
        ledger = self.get_ledger_state()
        least_deadline = ledger["clock"] + self.parameters["receipt_ttl_us"]
        return bool(ledger["deadlines"][account] < least_deadline)

    def expire_orders(self) -> None:
        for account in filter(
            self.is_deadline_near, self.states[self.settlement_height]["accounts"]
        ):
            for market in self.markets.values():
                self.counts["order of an ended lock"] += market.cancel_all_orders(account)

    def get_listing(self, market_id: int) -> Struct:
        listing: Struct = self.states[self.settlement_height]["markets"][market_id]
        return listing

    def get_order_units(self, market_id: int, *, is_sell: bool) -> tuple[int, int]:
        """Return the asset that an order pays, and the atoms of `compute_reserved`'s unit."""
        listing = self.get_listing(market_id)
        if is_sell:
            return listing["base_asset"], listing["base_atoms_per_lot"]
        return listing["quote_asset"], listing["quote_atoms_per_tick_lot"]

    def compute_funds(self, account: int, asset: int) -> Struct:
        """Return a TradingFundsView."""
        reserved = 0
        for market_id, market in self.markets.items():
            for fill in market.fills[self.debited_fill_counts[market_id] :]:
                for payer, (paid_asset, amount) in get_payments(self.get_listing(market_id), fill):
                    self.debits[payer, paid_asset] += amount
            self.debited_fill_counts[market_id] = len(market.fills)
            for is_sell in (False, True):
                order_asset, atoms = self.get_order_units(market_id, is_sell=is_sell)
                if order_asset == asset:
                    reserved += atoms * market.compute_reserved(account, is_sell=is_sell)
        state = self.get_account(account) or {}
        pending = (
            self.debits[account, asset] - state["resolved_debits"][self.book_generation, asset]
        )
        locked = state["locked"][asset]
        return {"asset": asset, "locked": locked, "reserved": reserved, "pending": pending}

    def list_funds(self, account: int) -> list[Struct]:
        rows = [self.compute_funds(account, asset) for asset in self.assets]
        return [row for row in rows if row["locked"] or row["reserved"] or row["pending"]]

    def iterate_funds_errors(self, account: int, asset: int, required: int) -> Iterator[Variant]:
        funds = self.compute_funds(account, asset)
        if self.is_deadline_near(account):
            yield create_error("LockDeadlineTooNear")
        if required > funds["locked"] - funds["reserved"] - funds["pending"]:
            yield create_error("InsufficientFunds")

    def apply_request(self, request: Struct) -> None:
        account, key = request["account"], request["public_key"]
        state = self.get_account(account)
        is_unlisted = state and key not in (state["owner_key"], *state["trading_keys"])
        if is_unlisted or (account, key) in self.suspended_keys:
            self.counts["logged request of a refused key"] += 1
        else:
            super().apply_request(request)

    def is_owner_signed(self, account: int) -> bool:
        state = self.get_account(account)
        return not state or bool(self.signer_key == state["owner_key"])

    def find_session_error(self, account: int, header: Struct, action: Variant) -> Variant | None:
        error = super().find_session_error(account, header, action)
        if error and error.value.name == "SwitchNotArmed":
            if self.is_settlement_behind():
                return None
            return self.place_feature_order(account, action, header, (error,))
        return error

    def apply_action(self, account: int, action: Variant, header: Struct | None) -> Variant:
        name, fields = action
        if not self.get_account(account):
            return super().apply_action(account, action, header)
        if name in PLACE_ACTIONS:
            return self.place_feature_order(account, action, header)
        if name in AMEND_ACTIONS:
            return self.amend_feature_order(account, action)
        if name == "CancelUnfilled":
            order = self.markets[fields["market"]].find_order(account, fields["client_order_id"])
            if order and order.filled_lots:
                return create_error("OrderHasFills", {"filled_lots": order.filled_lots})
            return super().apply_action(account, Variant("Cancel", fields), None)
        if name in ("Unlock", "MoveLocked"):
            return self.release_funds(account, action)
        if name == "SuspendKey":
            self.suspended_keys.add((account, fields["public_key"]))
            return Variant("Ok", Variant("KeySuspended"))
        return super().apply_action(account, action, header)

    def release_funds(self, account: int, action: Variant) -> Variant:
        name, fields = action
        errors = list(self.iterate_funds_errors(account, fields["asset"], fields["amount"]))
        recipients = [fields["recipient"]] if name == "MoveLocked" else []
        if not self.is_owner_signed(account):
            errors.append(create_error("OwnerKeyRequired"))
        for recipient in recipients:
            families = {(self.get_account(key) or {})["family"] for key in (account, recipient)}
            if recipient == account or len(families) > 1:
                errors.append(create_error("RecipientNotInFamily", {"recipient": recipient}))
            if self.is_deadline_near(recipient):
                errors.append(create_error("RecipientLockDeadlineTooNear"))
        if errors:
            return create_rejection(errors)
        self.debits[account, fields["asset"]] += fields["amount"]
        self.unlocks.append((account, *recipients, fields["asset"], fields["amount"]))
        effect_name = "MoveIssued" if recipients else "UnlockIssued"
        return Variant("Ok", Variant(effect_name, {"unlock": self.unlocks[-1]}))

    def get_band(self, account: int, market: MarketModel) -> int | None:
        return None if self.is_owner_signed(account) else market.limits["trading_key_band_ppm"]

    def iterate_order_errors(
        self, market_id: int, order: FeatureOrder, replaced: FeatureOrder | None
    ) -> Iterator[Variant]:
        market = self.markets[market_id]
        if market.status != "Open":
            yield create_error("MarketNotOpen", {"market": market_id})
        if order.expires_at is not None and order.expires_at <= self.log_time:
            yield create_error("TimeInPast")
        if order.state == "Resting":
            yield from self.iterate_entry_errors(market_id, order)
        elif order.trigger and market.is_already_reached(order.trigger):
            yield create_error("TriggerAlreadyReached")
        asset, atoms = self.get_order_units(market_id, is_sell=order.is_sell)
        old_amount = market.compute_reserved(order.account, is_sell=order.is_sell)
        orders, market.orders = market.orders, [row for row in market.orders if row is not replaced]
        lots = order.quantity_lots
        if order.max_value is not None:  # The most lots that the amount could trade.
            ask_ticks = None if order.is_sell else market.get_best_price(is_sell=True)
            lots = min(lots, order.max_value // min(order.price_ticks, ask_ticks or 2**64))
        amount = lots if order.is_sell else min(lots * order.price_ticks, order.max_value or 2**64)
        if partner := order.partner:
            partner_amount = partner.quantity_lots * (1 if order.is_sell else partner.price_ticks)
            amount = max(0, amount - partner_amount)
        amount += market.compute_reserved(order.account, is_sell=order.is_sell) - old_amount
        market.orders = orders
        yield from self.iterate_funds_errors(order.account, asset, amount * atoms)

    def iterate_entry_errors(self, market_id: int, order: FeatureOrder) -> Iterator[Variant]:
        market = self.markets[market_id]
        if (edge_ticks := market.limit_price(order)) != order.price_ticks:
            yield create_error("OutsidePriceBand", {"edge_ticks": edge_ticks})
        if market.auction_ends_at and order.time_in_force in ("Ioc", "Fok"):
            fields = {"market": market_id, "ends_at": market.auction_ends_at}
            yield create_error("MarketInAuction", fields)
        elif order.time_in_force == "Fok" and not market.is_fillable(order):
            yield create_error("FokNotFillable")
        elif order.time_in_force == "PostOnly" and market.list_crossing_orders(order):
            yield create_error("PostOnlyWouldCross")

    def iterate_link_errors(
        self, market: MarketModel, order: FeatureOrder, options: Struct
    ) -> Iterator[Variant]:
        for name in ("oco_with", "replaces"):
            if options.get(name) is None:
                continue
            fields = {"client_order_id": options[name]}
            if not (other := market.find_order(order.account, options[name])):
                yield create_error("OrderNotResting", fields)
            elif name == "oco_with" and (
                market.get_partner(other)
                or other.state == "Triggered"
                or not (order.trigger or other.state == "Untriggered")
            ):
                yield create_error("InvalidOcoOrder", fields)

    def place_feature_order(
        self,
        account: int,
        action: Variant,
        header: Struct | None,
        session_errors: tuple[Variant, ...] = (),
    ) -> Variant:
        fields, options = action.value.get("order", action.value), action.value.get("options", {})
        market_id, market = fields["market"], self.markets[fields["market"]]
        order = FeatureOrder(
            account,
            fields["client_order_id"],
            fields["side"].name == "Sell",
            fields["time_in_force"].name,
            fields["self_trade_mode"].name,
            fields["price_ticks"],
            fields["quantity_lots"],
            header,
            family=(self.get_account(account) or {})["family"],
            log_height=self.height,
            band_ppm=self.get_band(account, market),
            expires_at=(fields["time_in_force"].value or {}).get("expires_at"),
            state="Untriggered" if options.get("trigger") else "Resting",
            trigger=options.get("trigger"),
            partner=market.find_order(account, options.get("oco_with") or 0),
        )
        tick_lot_atoms = self.get_listing(market_id)["quote_atoms_per_tick_lot"]
        if options.get("max_quote_atoms"):
            order.max_value = options["max_quote_atoms"] // tick_lot_atoms
        replaced = market.find_order(account, options.get("replaces") or 0)
        errors = [*session_errors, *self.iterate_link_errors(market, order, options)]
        if errors := errors + list(self.iterate_order_errors(market_id, order, replaced)):
            return create_rejection(errors)
        if order.partner:
            order.partner.partner = order
        old_count = len(market.fills)
        result = self.enter_order(market, order, replaced)
        if not options:
            return result
        value = sum(fill.price_ticks * fill.quantity_lots for fill in market.fills[old_count:])
        effect = {"order": result.value.value, "filled_quote": value * tick_lot_atoms}
        effect["replaced_filled_lots"] = replaced.filled_lots if replaced else 0
        return Variant("Ok", Variant("OrderWithOptions", effect))

    def enter_order(
        self, market: MarketModel, order: FeatureOrder, replaced: FeatureOrder | None
    ) -> Variant:
        old_count = len(market.fills)
        self.orders[order.account, order.client_order_id] = order
        if replaced:
            market.orders.remove(replaced)
        if order.state == "Resting":
            market.enter_order(order)
        else:
            market.orders.append(order)
        return market.create_order_effect(order, old_count)

    def amend_feature_order(self, account: int, action: Variant) -> Variant:
        name, fields = action
        market_id, market = fields["market"], self.markets[fields["market"]]
        order_id = {"client_order_id": fields["client_order_id"]}
        errors = [create_error("MarketNotOpen", {"market": market_id})] * (market.status != "Open")
        errors += [create_error("LockDeadlineTooNear")] * self.is_deadline_near(account)
        if not (order := market.find_order(account, fields["client_order_id"])):
            return create_rejection([*errors, create_error("OrderNotResting", order_id)])
        if not order.is_in_book() or market.get_partner(order):
            return create_rejection([*errors, create_error("OrderNotAmendable", order_id)])
        is_total = name == "AmendTotal"
        lots = (
            fields["total_quantity_lots"] - order.filled_lots
            if is_total
            else fields["quantity_lots"]
        )
        if lots <= 0 or (fields["price_ticks"] == order.price_ticks and lots < order.quantity_lots):
            order.quantity_lots = max(0, lots)
            market.orders = [row for row in market.orders if row.quantity_lots]
            return market.create_order_effect(order, len(market.fills))
        amended = replace(
            order,
            price_ticks=fields["price_ticks"],
            quantity_lots=lots,
            band_ppm=self.get_band(account, market),
            trigger=None,
            partner=None,
        )
        if errors := list(self.iterate_order_errors(market_id, amended, order)):
            return create_rejection(errors)
        return self.enter_order(market, amended, order)
