"""Usage: python_worker.py GENESIS_FILE KEY_FILE ACCOUNT GATEWAY_URL...

Runs each JSON call on stdin with the `bexley` package on PYTHONPATH, and prints its JSON result. It
uses only what release 0.3.3 has.
"""

import json
import sys
from typing import Any

from bexley import Client, GenesisHeader, Side, SigningKey, Trader, Transfer, Withdraw


def run_call(trader: Trader, call: dict[str, Any]) -> dict[str, Any]:
    if call["name"] == "place":
        side = Side[call["side"].upper()]
        order = trader.place_order(
            call["market"],
            side,
            price_ticks=call["price_ticks"],
            quantity_lots=call["quantity_lots"],
            client_order_id=call["client_order_id"],
        )
        return {"filled_lots": order.filled_lots, "resting_lots": order.resting_lots}
    fields = {"asset": call["asset"], "amount": call["amount"]}
    if call["name"] == "transfer":
        outcome = trader.execute_operation(Transfer(recipient=call["recipient"], **fields))
    else:
        outcome = trader.execute_operation(Withdraw(destination=call["destination"], **fields))
    return {"height": outcome.height}


def main() -> None:
    genesis_file, key_file, account, *urls = sys.argv[1:]
    client = Client(urls, GenesisHeader.read_file(genesis_file))
    trader = Trader(client, int(account), SigningKey.read_file(key_file))
    for line in sys.stdin:
        try:
            result = run_call(trader, json.loads(line))
        except Exception as error:
            result = {
                "error": f"{type(error).__name__}: {error}",
                "code": getattr(error, "code", None),
            }
        print(json.dumps(result), flush=True)


main()
