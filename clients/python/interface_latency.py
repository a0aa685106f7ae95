"""Times acks through the Python client and the adapter. `scripts/interface-benchmark` runs it."""

import hmac
import http.client
import json
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bexley import (
    CancelAll,
    Client,
    GenesisHeader,
    Gtc,
    Ioc,
    Place,
    SelfTradeMode,
    Side,
    SigningKey,
    Trader,
)
from bexley.actions import SignedRequest
from bexley.views import RequestAck

ACCOUNT = 0
MAX_ORDER_COUNT = 256
# Longer than an order log block, so that a request does not arrive at a fixed phase of one.
MAX_PAUSE_S = 0.01
QUOTE_COUNT = 120
PYTHON_QUOTE_MARKET = 1
ADAPTER_QUOTE_SYMBOL = "COIN2USD"
ADAPTER_BID = "side=BUY&type=LIMIT&price=0.001&quantity=0.001&newOrderRespType=ACK"
ADAPTER_ORDER = f"symbol=COIN0USD&{ADAPTER_BID}&timeInForce=IOC"
ADAPTER_QUOTE = f"symbol={ADAPTER_QUOTE_SYMBOL}&{ADAPTER_BID}&timeInForce=GTC"


class AdapterClient:
    """Binance's API has no batch, so it sends each order on a connection of its own."""

    def __init__(self, address: str, credentials_file: Path) -> None:
        self._credentials = json.loads(credentials_file.read_text())
        self._connections = [http.client.HTTPConnection(address) for _ in range(MAX_ORDER_COUNT)]
        self._quote_ids: list[int] = []

    def place_orders(self, order_count: int) -> None:
        self._call_concurrently([("POST", "order", ADAPTER_ORDER)] * order_count)

    def replace_quotes(self, order_count: int) -> None:
        prefix = f"{ADAPTER_QUOTE}&cancelReplaceMode=STOP_ON_FAILURE&cancelOrderId="
        calls = [
            ("POST", "order/cancelReplace", f"{prefix}{id_}")
            for id_ in self._quote_ids[:order_count]
        ]
        answers = self._call_concurrently(calls)
        self._quote_ids = [answer["newOrderResponse"]["orderId"] for answer in answers]

    def cancel_and_place_quotes(self, order_count: int) -> None:
        if self._quote_ids:
            self._call_concurrently([("DELETE", "openOrders", f"symbol={ADAPTER_QUOTE_SYMBOL}")])
        answers = self._call_concurrently([("POST", "order", ADAPTER_QUOTE)] * order_count)
        self._quote_ids = [answer["orderId"] for answer in answers]

    def _call_concurrently(self, calls: list[tuple[str, str, str]]) -> list[Any]:
        headers = {"X-MBX-APIKEY": self._credentials["apiKey"]}
        for connection, (method, path, parameters) in zip(self._connections, calls, strict=False):
            query = f"{parameters}&timestamp={time.time_ns() // 10**6}"
            signature = hmac.new(self._credentials["secret"].encode(), query.encode(), "sha256")
            url = f"/api/v3/{path}?{query}&signature={signature.hexdigest()}"
            connection.request(method, url, headers=headers)
        answers = [json.load(it.getresponse()) for it in self._connections[: len(calls)]]
        if errors := [answer for answer in answers if "code" in answer]:
            raise RuntimeError(f"the adapter answered {errors[0]}")
        return answers


def requote_orders(trader: Trader, order_count: int) -> None:
    mode, market = SelfTradeMode.CANCEL_MAKER, PYTHON_QUOTE_MARKET
    orders = (
        Place(random.getrandbits(63), market, Side.BUY, Gtc(), mode, 1, 1)
        for _ in range(order_count)
    )
    results = trader.submit_actions([CancelAll(market), *orders])
    if any(result.type == "error" for result in results):
        raise RuntimeError(f"an order failed: {results}")


def place_orders(
    trader: Trader, submit: Callable[[SignedRequest], RequestAck], order_count: int
) -> None:
    """The orders cross nothing, and so leave the book unchanged."""
    mode = SelfTradeMode.CANCEL_MAKER
    orders = (
        Place(random.getrandbits(63), 0, Side.BUY, Ioc(), mode, 1, 1) for _ in range(order_count)
    )
    ack = submit(trader.sign_actions(list(orders)))
    if [result.type for result in ack.results] != ["order"] * order_count:
        raise RuntimeError(f"an order failed: {ack}")


def print_latencies(
    interfaces: dict[str, Callable[[int], None]], order_counts: list[int], round_count: int
) -> None:
    for order_count in order_counts:
        times_ms: dict[str, list[float]] = {name: [] for name in interfaces}
        for _ in range(round_count):
            for name, place in interfaces.items():
                time.sleep(random.uniform(0, MAX_PAUSE_S))
                started_at = time.perf_counter()
                place(order_count)
                times_ms[name].append((time.perf_counter() - started_at) * 1e3)
        for name, values in times_ms.items():
            p50, p99 = (sorted(values)[round_count * percent // 100] for percent in (50, 99))
            print(f"{name:<38} {order_count:>3} orders: p50 {p50:6.2f} ms, p99 {p99:6.2f} ms")


def main() -> None:
    gateway_url, genesis_file, seed, adapter_address, credentials_file, round_count = sys.argv[1:]
    client = Client(gateway_url, GenesisHeader.read_file(genesis_file))
    trader = Trader(client, ACCOUNT, SigningKey.derive_test_key(int(seed), ACCOUNT))
    adapter = AdapterClient(adapter_address, Path(credentials_file))
    with client.open_order_stream() as stream:

        def submit_by_stream(signed: SignedRequest) -> RequestAck:
            return stream.submit_request(signed).result()

        interfaces: dict[str, Callable[[int], None]] = {
            "Python, REST": lambda count: place_orders(trader, client.submit_request, count),
            "Python, WebSocket": lambda count: place_orders(trader, submit_by_stream, count),
            "Adapter": adapter.place_orders,
        }
        print_latencies(interfaces, [1, MAX_ORDER_COUNT], int(round_count))
    interfaces = {
        "Requote: Python": lambda count: requote_orders(trader, count),
        "Requote: adapter, cancel all and place": adapter.cancel_and_place_quotes,
        "Requote: adapter, cancelReplace": adapter.replace_quotes,
    }
    print_latencies(interfaces, [QUOTE_COUNT], int(round_count))


if __name__ == "__main__":
    main()
