"""Borsh, Postcard and JSON codecs, driven by the annotations of dataclasses.

A struct is a dataclass. An enum without fields is an `IntEnum`. Any other enum is a union of
dataclasses that each have a `VARIANT_INDEX`, and that extend `Framed` if a length precedes their
fields. No decoder allocates more than its input justifies.
"""

import dataclasses
import enum
import functools
import json
import re
import types
import typing
from collections.abc import Callable
from typing import Annotated, Any, NoReturn, TypeVar, cast

from .errors import CodecError
from .times import LedgerTime, UnixTime

T = TypeVar("T")

# The metadata is the size in bytes.
U8 = Annotated[int, 1]
U16 = Annotated[int, 2]
U32 = Annotated[int, 4]
U64 = Annotated[int, 8]
# Two's complement, also in Postcard.
I32 = Annotated[int, -4]
UnixTime64 = Annotated[UnixTime, 8]
LedgerTime64 = Annotated[LedgerTime, 8]
Bytes8 = Annotated[bytes, 8]
Bytes16 = Annotated[bytes, 16]
Bytes32 = Annotated[bytes, 32]
Bytes48 = Annotated[bytes, 48]
Bytes64 = Annotated[bytes, 64]
Bytes96 = Annotated[bytes, 96]
# A list that adds no byte while it is empty, and otherwise follows the metadata's tag byte.
TaggedList = Annotated[list[T], 2]


class Framed:
    """A variant whose index is followed by the length of its fields."""


@dataclasses.dataclass(frozen=True)
class UnknownVariant:
    """A framed variant of a later release. A union that lists it decodes every index."""

    VARIANT_INDEX: typing.ClassVar[None] = None
    index: U8
    body: bytes


@functools.cache
def _get_field_types(struct: Any) -> dict[str, Any]:
    hints = typing.get_type_hints(struct, include_extras=True)
    return {field.name: hints[field.name] for field in dataclasses.fields(struct)}


@functools.cache
def _classify_type(schema: Any) -> tuple[str, Any]:
    """Returns the kind of `schema`, and its class and size, size, item type, variants or fields."""
    if schema is Any:
        return "any", None
    origin, arguments = typing.get_origin(schema), typing.get_args(schema)
    if origin is Annotated and typing.get_origin(arguments[0]) is list:
        return "tagged_list", arguments
    if origin is Annotated and arguments[1] < 0:
        return "signed", -arguments[1]
    if origin is Annotated:
        return ("integer", arguments) if issubclass(arguments[0], int) else ("array", arguments[1])
    if origin is list:
        return "list", arguments[0]
    if origin is dict:
        return "dict", None
    if origin in (typing.Union, types.UnionType):
        if types.NoneType in arguments:
            return "option", arguments[0]
        return "union", {variant.VARIANT_INDEX: variant for variant in arguments}
    if hasattr(schema, "__dataclass_fields__"):
        return "struct", _get_field_types(schema)
    return ("enum" if issubclass(schema, enum.IntEnum) else schema.__name__), None


def encode_borsh(value: Any, schema: Any = None) -> bytes:
    """Encodes `value` as `schema`, which defaults to the value's class."""
    schema = schema or type(value)
    return _create_encoder(schema)(value)


@functools.cache
def _create_encoder(schema: Any) -> Callable[[Any], bytes]:
    """Inspects `schema` once, because that takes far longer than encoding a value."""

    def refuse(value: Any) -> NoReturn:
        raise CodecError(f"the {type(value).__name__} {value!r} is not a valid {schema}")

    match _classify_type(schema):
        case "integer", (kind, size):
            classes, limit = (int, kind), 256**size
            return lambda value: (
                int.to_bytes(value, size, "little")
                if type(value) in classes and 0 <= value < limit
                else refuse(value)
            )
        case "tagged_list", (list_type, tag):
            encode_list = _create_encoder(list_type)
            return lambda value: b"" if value == [] else bytes([tag]) + encode_list(value)
        case "array", size:
            return lambda value: (
                value if isinstance(value, bytes) and len(value) == size else refuse(value)
            )
        case "bytes", _:
            return lambda value: (
                encode_borsh(len(value), U32) + value if isinstance(value, bytes) else refuse(value)
            )
        case "str", _:
            return lambda value: (
                encode_borsh(value.encode()) if isinstance(value, str) else refuse(value)
            )
        case "enum" | "bool", _:
            return lambda value: bytes([value]) if isinstance(value, schema) else refuse(value)
        case "list", item_type:
            encode_item = _create_encoder(item_type)
            return lambda value: (
                encode_borsh(len(value), U32) + b"".join(map(encode_item, value))
                if isinstance(value, list)
                else refuse(value)
            )
        case "option", item_type:
            encode_item = _create_encoder(item_type)
            return lambda value: b"\0" if value is None else b"\1" + encode_item(value)
        case "union", variants:
            encoders = {variant: _create_variant_encoder(variant) for variant in variants.values()}
            return lambda value: encoders.get(type(value), refuse)(value)
        case "struct", fields:
            parts = [(name, _create_encoder(field_type)) for name, field_type in fields.items()]
            return lambda value: (
                b"".join([encode(getattr(value, name)) for name, encode in parts])
                if isinstance(value, schema)
                else refuse(value)
            )
    return refuse


def _create_variant_encoder(variant: Any) -> Callable[[Any], bytes]:
    encode_fields = _create_encoder(variant)
    if variant is UnknownVariant:
        return encode_fields
    index, encode_frame = bytes([variant.VARIANT_INDEX]), _create_encoder(bytes)
    if issubclass(variant, Framed):
        return lambda value: index + encode_frame(encode_fields(value))
    return lambda value: index + encode_fields(value)


class _BorshReader:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def read_bytes(self, size: int) -> bytes:
        start, self._offset = self._offset, self._offset + size
        if self._offset > len(self._data):
            raise ValueError(f"the input ends before offset {self._offset}")
        return self._data[start : self._offset]

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "little")

    def read_variant_index(self) -> int:
        return self.read_integer(1)

    def read_variant(self, variants: dict[int | None, Any]) -> Any:
        index = self.read_variant_index()
        if index not in variants and None in variants:
            return UnknownVariant(index, self.read_value(bytes))
        if issubclass(variants[index], Framed):
            return decode_borsh(variants[index], self.read_value(bytes))
        return self.read_value(variants[index])

    def read_value(self, schema: Any) -> Any:
        match _classify_type(schema):
            case "integer", (kind, size):
                return kind(self.read_integer(size))
            case "signed", size:
                return int.from_bytes(self.read_integer(size).to_bytes(size), signed=True)
            case "tagged_list", (list_type, tag):
                if not self._data.startswith(bytes([tag]), self._offset):
                    return []
                self._offset += 1
                return self.read_value(list_type)
            case "array", size:
                return self.read_bytes(size)
            case "bytes", _:
                return self.read_bytes(self.read_integer(4))
            case "str", _:
                return self.read_value(bytes).decode()
            case "enum", _:
                return schema(self.read_variant_index())
            case "bool", _:
                return {0: False, 1: True}[self.read_variant_index()]
            case "list", item_type:
                return [self.read_value(item_type) for _ in range(self.read_integer(4))]
            case "option", item_type:
                return self.read_value(item_type) if self.read_value(bool) else None
            case "union", variants:
                return self.read_variant(variants)
            case _, fields:
                return schema(**{name: self.read_value(it) for name, it in fields.items()})

    def read_input(self, schema: type[T]) -> T:
        try:
            value = self.read_value(schema)
        except (KeyError, ValueError) as error:
            message = f"invalid {schema.__name__} at offset {self._offset}: {error!r}"
            raise CodecError(message) from error
        if self._offset < len(self._data):
            raise CodecError(f"{len(self._data) - self._offset} bytes follow {schema.__name__}")
        return cast(T, value)


class _PostcardReader(_BorshReader):
    def read_integer(self, size: int) -> int:
        value = 0
        for shift in range(0, 8 * size, 7):
            byte = self.read_bytes(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and value < 256**size:
                return value
        raise ValueError(f"the varint exceeds {8 * size} bits")

    def read_variant_index(self) -> int:
        return self.read_integer(4)


def decode_borsh(schema: type[T], data: bytes) -> T:
    """Decodes all of `data` as `schema`."""
    return _BorshReader(data).read_input(schema)


def decode_postcard(schema: type[T], data: bytes) -> T:
    """Decodes all of `data` as `schema`. Only receipts use this encoding."""
    return _PostcardReader(data).read_input(schema)


def parse_unique_json(text: str | bytes) -> Any:
    """Like `json.loads`, but raises `CodecError` for a duplicate field at any depth."""

    def create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
        fields: dict[str, Any] = {}
        for name, value in pairs:
            if name in fields:
                raise CodecError(f"duplicate field {name!r}")
            fields[name] = value
        return fields

    return json.loads(text, object_pairs_hook=create_object)


def decode_json(schema: type[T], value: Any) -> T:
    """Converts parsed JSON to `schema`. Integers may be strings; unknown keys are ignored."""
    try:
        return cast(T, _create_json_converter(cast(Any, schema))(value))
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise CodecError(f"invalid JSON for {schema.__name__}: {error!r}") from error


@functools.cache
def _create_json_converter(schema: Any) -> Callable[[Any], Any]:
    def check_class(value: Any) -> Any:
        if not isinstance(value, schema):
            raise TypeError(f"{value!r} is not a {schema.__name__}")
        return value

    match _classify_type(schema):
        case "any", _:
            return lambda value: value
        case "integer", (kind, _):
            return lambda value: kind(str(value))
        case "int" | "signed", _:
            return lambda value: int(str(value))
        case "array" | "bytes", _:
            return bytes.fromhex
        case "enum", _:
            return lambda value: schema[value.upper()]
        case "list", item_type:
            convert_item = _create_json_converter(item_type)
            return lambda value: list(map(convert_item, value))
        case "dict", _:
            return lambda value: dict(value or {})
        case "option", item_type:
            convert_item = _create_json_converter(item_type)
            return lambda value: None if value is None else convert_item(value)
        case "union", variants:
            classes = {to_snake_case(it.__name__): it for it in variants.values()}
            return lambda value: _convert_json_variant(classes, value)
        case "struct", fields:
            parts = [(name, _create_json_converter(it)) for name, it in fields.items()]
            return lambda value: schema(*[convert(value.get(name)) for name, convert in parts])
    return check_class


def _convert_json_variant(classes: dict[str, Any], value: Any) -> Any:
    """A variant is its name, or an object from its name to its fields or its only field."""
    [(name, fields)] = [(value, {})] if isinstance(value, str) else value.items()
    field_names = list(_get_field_types(classes[name]))
    if len(field_names) == 1:
        fields = {field_names[0]: fields}
    return _create_json_converter(classes[name])(fields)


def to_snake_case(class_name: str) -> str:
    return re.sub(r"\B([A-Z])", r"_\1", class_name).lower()
