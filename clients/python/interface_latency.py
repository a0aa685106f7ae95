"""Times acks through the Python client and the adapter. `scripts/interface-benchmark` runs it."""

import hmac
import http.client
import json
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path

from bexley import Client, GenesisHeader, Ioc, Place, SelfTradeMode, Side, SigningKey, Trader
from bexley.actions import SignedRequest
from bexley.views import RequestAck

ACCOUNT = 0
MAX_ORDER_COUNT = 256
# Longer than an order log block, so that a request does not arrive at a fixed phase of one.
MAX_PAUSE_S = 0.01
ADAPTER_ORDER = "symbol=COIN0USD&side=BUY&type=LIMIT&timeInForce=IOC&price=0.001&quantity=0.001"


class AdapterClient:
    """Binance's API has no batch, so it sends each order on a connection of its own."""

    def __init__(self, address: str, credentials_file: Path) -> None:
        self._credentials = json.loads(credentials_file.read_text())
        self._connections = [http.client.HTTPConnection(address) for _ in range(MAX_ORDER_COUNT)]

    def place_orders(self, order_count: int) -> None:
        for connection in self._connections[:order_count]:
            self._send_order(connection)
        for connection in self._connections[:order_count]:
            if "orderId" not in (answer := json.load(connection.getresponse())):
                raise RuntimeError(f"the adapter answered {answer}")

    def _send_order(self, connection: http.client.HTTPConnection) -> None:
        query = f"{ADAPTER_ORDER}&newOrderRespType=ACK&timestamp={time.time_ns() // 10**6}"
        signature = hmac.new(self._credentials["secret"].encode(), query.encode(), "sha256")
        path = f"/api/v3/order?{query}&signature={signature.hexdigest()}"
        connection.request("POST", path, headers={"X-MBX-APIKEY": self._credentials["apiKey"]})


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


def print_latencies(interfaces: dict[str, Callable[[int], None]], round_count: int) -> None:
    for order_count in (1, MAX_ORDER_COUNT):
        times_ms: dict[str, list[float]] = {name: [] for name in interfaces}
        for _ in range(round_count):
            for name, place in interfaces.items():
                time.sleep(random.uniform(0, MAX_PAUSE_S))
                started_at = time.perf_counter()
                place(order_count)
                times_ms[name].append((time.perf_counter() - started_at) * 1e3)
        for name, values in times_ms.items():
            p50, p99 = (sorted(values)[round_count * percent // 100] for percent in (50, 99))
            print(f"{name:<17} {order_count:>3} orders: p50 {p50:6.2f} ms, p99 {p99:6.2f} ms")


def main() -> None:
    gateway_url, genesis_file, seed, adapter_address, credentials_file, round_count = sys.argv[1:]
    client = Client(gateway_url, GenesisHeader.read_file(genesis_file))
    trader = Trader(client, ACCOUNT, SigningKey.derive_test_key(int(seed), ACCOUNT))
    with client.open_order_stream() as stream:

        def submit_by_stream(signed: SignedRequest) -> RequestAck:
            return stream.submit_request(signed).result()

        interfaces: dict[str, Callable[[int], None]] = {
            "Python, REST": lambda count: place_orders(trader, client.submit_request, count),
            "Python, WebSocket": lambda count: place_orders(trader, submit_by_stream, count),
            "Adapter": AdapterClient(adapter_address, Path(credentials_file)).place_orders,
        }
        print_latencies(interfaces, int(round_count))


if __name__ == "__main__":
    main()
