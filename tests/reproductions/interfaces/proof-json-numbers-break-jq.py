#!/usr/bin/env python3
"""A gateway's proof holds 64-bit integers as JSON numbers, so the documented jq step makes a valid withdrawal proof fail.

Another account adds a trading key with max_quantity_lots 2^64 - 1 in the withdrawal's block. The script rounds
numbers to doubles, as jq 1.6 and JavaScript do; --jq runs jq itself. --control: max_quantity_lots is 1,000.
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from bexley import Client, KeyLimit, SigningKey, TradingKey, Withdraw
from support import IS_CONTROL, run_scenario


def check_cluster(cluster):
    owner, other = cluster.create_trader(0), cluster.create_trader(1)
    client = Client(cluster.gateway_urls[0], cluster.genesis)
    cluster.run_command("account deposit --account 0 --asset 0 --amount 5000")
    key = TradingKey(SigningKey.generate().public_key, limits=[KeyLimit(0, 1000 if IS_CONTROL else 2**64 - 1)])
    with ThreadPoolExecutor() as pool:
        for sequence in range(1, 50):
            transactions = [owner.sign_operation(Withdraw(0, 1, "IBAN DE02")), other.sign_operation(key)]
            if len({result.height for result in pool.map(client.submit_transaction, transactions)}) == 1:
                break
        else:
            raise RuntimeError("no block holds both transactions")
    proof, path = cluster.read_gateway(f"/withdrawals/{sequence}/proof"), cluster.root_directory / "withdrawal.json"
    path.write_text(json.dumps({"withdrawal": proof["json"]}))
    cluster.run_command(f"proof verify {path}")
    if "--jq" in sys.argv:
        path.write_text(subprocess.check_output(["jq", "{withdrawal: .json}"], input=json.dumps(proof), text=True))
    else:
        path.write_text(json.dumps(json.loads(path.read_text(), parse_int=lambda text: int(float(text)))))
    try:
        cluster.run_command(f"proof verify {path}")
    except RuntimeError as error:
        return True, str(error).strip()
    return False, "the proof verifies"


run_scenario(check_cluster)
