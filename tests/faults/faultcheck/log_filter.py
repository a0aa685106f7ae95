"""Removes other clients' requests from order log blocks, which are 10 MB/s at peak load.

A filtered `Requests` payload is the digest of the original, and then the workload's requests as a
`Vec<Request>`.
"""

from collections.abc import Iterator
from functools import cache

from .codec import Struct, Variant, decode_value, encode_value, get_codec
from .protocol import REQUEST_BATCH_DOMAIN, compute_hash

DIGEST_BYTE_COUNT = 32
PUBLIC_KEY_OFFSET = 8  # In a Request, after book_generation and account.
SUSPEND_KEY_PREFIX = bytes([10, 40, 0, 0, 0])  # That action names a key, and starts no request.


def iterate_offsets(data: bytes, pattern: bytes) -> Iterator[int]:
    offset = -1
    while (offset := data.find(pattern, offset + 1)) >= 0:
        yield offset


class LogFilter:
    """public_keys must hold a key before the first request that it signs."""

    def __init__(self) -> None:
        self.public_keys: list[bytes] = []
        self.encoded_requests: dict[bytes, bytes] = {}

    def filter_response(self, response: bytes) -> bytes:
        name, block = decode_value("Response", response)
        block["payloads"] = [
            Variant(kind, self.filter_payload(value) if kind == "Requests" else value)
            for kind, value in block["payloads"]
        ]
        return encode_value("Response", Variant(name, block))

    def filter_payload(self, payload: bytes) -> bytes:
        """Search for the keys, because decoding every request is too slow."""
        digest = compute_hash(REQUEST_BATCH_DOMAIN, payload)
        if digest not in self.encoded_requests:
            offsets = sorted(at for key in self.public_keys for at in iterate_offsets(payload, key))
            offsets = [at for at in offsets if not payload.endswith(SUSPEND_KEY_PREFIX, 0, at)]
            codec = get_codec("Request")
            requests = [codec.decode(payload, at - PUBLIC_KEY_OFFSET)[0] for at in offsets]
            self.encoded_requests[digest] = encode_value("Vec<Request>", requests)
        return digest + self.encoded_requests[digest]


def get_payload_digest(filtered_payload: bytes) -> bytes:
    return filtered_payload[:DIGEST_BYTE_COUNT]


def is_refusal_marker(filtered_payload: bytes) -> bool:
    empty_batch = encode_value("RequestBatch", {"nonce": 0, "requests": []})
    return get_payload_digest(filtered_payload) == compute_hash(REQUEST_BATCH_DOMAIN, empty_batch)


@cache
def decode_requests(filtered_payload: bytes) -> list[Struct]:
    requests: list[Struct] = decode_value("Vec<Request>", filtered_payload[DIGEST_BYTE_COUNT:])
    return requests
