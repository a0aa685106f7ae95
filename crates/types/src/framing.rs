//! The encoding of the enum variants that rules version 4 and later ones add: the variant's index,
//! the length of its body as a `u32`, and the body. A decoder that lacks a variant can skip it.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

/// Like `wire_types!` for one enum, whose variants from `first_framed` on are encoded with a length.
/// A variant has no field, one unnamed field, or named fields.
macro_rules! framed_enum {
    (
        first_framed = $first_framed:ident;
        $(#[$attribute:meta])*
        pub enum $name:ident {$(
            $(#[$variant_attribute:meta])*
            $variant:ident
            $(($(#[$value_attribute:meta])* $value_type:ty))?
            $({ $($(#[$field_attribute:meta])* $field:ident: $field_type:ty),* $(,)? })?
        ),* $(,)?}
    ) => {
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        #[serde(rename_all = "snake_case")]
        $(#[$attribute])*
        pub enum $name {$(
            $(#[$variant_attribute])*
            $variant
            $(($(#[$value_attribute])* $value_type))?
            $({ $($(#[$field_attribute])* $field: $field_type),* })?
        ),*}

        const _: () = {
            use std::io;

            use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};
            use $crate::framing::{read_body, write_variant};

            #[allow(clippy::enum_variant_names)]
            enum Index { $($variant),* }
            const FIRST_FRAMED_INDEX: u8 = Index::$first_framed as u8;

            impl BorshSerialize for $name {
                #[inline]
                fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                    match self {$(
                        Self::$variant
                        $((framed_enum!(@name value $value_type)))?
                        $({ $($field),* })? => {
                            let index = Index::$variant as u8;
                            let body = ($(framed_enum!(@name value $value_type),)? $($($field,)*)?);
                            write_variant(writer, index, index >= FIRST_FRAMED_INDEX, &body)
                        }
                    )*}
                }
            }

            impl EnumExt for $name {
                #[inline]
                fn deserialize_variant<R: io::Read>(reader: &mut R, index: u8) -> io::Result<Self> {
                    $(if index == Index::$variant as u8 {
                        let ($(framed_enum!(@name value $value_type),)? $($($field,)*)?) =
                            read_body(reader, index >= FIRST_FRAMED_INDEX)?;
                        return Ok(Self::$variant
                            $((framed_enum!(@name value $value_type)))?
                            $({ $($field),* })?);
                    })*
                    let message = format!("{} has no variant with index {index}", stringify!($name));
                    Err(io::Error::new(io::ErrorKind::InvalidData, message))
                }
            }

            impl BorshDeserialize for $name {
                #[inline]
                fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                    let index = u8::deserialize_reader(reader)?;
                    Self::deserialize_variant(reader, index)
                }
            }
        };
    };
    // Names an unnamed field. `$type` only makes the caller's repetition expand.
    (@name $name:ident $type:ty) => { $name };
}
pub(crate) use framed_enum;

#[inline]
pub(crate) fn write_variant(
    writer: &mut impl io::Write,
    index: u8,
    is_framed: bool,
    body: &impl BorshSerialize,
) -> io::Result<()> {
    index.serialize(writer)?;
    if is_framed {
        u32::try_from(borsh::object_length(body)?).map_err(io::Error::other)?.serialize(writer)?;
    }
    body.serialize(writer)
}

/// A framed body must fill its length exactly, so each value has one encoding.
#[inline]
pub(crate) fn read_body<T: BorshDeserialize>(
    reader: &mut impl Read,
    is_framed: bool,
) -> io::Result<T> {
    if !is_framed {
        return T::deserialize_reader(reader);
    }
    let length = u32::deserialize_reader(reader)?;
    let mut body_reader = reader.take(length.into());
    let body = T::deserialize_reader(&mut body_reader)?;
    match body_reader.limit() {
        0 => Ok(body),
        excess => {
            let message = format!("a variant's length {length} exceeds its body by {excess} bytes");
            Err(io::Error::new(io::ErrorKind::InvalidData, message))
        }
    }
}
