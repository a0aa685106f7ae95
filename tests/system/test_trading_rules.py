"""A cluster's acks, fills, reference prices and auctions equal those of `rules_model`.

The model replays the order log, so no result depends on the test's timing.
"""

import asyncio
import itertools
import random
import time
from collections import Counter
from types import SimpleNamespace

import pytest
from faultcheck.codec import Variant, decode_value, encode_value
from faultcheck.connection import open_connection
from faultcheck.protocol import decode_receipt, split_receipts
from harness import derive_owner_key

from bexley import SigningKey, TradingKey
from bexley.signing import SigningDomain
from rules_model import SECOND_US, Market, Order, RejectionError

MARKET_COUNT, ACCOUNT_COUNT, REFERENCE_TICKS, LEASE_US = 4, 12, 1000, 10 * SECOND_US
MIN_ACTION_COUNT = 2000
EXPECTED_EVENTS = {
    "auction_traded",
    "fill_tripped",
    "find_completed_stop",
    "find_quoted_stop",
    "find_triggered_stop",
    "gap_pulled",
    "partner_cancelled",
}
SIGNS = {"Buy": 1, "Sell": -1, "Above": 1, "Below": -1}


class Replay:
    """Executes log blocks in the model, and keeps the expected results."""

    def __init__(self):
        self.markets = [Market(REFERENCE_TICKS) for _ in range(MARKET_COUNT)]
        self.settled_fills = [[] for _ in self.markets]
        self.owner_keys = {derive_owner_key(it).public_key for it in range(ACCOUNT_COUNT)}
        self.results, self.states, self.lease_end = {}, {}, 0

    def execute_action(self, request, name, fields, is_behind):
        options, terms = fields.get("options", {}), fields.get("order", fields)
        market, key = self.markets[terms["market"]], (request["account"], terms["client_order_id"])
        is_owner_key, earlier_lots = request["public_key"] in self.owner_keys, 0
        if name == "Cancel":
            return market.close_order(market.get_order(*key))
        if is_behind:
            raise RejectionError("SettlementBacklog")
        amounts = terms["price_ticks"], terms["quantity_lots"]
        if name == "Amend":
            earlier_lots = market.get_order(*key).filled_lots
            order = market.amend_order(market.get_order(*key), *amounts, is_owner_key)
        else:
            (time_in_force, expiry), mode = terms["time_in_force"], terms["self_trade_mode"].name
            side = SIGNS[terms["side"].name]
            order = Order(*key, side, *amounts, time_in_force, mode, is_owner_key)
            order.expires_at = expiry and expiry["expires_at"]
            if trigger := options["trigger"]:
                order.direction = SIGNS[trigger["direction"].name]
                order.trigger_ticks = trigger["price_ticks"]
            market.place_order(order, options["oco_with"], options["replaces"])
        return order.filled_lots - earlier_lots, 0 if order.status == "Closed" else order.lots

    def execute_request(self, request, is_behind):
        results = self.results[request["request_id"]] = []
        for action in request["actions"]:
            try:
                results.append(self.execute_action(request, *action, is_behind))
            except RejectionError:
                results.append("rejected")

    def apply_settlement(self, block):
        for batch in block["payloads"]:
            self.lease_end = batch["header"]["log_time"] + LEASE_US
            for data in split_receipts(batch["body"]):
                receipt = decode_receipt(data, includes_fills=True)
                self.settled_fills[receipt["market"]] += receipt["fills"]
        for executed in block["block"]["transactions"]:
            if executed["transaction"].name == "Governance":
                name, fields = executed["transaction"].value["proposal"]["operation"]
                if name == "SetMarketLimits":
                    self.markets[fields["market"]].set_limits(fields["limits"])
                else:
                    for market in self.markets:
                        market.set_auction_rules(fields["rules"])

    def execute_block(self, block):
        header, payloads = block["block"]["header"], block["payloads"]
        batches = [decode_value("RequestBatch", it) for name, it in payloads if name == "Requests"]
        is_marked = {"nonce": 0, "requests": []} in batches
        is_behind = header["timestamp"] > self.lease_end
        for market in self.markets:
            market.start_block(header["timestamp"], is_marked or is_behind)
        for request in (it["request"] for batch in batches for it in batch["requests"]):
            if request["request_id"] not in self.results:
                self.execute_request(request, is_behind)
        for market in self.markets if not (is_marked or is_behind) else []:
            market.fire_stops()
        for name, settlement in payloads:
            if name == "Settlement":
                self.apply_settlement(settlement)
        self.states[header["height"]] = [(it.reference_ticks, it.ends_at) for it in self.markets]

    def has_coverage(self):
        event_counts = sum((market.event_counts for market in self.markets), Counter())
        action_count = sum(map(len, self.results.values()))
        return action_count >= MIN_ACTION_COUNT and set(event_counts) >= EXPECTED_EVENTS


class Workload:
    """One market's random actions, around a price that jumps."""

    def __init__(self, market_id, market, ids):
        self.market_id, self.market, self.ids = market_id, market, ids
        self.random, self.offset_percent, self.spread_percent = random.Random(market_id), 0, 0

    def create_price(self, percent):
        price_ticks = self.market.reference_ticks * (1 + percent / 100)
        return round(price_ticks / 4) * 4 + self.random.choice([0, 0, 0, 1])

    def create_actions(self, account, action_count):
        """Stops come first: the manual omits whether a fill waits for a stop that it cancels."""
        actions = [self.create_action(account) for _ in range(action_count)]
        return sorted(actions, key=lambda it: not it.value.get("options", {}).get("trigger"))

    def create_action(self, account):
        choose, uniform = self.random.choice, self.random.uniform
        if uniform(0, 1) < 0.02:
            sign = 1 if self.market.reference_ticks < REFERENCE_TICKS else -1
            self.offset_percent = sign * choose([0, 3, -3, 6, 12])
            self.spread_percent = choose([0, 0, 7])
        sign = SIGNS[side := choose(["Buy", "Sell"])]
        orders = self.market.orders.values()
        ids = [it.client_order_id for it in orders if (it.account, it.side) == (account, sign)]
        percent = self.offset_percent - sign * (self.spread_percent + uniform(-1, 3))
        terms = {"market": self.market_id, "quantity_lots": self.random.randint(1, 9)}
        terms["price_ticks"] = self.create_price(percent)
        if uniform(0, 10) < len(ids):
            name = choose(["Cancel", "Cancel", "Amend"])
            return Variant(name, terms | {"client_order_id": choose(ids)})
        options = dict.fromkeys(["trigger", "oco_with", "replaces", "max_quote_atoms"])
        time_in_force = choose(["Gtc", "GoodTillTime", "GoodTillTime", "Ioc", "Fok", "PostOnly"])
        is_immediate = time_in_force in ("Ioc", "Fok")
        if time_in_force not in ("Fok", "PostOnly") and uniform(0, 1) < 0.4:
            direction = choose(["Above", "Below"])
            trigger_ticks = self.create_price(SIGNS[direction] * uniform(-1, 4))
            options["trigger"] = {"direction": Variant(direction), "price_ticks": trigger_ticks}
        if is_immediate or options["trigger"]:
            terms["price_ticks"] = self.create_price(sign * choose([-1, 1, 3, 6, 15]))
        if ids and not is_immediate and uniform(0, 1) < 0.3:
            options[choose(["oco_with", "oco_with", "replaces"])] = choose(ids)
        expiry = {"expires_at": int((time.time() + uniform(0.3, 5)) * SECOND_US)}
        terms |= {"client_order_id": next(self.ids), "side": Variant(side)}
        terms["time_in_force"] = Variant(time_in_force, expiry)
        terms["self_trade_mode"] = Variant(choose(["CancelMaker", "CancelTaker", "CancelBoth"]))
        return Variant("PlaceWithOptions", {"order": terms, "options": options})


def summarize_result(result):
    """The manual does not order the errors, so any two are equal."""
    if result.name == "Err":
        return "rejected"
    effect = result.value.value.get("order", result.value.value)
    return (effect["filled_lots"], effect["resting_lots"]) if "filled_lots" in effect else None


async def compare_with_model(cluster, trading_keys):
    chain_id, entry = cluster.client.chain_id, cluster.nodes["matcher-0"]
    node = SimpleNamespace(**entry | {"node_key": bytes.fromhex(entry["node_key"])})
    replay, ids, acks, samples = Replay(), itertools.count(1), [], []

    async def read_response(connection):
        return decode_value("Response", (await connection.read_response())[1])

    async def send_query(connection, name, fields):
        """Repeats it until the answer is no error."""
        while True:
            connection.send_call(1, Variant("Query", Variant(name, fields)))
            kind, value = await read_response(connection)
            if kind != "Error" and (kind != "Request" or value.name == "Ok"):
                return value
            await asyncio.sleep(0.05)

    async def trade(market_id):
        workload = Workload(market_id, replay.markets[market_id], ids)
        sellers = [it for it in range(ACCOUNT_COUNT) if (market_id - it) % MARKET_COUNT < 2]
        async with open_connection(node, chain_id, 4) as connection:
            while not replay.has_coverage():
                account, action_count = workload.random.choice(sellers), 1 + market_id
                key = workload.random.choice([derive_owner_key(account), trading_keys[account]])
                request = {"book_generation": 0, "account": account, "request_id": next(ids)}
                request["public_key"] = key.public_key
                request["expires_at"] = int((time.time() + 50) * SECOND_US)
                request["actions"] = workload.create_actions(account, action_count)
                borsh = encode_value("Request", request)
                signature = key.sign_borsh(SigningDomain.REQUEST, chain_id, borsh)
                signed = {"request": request, "signature": signature}
                ack = (await send_query(connection, "SubmitRequest", signed)).value
                acks.append((request, ack["results"]))
                fields = {
                    "market": market_id,
                    "max_level_count": 1,
                    "min_log_height": ack["log_height"],
                }
                view = await send_query(connection, "GetOrderBook", fields)
                samples.append(
                    (view["position"], market_id, 0, view["book"]["reference_price_ticks"])
                )
                view = await send_query(connection, "GetAuctionStatus", fields)
                auction = view["status"]["auction"]
                samples.append((view["position"], market_id, 1, auction and auction["ends_at"]))

    async with open_connection(node, chain_id, 4) as connection:
        connection.send_call(1, Variant("Subscribe", Variant("OrderLog", {"from_height": 1})))
        traffic = asyncio.gather(*map(trade, range(MARKET_COUNT)))
        while not traffic.done() or max(it[0]["log_height"] for it in samples) not in replay.states:
            replay.execute_block((await read_response(connection)).value)
        await traffic
    for request, results in acks:
        expected = replay.results[request["request_id"]]
        assert list(map(summarize_result, results)) == expected, f"{results=}, {request=}"
    for position, market_id, index, value in samples:
        assert value == replay.states[position["log_height"]][market_id][index], position
    for market, fills in zip(replay.markets, replay.settled_fills, strict=True):
        assert fills == market.fills[: len(fills)]


@pytest.mark.slow
def test_stops_auctions_and_bands_follow_the_manual(start_cluster):
    cluster = start_cluster(
        f"--accounts {ACCOUNT_COUNT} --markets {MARKET_COUNT} --allowance-multiplier 20"
        f" --reference-price-ticks {REFERENCE_TICKS} --order-log-interval-ms 30"
    )
    trading_keys = [SigningKey.generate() for _ in range(ACCOUNT_COUNT)]
    for account, key in enumerate(trading_keys):
        cluster.create_trader(account).execute_operation(TradingKey(key.public_key))
    for market in range(MARKET_COUNT):
        cluster.pass_proposal(
            f"set-market-limits --market {market} --trading-key-band-ppm 40000"
            f" --drift-ppm-per-second {10_000 * (1 + market)}"
            + " --owner-key-band-ppm 90000"
            * (market % 2)
        )
    cluster.execute_proposal(
        "set-auction-rules --duration-ms 1200 --breaker-move-ppm 70000 --breaker-window-s 4"
    )
    asyncio.run(compare_with_model(cluster, trading_keys))
