"""Subscriptions through relays, while gateways and relays fail."""

import signal

import pytest
from harness import TIMEOUT_S, create_cluster

from bexley import GatewayError, Side


@pytest.fixture(scope="module")
def relay_cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("relays"), "--gateways 3 --relays 2") as cluster:
        cluster.start()
        cluster.relay_urls = [it["url"] for it in cluster.run_json("cluster status")["relays"]]
        yield cluster


def test_trades_and_books_continue_when_gateways_and_a_relay_fail(relay_cluster):
    cluster, client = relay_cluster, relay_cluster.create_client(2, TIMEOUT_S)
    seller, buyer = (cluster.create_trader(account, client) for account in [0, 1])
    faults = [
        lambda: None,
        lambda: cluster.stop_nodes("gateway-0", sends_kill=True),
        lambda: cluster.signal_nodes(["gateway-1"], signal.SIGSTOP),
        lambda: cluster.stop_nodes("relay-0", sends_kill=True),
        lambda: (cluster.start_nodes("relay-0"), cluster.stop_nodes("relay-1")),
    ]
    seller.place_order(0, Side.SELL, price_ticks=100, quantity_lots=16)
    with (
        client.subscribe("aggregated_trades:0", relay_urls=cluster.relay_urls) as trades,
        client.subscribe("book:0:20", relay_urls=cluster.relay_urls) as books,
    ):
        resting_lots = 16
        for lots, inject_fault in enumerate(faults, start=1):
            inject_fault()
            buyer.place_order(0, Side.BUY, price_ticks=100, quantity_lots=lots)
            resting_lots -= lots
            assert trades.receive_message(TIMEOUT_S).data["buys"] == [["100", str(lots)]]
            while books.receive_message(TIMEOUT_S).data["asks"] != [["100", str(resting_lots)]]:
                pass
    states = [relay["state"] for relay in cluster.run_json("cluster status")["relays"]]
    assert states == ["running", "down"]


def test_a_relay_of_another_chain_is_refused(cluster, relay_cluster):
    with pytest.raises(GatewayError) as error:
        cluster.client.subscribe("blocks", relay_urls=relay_cluster.relay_urls[:1])
    assert error.value.code == "chain_mismatch"


def test_a_wrong_base_path_is_not_reported_as_an_absent_topic(cluster):
    with pytest.raises(GatewayError, match="no gateway or relay") as error:
        cluster.client.subscribe("blocks", relay_urls=[f"{cluster.gateway_url}/v1"])
    assert error.value.code == "chain_mismatch"
