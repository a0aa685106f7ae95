"""Acts as a dishonest quorum of a generated test cluster's matchers, through `SubmitBatch`."""

import hashlib
import hmac
import socket
import ssl
import struct

from bexley import UnixTime
from bexley.codec import encode_borsh
from bexley.hashes import HashDomain, hash_bytes, hash_value
from bexley.receipts import BatchHeader
from bexley.signing import SigningDomain, create_message
from py_arkworks_bls12381 import G1Point, Scalar

GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
BATCH_ACCEPTED_INDEX = 3


def derive_secret_key(seed):
    """`KeyGen` of draft-irtf-cfrg-bls-signature-04, with `key_info` "bexley"."""
    salt = hashlib.sha256(b"BLS-SIG-KEYGEN-SALT-").digest()
    key, info = hmac.digest(salt, seed + b"\0", "sha256"), b"bexley\0\x30"
    first_block = hmac.digest(key, info + b"\1", "sha256")
    second_block = hmac.digest(key, first_block + info + b"\2", "sha256")
    return int.from_bytes((first_block + second_block)[:48], "big") % GROUP_ORDER


def encode_varints(*values):
    encoded = bytearray()
    for value in values:
        while value > 127:
            encoded.append(value & 127 | 128)
            value >>= 7
        encoded.append(value)
    return bytes(encoded)


def encode_fill_receipt(market, sequence, first_fill_sequence, fills, fee_rates=(200, 500)):
    """Each fill is `(maker, order ID, taker, order ID, taker_side, price_ticks, quantity_lots)`."""
    fields = [market, sequence, 0, first_fill_sequence, *fee_rates, len(fills)]
    return encode_varints(*fields, *(value for fill in fills for value in fill))


def compute_merkle_root(leaves):
    level = [hash_bytes(HashDomain.MERKLE_LEAF, leaf) for leaf in leaves] or [bytes(32)]
    while len(level) > 1:
        pairs = [b"".join(level[index : index + 2]) for index in range(0, len(level), 2)]
        level = [hash_bytes(HashDomain.MERKLE_NODE, it) if len(it) == 64 else it for it in pairs]
    return hash_bytes(HashDomain.MERKLE_ROOT, struct.pack("<I", len(leaves)) + level[0])


def prefix_length(data):
    return struct.pack("<I", len(data)) + data


def find_last_batch(cluster, fill_id):
    """Returns the header of the last batch in the block of the final fill `fill_id`."""
    proof, chain_id = cluster.client.get_fill_proof(fill_id), cluster.client.chain_id
    return BatchHeader(*struct.unpack_from("<32sQIQ32sQI32s32sQ", proof, proof.rindex(chain_id)))


def submit_batch(cluster, parent, receipts, deadline=None, log_time=None):
    """Certifies `receipts` as the batch after the header `parent`. Returns the new header."""
    client, genesis = cluster.client, cluster.genesis
    header = BatchHeader(
        client.chain_id,
        0,
        0,
        parent.batch_sequence + 1,
        hash_value(HashDomain.BATCH, parent),
        int(client.get_ledger_time()) + 60_000_000 if deadline is None else deadline,
        len(receipts),
        compute_merkle_root(receipts),
        bytes(32),
        int(UnixTime.now()) if log_time is None else log_time,
    )
    digests = hash_value(HashDomain.MATCHER_SET, genesis.matchers)
    digests += hash_value(HashDomain.BATCH, header)
    key_paths = [cluster.directory / f"nodes/matcher-{it}/keys/epoch-0.key" for it in range(3)]
    key_sum = sum(derive_secret_key(bytes.fromhex(path.read_text())) for path in key_paths)
    message = create_message(SigningDomain.BATCH, client.chain_id, digests)
    signature = G1Point.hash_to_curve(message, SIGNATURE_TAG) * Scalar(key_sum % GROUP_ORDER)
    body = b"".join(struct.pack("<H", len(receipt)) + receipt for receipt in receipts)
    call = struct.pack("<QBB", 1, 0, 2) + encode_borsh(header) + prefix_length(body)
    call += prefix_length(b"\7") + bytes(signature.to_compressed_bytes())

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["bexley-client"])
    validator = genesis.validators[0]
    host, port = validator.client_address.rsplit(":", 1)
    with context.wrap_socket(socket.create_connection((host, int(port)), 10)) as connection:
        assert validator.node_key in connection.getpeercert(binary_form=True)
        hello = struct.pack("<HH32sQQB", 2, 2, client.chain_id, 0, 0, 0)
        connection.sendall(prefix_length(hello) + prefix_length(call))
        reader = connection.makefile("rb")
        _, response = (reader.read(struct.unpack("<I", reader.read(4))[0]) for _ in range(2))
    if response[8] != BATCH_ACCEPTED_INDEX:
        raise ValueError(f"SubmitBatch was refused: {response[8:]!r}")
    return header
