"""Rests many orders quickly."""

import json
import secrets
import struct
import time
import urllib.error
import urllib.request

from bexley import Side, UnixTime
from bexley.signing import SigningDomain, create_message
from support import derive_owner_key

ORDERS_PER_ACCOUNT = 10_000
ACTIONS_PER_REQUEST = 250


def submit_asks(cluster, account):
    """Rests `ORDERS_PER_ACCOUNT` asks. It packs the Borsh bytes itself, for speed."""
    key = derive_owner_key(account)
    for _ in range(ORDERS_PER_ACCOUNT // ACTIONS_PER_REQUEST):
        request = struct.pack("<II", 0, account) + key.public_key
        expires_at = int(UnixTime.now()) + 50_000_000
        request += struct.pack("<QQI", secrets.randbits(64), expires_at, ACTIONS_PER_REQUEST)
        request += b"".join(
            struct.pack("<BQHBBBQQ", 0, secrets.randbits(64), 0, Side.SELL, 0, 0, 200, 1)
            for _ in range(ACTIONS_PER_REQUEST)
        )
        message = create_message(SigningDomain.REQUEST, cluster.client.chain_id, request)
        body = json.dumps({"borsh": (request + key._private_key.sign(message)).hex()}).encode()
        call = urllib.request.Request(f"{cluster.gateway_url}/v1/requests", body, {"content-type": "application/json"})
        while True:
            try:
                results = json.load(urllib.request.urlopen(call, timeout=60))["results"]
                break
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503):
                    raise
                time.sleep(0.2)
        assert all(result["type"] == "order" for result in results), results[0]
