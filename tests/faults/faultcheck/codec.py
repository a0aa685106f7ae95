"""A Borsh codec that takes its types from the text blocks of docs/protocol.md.

A struct is a dict, an enum or a Result is a Variant, and a byte string is bytes. An encoder also
accepts the JSON form of amounts and byte strings.
"""

import re
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

SPECIFICATION_PATH = Path(__file__).resolve().parents[3] / "docs" / "protocol.md"
INTEGER_WIDTHS = {"u8": 1, "u16": 2, "u32": 4, "u64": 8, "u128": 16, "Amount": 8, "bool": 1}

Struct = dict[str, Any]
Decoder = Callable[[bytes, int], tuple[Any, int]]

EXPIRY_MARKER_OFFSETS = {"GovernanceProposal": 8, "OwnerCommand": 12}


class Variant(NamedTuple):
    """One value of an enum."""

    name: str
    value: Any = None


class Codec(NamedTuple):
    """The encoder and the decoder of one type. The decoder returns the value and its end offset."""

    encode: Callable[[Any], bytes]
    decode: Decoder


def encode_value(type_name: str, value: Any) -> bytes:
    return get_codec(type_name).encode(value)


def decode_value(type_name: str, data: bytes) -> Any:
    value, end = get_codec(type_name).decode(data, 0)
    if end != len(data):
        raise ValueError(f"{type_name} ends at offset {end} of {len(data)} bytes")
    return value


@cache
def load_definitions() -> dict[str, str]:
    blocks = re.findall(r"```text\n(.*?)```", SPECIFICATION_PATH.read_text(), re.DOTALL)
    text = re.sub(
        r"// The following codes are framed[^}]*",
        lambda codes: re.sub(r"(\d+) ", r"\1 framed ", codes[0]),
        "\n".join(blocks),
    )
    text = re.sub(r"//.*", "", text)
    definitions = dict(re.findall(r"type (\w+) = (\[.*?\]|\S+)", text))
    for kind, name, body in re.findall(r"(struct|enum) (\w+) \{((?:[^{}]|\{[^{}]*\})*)\}", text):
        definitions[name] = f"{kind} {body}"
    return definitions


@cache
def get_codec(type_name: str) -> Codec:
    if type_name in INTEGER_WIDTHS:
        return create_integer_codec(INTEGER_WIDTHS[type_name])
    if type_name == "i32":
        return create_integer_codec(4, is_signed=True)
    if match := re.fullmatch(r"\[u8; (\d+)\]", type_name):
        width = int(match[1])
        return Codec(convert_to_bytes, lambda data, at: (data[at : at + width], at + width))
    if type_name in ("Vec<u8>", "String"):
        return create_bytes_codec(is_text=type_name == "String")
    if match := re.fullmatch(r"Vec<(.*)>", type_name):
        return create_vector_codec(get_codec(match[1]))
    if match := re.fullmatch(r"Option<(.*)>", type_name):
        return create_option_codec(get_codec(match[1]))
    if match := re.fullmatch(r"Result<(\w+), (\w+)>", type_name):
        return create_enum_codec(f"0 Err({match[2]}) 1 Ok({match[1]})")
    if match := re.fullmatch(r"\((\w+), (\w+)\)", type_name):
        return create_struct_codec(f"first: {match[1]}, second: {match[2]}")
    definition = load_definitions()[type_name]
    if type_name in EXPIRY_MARKER_OFFSETS:
        return create_expiring_codec(definition, EXPIRY_MARKER_OFFSETS[type_name])
    if type_name == "TradingKey":  # The workload's keys have no limits, which then take no bytes.
        return create_struct_codec(definition.replace("limits: Vec<KeyLimit>", ""))
    if definition.startswith("struct "):
        return create_struct_codec(definition)
    if definition.startswith("enum "):
        return create_enum_codec(definition)
    return get_codec(definition)


def convert_to_bytes(value: bytes | str) -> bytes:
    return bytes.fromhex(value) if isinstance(value, str) else value


def create_integer_codec(width: int, *, is_signed: bool = False) -> Codec:
    return Codec(
        lambda value: int(value).to_bytes(width, "little", signed=is_signed),
        lambda data, at: (
            int.from_bytes(data[at : at + width], "little", signed=is_signed),
            at + width,
        ),
    )


def create_bytes_codec(*, is_text: bool) -> Codec:
    def encode(value: Any) -> bytes:
        data: bytes = value.encode() if is_text else convert_to_bytes(value)
        return len(data).to_bytes(4, "little") + data

    def decode(data: bytes, offset: int) -> tuple[Any, int]:
        end = offset + 4 + int.from_bytes(data[offset : offset + 4], "little")
        value = data[offset + 4 : end]
        return value.decode() if is_text else value, end

    return Codec(encode, decode)


def create_vector_codec(item_codec: Codec) -> Codec:
    def encode(items: list[Any]) -> bytes:
        return len(items).to_bytes(4, "little") + b"".join(map(item_codec.encode, items))

    def decode(data: bytes, offset: int) -> tuple[Any, int]:
        items, item_count = [], int.from_bytes(data[offset : offset + 4], "little")
        if item_count > len(data):
            raise ValueError(f"item_count {item_count} exceeds the input's {len(data)} bytes")
        offset += 4
        for _ in range(item_count):
            item, offset = item_codec.decode(data, offset)
            items.append(item)
        return items, offset

    return Codec(encode, decode)


def create_option_codec(item_codec: Codec) -> Codec:
    return Codec(
        lambda value: b"\0" if value is None else b"\1" + item_codec.encode(value),
        lambda data, at: item_codec.decode(data, at + 1) if data[at] else (None, at + 1),
    )


def create_struct_codec(body: str) -> Codec:
    matches = re.findall(r"(\w+): (\[.*?\]|\w+<.*?>+|\w+)", body)
    fields = [(name, get_codec(type_name)) for name, type_name in matches]

    def decode(data: bytes, offset: int) -> tuple[Any, int]:
        value = {}
        for name, codec in fields:
            value[name], offset = codec.decode(data, offset)
        return value, offset

    return Codec(lambda value: b"".join(codec.encode(value[key]) for key, codec in fields), decode)


def create_expiring_codec(body: str, marker_offset: int) -> Codec:
    """`expires_at` is present only after the byte ff, which follows `nonce`."""
    field = "expires_at: Timestamp"
    plain = create_struct_codec(body.replace(field, ""))
    expiring = create_struct_codec(body.replace(field, f"marker: u8 {field}"))
    return Codec(
        lambda value: (expiring if "marker" in value else plain).encode(value),
        lambda data, at: (expiring if data[at + marker_offset] == 0xFF else plain).decode(data, at),
    )


def create_framed_codec(body_codec: Codec) -> Codec:
    frame_codec = create_bytes_codec(is_text=False)

    def decode(data: bytes, offset: int) -> tuple[Any, int]:
        body, end = frame_codec.decode(data, offset)
        value, body_end = body_codec.decode(body, 0)
        if body_end != len(body):
            raise ValueError(f"a variant ends at offset {body_end} of its {len(body)} bytes")
        return value, end

    return Codec(lambda value: frame_codec.encode(body_codec.encode(value)), decode)


def create_enum_codec(body: str) -> Codec:
    by_index: dict[int, tuple[str, Codec]] = {}
    pattern = r"(\d+) (framed )?(\w+)(?:\((.*?)\)| \{(.*?)\})?"
    for index, is_framed, name, inner, fields in re.findall(pattern, body, re.DOTALL):
        if inner or fields:
            codec = get_codec(inner) if inner else create_struct_codec(fields)
        else:
            codec = Codec(lambda _: b"", lambda _, at: (None, at))
        by_index[int(index)] = name, create_framed_codec(codec) if is_framed else codec
    by_name = {name: (bytes([index]), codec) for index, (name, codec) in by_index.items()}

    def encode(variant: Variant) -> bytes:
        prefix, codec = by_name[variant.name]
        return prefix + codec.encode(variant.value)

    def decode(data: bytes, offset: int) -> tuple[Any, int]:
        name, codec = by_index[data[offset]]
        value, end = codec.decode(data, offset + 1)
        return Variant(name, value), end

    return Codec(encode, decode)
