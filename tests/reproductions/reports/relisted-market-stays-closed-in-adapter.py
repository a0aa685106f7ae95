#!/usr/bin/env python3
"""After the tick change of docs/issuers.md, the adapter must be able to trade the pair.

Governance delists market 0 and lists the same pair as market 2, with a tick of 0.01. The adapter starts afterwards.
With --control, market 0 stays listed.
"""

from support import IS_CONTROL, Adapter, run_scenario


def check_cluster(cluster):
    if not IS_CONTROL:
        cluster.execute_proposal("delist-market --market 0")
        cluster.execute_proposal(
            "list-market --base-asset 1 --quote-asset 0 --base-atoms-per-lot 1000 --quote-atoms-per-tick-lot 10"
            " --max-price-ticks 1000000 --max-quantity-lots 1000000 --maker-ppm 200 --taker-ppm 500"
        )
    fill = cluster.settle_fill(2000, 1000, market=0 if IS_CONTROL else 2)
    adapter = Adapter(cluster, 0)
    listings = [entry for entry in adapter.read_endpoint("exchangeInfo")["symbols"] if entry["baseAsset"] == "COIN0"]
    listing = max(listings, key=lambda entry: entry["status"] == "TRADING")
    status, body = adapter.call_signed_endpoint(
        "POST",
        "order",
        symbol=listing["symbol"],
        side="SELL",
        type="LIMIT",
        timeInForce="GTC",
        price="21",
        quantity="1",
    )
    return status != 200, (
        f"native fill {fill['id']} of COIN0/USD settled; the adapter lists the pair as {listing['status']},"
        f" and its order returned {body.get('status', body)}"
    )


run_scenario(check_cluster)
