"""The traffic of rules version 4: order options, auctions, families, keys and the guardian.

It has its own assets, markets and accounts. The accounts have so few funds that some orders fail.
"""

import asyncio
import math
import secrets
import time
from collections import deque
from contextlib import suppress
from functools import partial
from typing import Any

from nacl.signing import SigningKey

from .client import Account
from .codec import Struct, Variant
from .history import get_time_us
from .protocol import SECOND_US
from .workload import BASE_ATOMS_PER_LOT, QUOTE_ATOMS_PER_TICK_LOT, Workload

# The model of rules version 4 ends a breaker's window only with an auction.
AUCTION_RULES = {
    "duration_us": 1_500_000,
    "breaker": {"move_ppm": 20_000, "window_us": 3600 * SECOND_US},
}
NO_AUCTION_RULES = {"duration_us": 0, "breaker": None}
# Each market's auction rules, whether it gets stops, and its band for trading keys.
MARKET_PROFILES = (
    (NO_AUCTION_RULES, True, None),
    (AUCTION_RULES, False, None),
    (AUCTION_RULES, True, None),
    (NO_AUCTION_RULES, True, 10_000),
)
ACTION_WEIGHTS = {
    "Place": 70,
    "Amend": 3,
    "AmendTotal": 4,
    "Cancel": 8,
    "CancelUnfilled": 3,
    "CancelAll": 1.5,
    "MoveLocked": 5,
    "Unlock": 1,
}
FAMILY_COUNT = 4
SUBACCOUNT_NAMES = ("maker", "taker")
TASKS_PER_ACCOUNT = 2
CENTER_TICKS, AMPLITUDE_TICKS, PERIOD_S = 1000, 30, 25
FUNDED_LOTS = 150
GUARDIAN_BUDGET_US = 20 * SECOND_US
NO_OPTIONS = dict.fromkeys(("trigger", "oco_with", "replaces", "max_quote_atoms"))


class Trader(Account):
    """`trading_keys` holds the newest keys, including revoked and suspended ones."""

    def __init__(self, account_id: int, key: SigningKey) -> None:
        super().__init__(account_id, key)
        self.family = [self]
        self.recent_orders: deque[Struct] = deque(maxlen=8)
        self.trading_keys: deque[SigningKey] = deque(maxlen=2)
        self.session_id, self.sequence = secrets.randbits(62) + 1, 0


class FeatureWorkload:
    def __init__(self, workload: Workload, request_rate: float) -> None:
        self.workload, self.client, self.random = workload, workload.client, workload.random
        self.recorder, self.request_rate = workload.recorder, request_rate
        self.assets, self.markets = workload.feature_assets, workload.feature_markets
        self.profiles = dict(zip(self.markets, MARKET_PROFILES, strict=True))
        self.traders: list[Trader] = []
        self.guardian = SigningKey.generate()
        self.sent_requests: deque[Struct] = deque(maxlen=int(120 * request_rate))

    async def pass_proposal(self, name: str, value: Any) -> None:
        nonce = (await self.client.read_ledger())["next_governance_nonce"]
        await self.client.submit_proposal(nonce, name, value)
        while (await self.client.read_ledger())["next_governance_nonce"] == nonce:
            await asyncio.sleep(0.05)

    async def start_clients(self) -> None:
        await self.list_markets()
        await self.appoint_guardian()
        await asyncio.gather(*(self.open_family() for _ in range(FAMILY_COUNT)))
        workload = self.workload
        await workload.wait_for_matchers()
        for trader in self.traders:
            if trader is not (parent := trader.family[0]):
                amounts = [
                    {"asset": key, "amount": self.get_funded_atoms(key)} for key in self.assets
                ]
                moves = [
                    Variant("MoveLocked", row | {"recipient": trader.account_id}) for row in amounts
                ]
                await self.client.submit_request(parent, moves)
        delay_s = len(self.traders) * TASKS_PER_ACCOUNT / self.request_rate
        for trader in self.traders:
            for _ in range(TASKS_PER_ACCOUNT):
                workload.start_loop(partial(self.send_actions, trader), delay_s)
            workload.start_loop(partial(self.change_account, trader), 1.5)
        workload.start_loop(self.repeat_old_request, 0.1)
        workload.start_loop(self.pause_markets, 10)
        for _ in range(3):
            workload.start_loop(self.read_random_view, 0.04)

    async def list_markets(self) -> None:
        for _ in self.assets:
            await self.pass_proposal("ListAsset", self.workload.create_asset())
        for (market_id, (rules, _, band_ppm)), base_asset in zip(
            self.profiles.items(), self.assets[1:], strict=True
        ):
            market = self.workload.create_market(base_asset, self.assets[0])
            listing = {"market": market, "reference_price_ticks": CENTER_TICKS}
            await self.pass_proposal("ListMarketWithPrice", listing)
            await self.pass_proposal("SetAuctionRules", {"market": market_id, "rules": rules})
            limits = {"min_notional": 0, "drift_ppm_per_second": 3000, "owner_key_band_ppm": None}
            limits["trading_key_band_ppm"] = band_ppm
            await self.pass_proposal("SetMarketLimits", {"market": market_id, "limits": limits})

    async def appoint_guardian(self) -> None:
        fields = {"public_key": bytes(self.guardian.verify_key), "max_pause_us": GUARDIAN_BUDGET_US}
        await self.pass_proposal("SetGuardian", {"guardian": fields})

    def get_funded_atoms(self, asset: int) -> int:
        if asset == self.assets[0]:
            return 2 * FUNDED_LOTS * CENTER_TICKS * QUOTE_ATOMS_PER_TICK_LOT
        return FUNDED_LOTS * BASE_ATOMS_PER_LOT

    async def open_family(self) -> None:
        key = self.create_key()
        for asset in self.assets:
            await self.workload.deposit_funds(key, asset, 3 * self.get_funded_atoms(asset))
        selector = Variant("OwnerKey", bytes(key.verify_key))
        while not (view := await self.client.read_account(selector)):
            await asyncio.sleep(0.1)
        parent = Trader(view["account"], key)
        await self.client.submit_operations(parent, Variant("EnableAutomaticLock"))
        for name in SUBACCOUNT_NAMES:
            await self.client.submit_operations(parent, Variant("CreateSubaccount", {"name": name}))
        setting = {"timeout_us": self.random.randint(SECOND_US, 8 * SECOND_US)}
        await self.client.submit_operations(parent, Variant("SetCancelAfterClosure", setting))
        subaccounts: list[Struct] = []
        while len(subaccounts) < len(SUBACCOUNT_NAMES):
            fields = {"account": parent.account_id, "min_height": self.client.height}
            nodes = self.client.cluster.nodes
            view = await self.recorder.read_view(nodes, "GetAccountSettings", fields)
            subaccounts = view["settings"]["subaccounts"]
        parent.family += [Trader(row["account"], key) for row in subaccounts]
        for member in parent.family:
            member.family = parent.family
        self.traders += parent.family

    def create_key(self) -> SigningKey:
        key = SigningKey.generate()
        self.recorder.log_filter.public_keys.append(bytes(key.verify_key))
        return key

    def get_price(self, market: int) -> int:
        """The price oscillates, and so reaches triggers, bands and breakers."""
        phase = 2 * math.pi * time.monotonic() / PERIOD_S + market
        return round(CENTER_TICKS + AMPLITUDE_TICKS * math.sin(phase)) + self.random.randint(-5, 5)

    def create_order(self, trader: Trader, other: Struct | None = None) -> Struct:
        """Return an order of the market and side of other, if there is one."""
        order = self.workload.create_order(trader) | {"market": self.random.choice(self.markets)}
        if other:
            order |= {"market": other["market"], "side": other["side"]}
        if self.random.random() < 0.15:
            expires_at = get_time_us() + self.random.randint(1, 5 * SECOND_US)
            order["time_in_force"] = Variant("GoodTillTime", {"expires_at": expires_at})
        trader.recent_orders.append(order)
        order["price_ticks"] = self.get_price(order["market"])
        return order

    def add_trigger(self, order: Struct) -> Struct:
        """Make order a stop-loss or a take-profit, and return its trigger."""
        sign = self.random.choice((-1, 1))
        price_ticks = order["price_ticks"] + sign * self.random.randint(2, 12)
        slippage_ticks = self.random.randint(0, 15) * (1 if order["side"].name == "Buy" else -1)
        order["price_ticks"] = price_ticks + slippage_ticks
        if order["time_in_force"].name in ("Fok", "PostOnly"):
            order["time_in_force"] = Variant("Ioc")
        return {"direction": Variant("Above" if sign > 0 else "Below"), "price_ticks": price_ticks}

    def create_placement(self, trader: Trader) -> Variant:
        kind = self.random.choices(
            ("plain", "stop", "oco_with", "replaces", "quote"), (55, 10, 12, 15, 8)
        )[0]
        has_other = kind in ("oco_with", "replaces") and trader.recent_orders
        other = self.random.choice(trader.recent_orders) if has_other else None
        order = self.create_order(trader, other)
        options: Struct = {kind: other["client_order_id"]} if other else {}
        trigger_probability = {"stop": 1, "oco_with": 0.7, "replaces": 0.2}.get(kind, 0)
        if self.profiles[order["market"]][1] and self.random.random() < trigger_probability:
            options["trigger"] = self.add_trigger(order)
        if kind == "oco_with" and order["time_in_force"].name in ("Ioc", "Fok"):
            order["time_in_force"] = Variant("Gtc")
        if kind == "quote":
            order["time_in_force"] = Variant("Ioc")
            lot_atoms = order["price_ticks"] * QUOTE_ATOMS_PER_TICK_LOT
            options["max_quote_atoms"] = self.random.randint(2 * lot_atoms, 15 * lot_atoms)
        if not options:
            return Variant("Place", order)
        return Variant("PlaceWithOptions", {"order": order, "options": NO_OPTIONS | options})

    def create_action(self, trader: Trader) -> Variant:
        [name] = self.random.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))
        if name == "Place" or not trader.recent_orders:
            return self.create_placement(trader)
        order, asset = self.random.choice(trader.recent_orders), self.random.choice(self.assets)
        fields = order | {"asset": asset, "recipient": self.choose_recipient(trader)}
        fields["amount"] = self.random.randint(1, self.get_funded_atoms(asset) // 3)
        fields["quantity_lots"] = fields["total_quantity_lots"] = self.random.randint(1, 20)
        fields["price_ticks"] += self.random.choice((-2, 0, 0, 2))
        return Variant(name, fields)

    def choose_recipient(self, trader: Trader) -> int:
        candidates = self.traders if self.random.random() < 0.1 else trader.family
        return self.random.choice(candidates).account_id

    def create_session_actions(self, trader: Trader) -> list[Variant]:
        """Return a switch or a fence at times, and the header."""
        trader.sequence = max(get_time_us(), trader.sequence + 1)
        header = {"session_id": trader.session_id, "sequence": trader.sequence}
        header["floor"] = self.random.choice((0, 0, trader.sequence))
        header["requires_switch"] = self.random.random() < 0.1
        trigger = {"trigger_at": trader.sequence + self.random.randint(1, 6 * SECOND_US)}
        names = ("ScheduleSessionCancel", "ScheduleCancelAll", "FenceAccount", "")
        name = self.random.choices(names, (5, 0.5, 0.5, 94))[0]
        return [*([Variant(name, trigger)] if name else []), Variant("Session", header)]

    async def send_actions(self, trader: Trader) -> None:
        actions = [self.create_action(trader) for _ in range(self.random.choice((1, 1, 2, 4)))]
        if self.random.random() < 0.5:
            actions += self.create_session_actions(trader)
        if trader.trading_keys and self.random.random() < 0.3:
            key = self.random.choice(trader.trading_keys)
            signed = self.client.sign_request(trader, actions, key=key)
            await self.client.send_request_copies(signed, 2)  # The key may be refused for good.
        else:
            signed = await self.client.submit_request(trader, actions)
        self.sent_requests.append(signed)

    async def repeat_old_request(self) -> None:
        if self.sent_requests:
            await self.client.send_request_copies(self.random.choice(self.sent_requests), 1)

    async def change_account(self, trader: Trader) -> None:
        """Replace a key, pay, or leave the automatic lock and return to it."""
        draw, asset = self.random.random(), self.random.choice(self.assets)
        amount = self.random.randint(1, self.get_funded_atoms(asset) // 10)
        if draw < 0.25:
            await self.replace_trading_key(trader)
        elif draw < 0.4:
            await self.workload.deposit_funds(trader.key, asset, amount)
        elif draw < 0.993:
            await self.submit_payment(trader, asset, amount)
        else:
            deadline = {"lock_deadline": 0}
            await self.client.submit_operations(trader, Variant("SetLockDeadline", deadline))
            ttl_us = self.client.cluster.genesis["parameters"]["receipt_ttl_us"]
            await asyncio.sleep(self.random.choice((0.1, 1.2)) * ttl_us / SECOND_US)
            await self.client.submit_operations(trader, Variant("EnableAutomaticLock"))

    async def replace_trading_key(self, trader: Trader) -> None:
        if trader.trading_keys:
            fields = {"public_key": bytes(trader.trading_keys[-1].verify_key)}
            if self.random.random() < 0.5:
                suspension = fields | {"next_nonce": trader.next_nonce}
                await self.client.submit_request(trader, [Variant("SuspendKey", suspension)])
                await asyncio.sleep(1)
            await self.client.submit_operations(trader, Variant("RevokeTradingKey", fields))
        trader.trading_keys.append(self.create_key())
        key = {"public_key": bytes(trader.trading_keys[-1].verify_key), "expires_at": None}
        await self.client.submit_operations(trader, Variant("AddTradingKey", key))

    async def submit_payment(self, trader: Trader, asset: int, amount: int) -> None:
        """Race two differently signed copies of one idempotency key."""
        fields = {"asset": asset, "amount": amount, "destination": "test"}
        fields["recipient"] = self.random.choice(self.traders).account_id
        operation = Variant(self.random.choice(("Transfer", "Transfer", "Withdraw")), fields)
        owner_operation = {"account": trader.account_id, "operation": operation}
        command: Struct = {"idempotency_key": secrets.token_bytes(16), "sequence": None}
        command |= {"detail_digest": bytes(16), "operation": Variant("Owner", owner_operation)}
        command["retain_until"] = get_time_us() + 3600 * SECOND_US
        calls = []
        for lifetime_s in (600, 601):
            copy = command | {"expires_at": get_time_us() + lifetime_s * SECOND_US}
            signed = {"command": copy, "signer_key": bytes(trader.key.verify_key)}
            signed["signature"] = self.client.sign_value(trader.key, "KeyedCommand", copy)
            calls.append(self.client.submit_transaction(Variant("Keyed", signed)))
        await asyncio.gather(*calls)

    async def pause_markets(self) -> None:
        nodes = self.client.cluster.nodes
        query = {"markets": self.get_market_range(), "min_height": self.client.height}
        controls = await self.recorder.read_view(nodes, "GetMarketControls", query)
        command = {"nonce": controls["next_guardian_nonce"], "expires_at": None}
        command["markets"] = sorted(self.random.sample(self.markets, self.random.randint(1, 2)))
        command["duration_us"] = self.random.randint(SECOND_US, 3 * SECOND_US)
        fields = {"command": command, "guardian_key": bytes(self.guardian.verify_key)}
        fields["signature"] = self.client.sign_value(self.guardian, "PauseCommand", command)
        with suppress(TimeoutError):  # Validators may refuse a pause beyond the budget.
            async with asyncio.timeout(3):
                await self.client.submit_transaction(Variant("Pause", fields))

    async def change_market(self) -> None:
        """Pass proposals. Call it between faults, because a rotation needs the next nonce too."""
        market = self.random.choice(self.markets)
        for status in (self.random.choice(("CancelOnly", "Halted")), "Open"):
            await self.pass_proposal(
                "SetMarketStatus", {"market": market, "status": Variant(status)}
            )
        if self.random.random() < 0.2:
            self.guardian = SigningKey.generate()
            await self.appoint_guardian()

    async def cancel_orders(self) -> None:
        await asyncio.gather(*map(self.cancel_trader_orders, self.traders))

    async def cancel_trader_orders(self, trader: Trader) -> None:
        """Sign each attempt anew, because a request can expire."""
        results: list[Variant] = []
        while not any(result.name == "Ok" for result in results):
            await asyncio.sleep(0.1)
            signed = self.client.sign_request(trader, [Variant("CancelAll", {"market": None})])
            results = await self.client.send_request_copies(signed, 2)

    def get_market_range(self) -> Struct:
        return {"first": self.markets[0], "count": len(self.markets)}

    async def read_random_view(self) -> None:
        trader, cluster = self.random.choice(self.traders), self.client.cluster
        if not trader.recent_orders or not self.sent_requests:
            return
        fields = {
            "min_height": 0,
            "min_log_height": 0,
            "selector": Variant("Id", trader.account_id),
            "account": trader.account_id,
            "client_order_id": self.random.choice(trader.recent_orders)["client_order_id"],
            "market": self.random.choice(self.markets),
            "markets": self.get_market_range(),
            "max_level_count": 5000,
            "request": self.random.choice(self.sent_requests)["request"],
        }
        if self.random.random() < 0.25:
            names, nodes = ["Account", "AccountSettings", "MarketControls"], cluster.nodes
        else:
            names = ["TradingAccount", "Order", "OrderBook", "Sessions", "AuctionStatus"]
            names, nodes = [*names, "RequestStatus"], cluster.matchers + cluster.gateways
        node = self.recorder.choose_node(nodes)
        await self.recorder.send_query(node, f"Get{self.random.choice(names)}", fields)
