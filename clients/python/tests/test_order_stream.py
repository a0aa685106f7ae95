"""Order entry over the WebSocket, on a real cluster."""

import dataclasses

import pytest
from harness import TIMEOUT_S

from bexley import Cancel, CancelAll, GatewayError, Gtc, Place, SelfTradeMode, Side


def test_pipelined_cancels_never_overtake_their_orders(cluster):
    trader, futures = cluster.create_trader(6), []
    with cluster.client.open_order_stream() as stream:
        for order_id in range(100):
            place = Place(order_id, 6, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 1, 1)
            for action in (place, Cancel(order_id, 6)):
                futures.append(stream.submit_request(trader.sign_actions([action])))
        types = [future.result(TIMEOUT_S).results[0].type for future in futures]
    assert types == ["order", "cancelled"] * 100
    assert cluster.client.list_orders(6) == []


def test_a_refusal_fails_only_its_own_request(cluster):
    signed = cluster.create_trader(6).sign_actions([CancelAll(6)])
    with cluster.client.open_order_stream() as stream:
        forged = stream.submit_request(dataclasses.replace(signed, signature=bytes(64)))
        assert stream.submit_request(signed).result(TIMEOUT_S).results[0].type == "cancelled"
        assert forged.exception(TIMEOUT_S).reason == "invalid_signature"


def test_a_request_without_an_answer_is_unknown_and_can_be_sent_again(cluster):
    signed = cluster.create_trader(6).sign_actions([CancelAll(6)])
    with cluster.pause_nodes("matcher"), cluster.client.open_order_stream() as stream:
        future = stream.submit_request(signed)
    assert future.exception(TIMEOUT_S).code == "outcome_unknown"
    with pytest.raises(GatewayError, match="closed"):
        stream.submit_request(signed)
    assert cluster.client.submit_request(signed).results[0].type == "cancelled"
