"""The clients' traffic.

The workload lists its own assets and markets, and opens its own accounts, so the history explains
every atom of those assets whatever else runs on the cluster. Traders lock far more than they can
spend. Short-lock accounts only send ioc buys, across the deadline of their lock. One
more account is funded for the adapter.
"""

import asyncio
import secrets
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from itertools import count

from nacl.signing import SigningKey

from .client import Account, ExchangeClient
from .codec import Struct, Variant, encode_value
from .protocol import SECOND_US

FIRST_RULES_VERSION_WITH_AUCTIONS = 4
MARKET_COUNT = 2
TRADER_COUNT = 8
SHORT_LOCK_ACCOUNT_COUNT = 2
TASKS_PER_TRADER = 3
BASE_ATOMS_PER_LOT = 1000
QUOTE_ATOMS_PER_TICK_LOT = 7
LOCKED_ATOMS = 10**14
LONG_LOCK_US = 10**14
TIMES_IN_FORCE = ("Gtc", "Gtc", "Gtc", "Ioc", "Fok", "PostOnly")
SELF_TRADE_MODES = ("CancelMaker", "CancelMaker", "CancelTaker", "CancelBoth")


class Workload:
    """Runs closed-loop clients at about request_rate requests per second."""

    def __init__(
        self, client: ExchangeClient, request_rate: float, feature_market_count: int
    ) -> None:
        self.feature_market_count = feature_market_count
        self.client, self.recorder, self.random = client, client.recorder, client.random
        self.request_delay_s = TRADER_COUNT * TASKS_PER_TRADER / request_rate
        self.issuer = SigningKey.generate()
        self.assets: list[int] = []
        self.markets: list[int] = []
        self.feature_assets: list[int] = []  # `FeatureWorkload` lists these and the markets.
        self.feature_markets: list[int] = []
        self.accounts: list[Account] = []
        self.adapter_account: Account
        self.deposit_sequences = defaultdict[int, Iterator[int]](count)
        self.recent_orders: dict[Account, deque[Struct]] = {}
        self.sent_requests: deque[Struct] = deque(maxlen=int(40 * request_rate))
        self.write_tasks: dict[str, asyncio.Task[None]] = {}
        self.is_stopping = False
        self.first_heights: dict[str, int] = {}

    async def set_up(self) -> None:
        ledger = await self.client.read_ledger()
        self.assets = [len(ledger["assets"]) + index for index in range(MARKET_COUNT + 1)]
        self.markets = [len(ledger["markets"]) + index for index in range(MARKET_COUNT)]
        if market_count := self.feature_market_count:
            self.feature_assets += range(self.assets[-1] + 1, self.assets[-1] + market_count + 2)
            self.feature_markets += range(self.markets[-1] + 1, self.markets[-1] + market_count + 1)
        log_height = self.recorder.get_height("order_log")
        self.first_heights = {"Blocks": ledger["height"] + 1, "OrderLog": log_height + 1}
        self.recorder.writer.record_event(
            "setup",
            genesis=encode_value("GenesisHeader", self.client.cluster.genesis),
            ledger=encode_value("LedgerView", ledger),
            assets=self.assets + self.feature_assets,
            markets=self.markets + self.feature_markets,
            feature_markets=self.feature_markets,
        )
        self.follow_streams()
        await self.list_markets(ledger["next_governance_nonce"], ledger["rules_version"])
        account_count = TRADER_COUNT + SHORT_LOCK_ACCOUNT_COUNT + 1
        self.accounts = await asyncio.gather(*(self.open_account() for _ in range(account_count)))
        self.adapter_account = self.accounts[-1]
        traders = [*self.accounts[:TRADER_COUNT], self.adapter_account]
        await asyncio.gather(*map(self.lock_trader_funds, traders))
        await self.wait_for_matchers()

    def follow_streams(self) -> None:
        cluster, blocks = self.client.cluster, {"from_height": self.first_heights["Blocks"]}
        for nodes, name, fields in (
            (cluster.validators, "Blocks", blocks),
            (cluster.validators, "Blocks", blocks),
            (cluster.matchers, "Blocks", blocks),
            (cluster.nodes, "MarketBlocks", blocks | {"market": self.markets[0]}),
            (cluster.matchers, "CertifiedReceipts", {"market": self.markets[0]}),
        ):
            self.recorder.start_task(self.recorder.follow_stream(nodes, name, fields))
        self.recorder.start_task(self.recorder.follow_order_log(self.first_heights["OrderLog"]))

    def create_asset(self) -> Struct:
        issuer_key = bytes(self.issuer.verify_key)
        return {"symbol": secrets.token_hex(6).upper(), "decimals": 0, "issuer_key": issuer_key}

    def create_market(self, base_asset: int, quote_asset: int) -> Struct:
        return {
            "base_asset": base_asset,
            "quote_asset": quote_asset,
            "base_atoms_per_lot": BASE_ATOMS_PER_LOT,
            "quote_atoms_per_tick_lot": QUOTE_ATOMS_PER_TICK_LOT,
            "max_price_ticks": 10_000,
            "max_quantity_lots": 1000,
            "fee_rates": {"maker_ppm": 200, "taker_ppm": 500},
            "status": Variant("Open"),
        }

    async def list_markets(self, first_nonce: int, rules_version: int) -> None:
        nonces = count(first_nonce)
        for _ in self.assets:
            await self.client.submit_proposal(next(nonces), "ListAsset", self.create_asset())
        for base_asset in self.assets[1:]:
            market = self.create_market(base_asset, self.assets[0])
            await self.client.submit_proposal(next(nonces), "ListMarket", market)
        # `BookModel` has no auctions.
        for market_id in self.markets if rules_version >= FIRST_RULES_VERSION_WITH_AUCTIONS else []:
            fields = {"market": market_id, "rules": {"duration_us": 0, "breaker": None}}
            await self.client.submit_proposal(next(nonces), "SetAuctionRules", fields)

    async def deposit_funds(self, key: SigningKey, asset: int, amount: int) -> None:
        deposit: Struct = {"asset": asset, "owner_key": bytes(key.verify_key), "amount": amount}
        deposit["deposit_sequence"] = next(self.deposit_sequences[asset])
        await self.client.submit_deposit(self.issuer, deposit)

    async def open_account(self) -> Account:
        key = SigningKey.generate()
        self.recorder.log_filter.public_keys.append(bytes(key.verify_key))
        for asset in self.assets:
            await self.deposit_funds(key, asset, 10 * LOCKED_ATOMS)
        selector = Variant("OwnerKey", bytes(key.verify_key))
        while not (view := await self.client.read_account(selector)):
            await asyncio.sleep(0.1)
        return Account(view["account"], key)

    async def add_trader(self) -> Account:
        """Open another account, and lock its funds."""
        account = await self.open_account()
        self.accounts.append(account)
        await self.lock_trader_funds(account)
        return account

    async def lock_funds(self, account: Account, asset: int, amount: int, deadline: int) -> None:
        fields = {"asset": asset, "amount": amount, "lock_deadline": deadline}
        await self.client.submit_operations(account, Variant("Lock", fields))

    async def lock_trader_funds(self, account: Account) -> None:
        for asset in self.assets:
            await self.lock_funds(account, asset, LOCKED_ATOMS, LONG_LOCK_US)
        selector = Variant("Id", account.account_id)
        while (await self.client.read_account(selector))["next_nonce"] < account.next_nonce:
            await asyncio.sleep(0.1)

    async def wait_for_matchers(self) -> None:
        """Wait until the order log has advanced over every current settlement block."""
        height = max(self.client.height, self.recorder.get_height("settlement"))
        while not any(
            status["log_position"] and status["log_position"]["settlement_height"] > height
            for status in self.recorder.statuses.values()
        ):
            await asyncio.sleep(0.1)

    def start_clients(self) -> None:
        for account in self.accounts[:TRADER_COUNT]:
            self.recent_orders[account] = deque(maxlen=20)
            for _ in range(TASKS_PER_TRADER):
                self.start_loop(partial(self.send_actions, account), self.request_delay_s)
            self.start_loop(partial(self.move_funds, account), 0.5)
        for account in self.accounts[TRADER_COUNT:-1]:
            self.start_loop(partial(self.trade_across_deadline, account), 0.1)
        self.start_loop(self.repeat_old_request, 0.05)
        for _ in range(4):
            self.start_loop(self.read_random_view, 0.04)

    def start_loop(self, run_step: Callable[[], Awaitable[None]], mean_delay_s: float) -> None:
        async def repeat_step() -> None:
            while not self.is_stopping:
                await run_step()
                await asyncio.sleep(self.random.uniform(0, 2 * mean_delay_s))

        name = f"client {len(self.write_tasks)}"
        self.write_tasks[name] = self.recorder.start_task(repeat_step())

    def create_order(self, account: Account) -> Struct:
        return {
            "client_order_id": next(account.client_order_ids),
            "market": self.random.choices(self.markets, weights=(4, 1))[0],
            "side": Variant(self.random.choice(("Buy", "Sell"))),
            "time_in_force": Variant(self.random.choice(TIMES_IN_FORCE)),
            "self_trade_mode": Variant(self.random.choice(SELF_TRADE_MODES)),
            "price_ticks": self.random.randint(995, 1005),
            "quantity_lots": self.random.randint(1, 20),
        }

    def create_action(self, account: Account) -> Variant:
        orders, draw = self.recent_orders[account], self.random.random()
        if draw < 0.7 or not orders:
            orders.append(self.create_order(account))
            return Variant("Place", orders[-1])
        order = self.random.choice(orders)
        if draw < 0.82:
            price_ticks = order["price_ticks"] + self.random.choice((-2, 0, 0, 2))
            changes = {"price_ticks": price_ticks, "quantity_lots": self.random.randint(1, 20)}
            return Variant("Amend", order | changes)
        if draw < 0.96:
            return Variant("Cancel", order)
        if draw < 0.98:
            return Variant("CancelAll", {"market": self.random.choice([None, *self.markets])})
        amount = self.random.randint(1, 10**6)
        return Variant("Unlock", {"asset": self.random.choice(self.assets), "amount": amount})

    async def send_actions(self, account: Account) -> None:
        actions = [self.create_action(account) for _ in range(self.random.choice((1, 1, 2, 4)))]
        self.sent_requests.append(await self.client.submit_request(account, actions))

    async def repeat_old_request(self) -> None:
        if self.sent_requests:
            await self.client.send_request_copies(self.random.choice(self.sent_requests), 2)

    def create_owner_operation(self) -> Variant:
        name = self.random.choice(("Withdraw", "Transfer", "Lock"))
        fields = {
            "asset": self.random.choice(self.assets),
            "amount": 10**18 if self.random.random() < 0.1 else self.random.randint(1, 10**6),
            "destination": "test",
            "recipient": self.random.choice(self.accounts).account_id,
            "lock_deadline": 0,
        }
        return Variant(name, fields)

    async def move_funds(self, account: Account) -> None:
        if self.random.random() < 0.2:
            amount = self.random.randint(1, 10**6)
            await self.deposit_funds(account.key, self.random.choice(self.assets), amount)
            return
        operations = [self.create_owner_operation() for _ in range(self.random.randint(1, 2))]
        await self.client.submit_operations(account, *operations)

    async def trade_across_deadline(self, account: Account) -> None:
        """Buy under a short lock. After each refund, withdraw and lock again."""
        view = await self.client.read_account(Variant("Id", account.account_id))
        if view["next_nonce"] == account.next_nonce and not any(
            balance["locked"] for balance in view["balances"]
        ):
            withdrawal = {"asset": self.assets[0], "amount": 1000, "destination": "test"}
            await self.client.submit_operations(account, Variant("Withdraw", withdrawal))
            ttl_us = self.client.cluster.genesis["parameters"]["receipt_ttl_us"]
            deadline = (await self.client.read_ledger())["ledger_clock"] + ttl_us + 4 * SECOND_US
            await self.lock_funds(account, self.assets[0], LOCKED_ATOMS, deadline)
        changes = {"side": Variant("Buy"), "time_in_force": Variant("Ioc")}
        order = self.create_order(account) | changes
        await self.client.submit_request(account, [Variant("Place", order)])

    async def read_random_view(self) -> None:
        """Read from any node, with or without the highest height that the client has seen."""
        client, is_monotonic = self.client, self.random.random() < 0.5
        account = self.random.choice(self.accounts[:TRADER_COUNT])
        orders = self.recent_orders[account]
        fields = {
            "min_height": client.height * is_monotonic,
            "min_log_height": client.log_height * is_monotonic,
            "selector": Variant("Id", self.random.choice(self.accounts).account_id),
            "account": account.account_id,
            "client_order_id": self.random.choice(orders)["client_order_id"] if orders else 1,
            "market": self.random.choice(self.markets),
            "max_level_count": 5000,
        }
        name = self.random.choice(("GetAccount",) * 4 + ("GetLedger", "GetOrder", "GetOrderBook"))
        cluster = client.cluster
        nodes = cluster.matchers + cluster.gateways if "Order" in name else cluster.nodes
        await self.recorder.send_query(self.recorder.choose_node(nodes), name, fields)
