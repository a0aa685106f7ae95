#!/usr/bin/env python3
"""POST order/test must refuse an order that POST order refuses for a filter of exchangeInfo.

With --control, the orders violate PRICE_FILTER and LOT_SIZE, instead of NOTIONAL and PERCENT_PRICE_BY_SIDE.
"""

from support import IS_CONTROL, SYMBOL, Adapter, run_scenario

PRICES_AND_QUANTITIES = [("20.0001", "1"), ("20", "1.0001")] if IS_CONTROL else [("20", "0.001"), ("100", "1")]


def check_cluster(cluster):
    cluster.execute_proposal("set-market-limits --market 0 --min-notional 10000000 --owner-key-band-ppm 100000")
    adapter, has_bug, results = Adapter(cluster, 0), False, []
    for price, quantity in PRICES_AND_QUANTITIES:
        order = {
            "symbol": SYMBOL,
            "side": "BUY",
            "type": "LIMIT",
            "timeInForce": "GTC",
            "price": price,
            "quantity": quantity,
        }
        test_status, _ = adapter.call_signed_endpoint("POST", "order/test", **order)
        _, body = adapter.call_signed_endpoint("POST", "order", **order)
        assert body.get("code") == -1013, f"order={order} returned body={body}"
        has_bug |= test_status == 200
        results.append(
            f"{quantity} at {price}: order/test returned {test_status}, order returned {body['msg'].split(' (')[0]}"
        )
    return has_bug, "; ".join(results)


run_scenario(check_cluster, "--reference-price-ticks 20000")
