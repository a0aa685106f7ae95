//! The encoding of an operation with an optional expiry. Without one, it is that of rules version 1.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};

use crate::Timestamp;

/// Precedes `expires_at` in the position of the operation's variant index, which never reaches it.
const EXPIRY_TAG: u8 = 0xff;

pub(crate) fn serialize_expiring(
    expires_at: Option<Timestamp>,
    operation: &impl BorshSerialize,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if let Some(expires_at) = expires_at {
        (EXPIRY_TAG, expires_at).serialize(writer)?;
    }
    operation.serialize(writer)
}

pub(crate) fn deserialize_expiring<T: EnumExt>(
    reader: &mut impl io::Read,
) -> io::Result<(Option<Timestamp>, T)> {
    let (mut expires_at, mut tag) = (None, u8::deserialize_reader(reader)?);
    if tag == EXPIRY_TAG {
        expires_at = Some(Timestamp::deserialize_reader(reader)?);
        tag = u8::deserialize_reader(reader)?;
    }
    Ok((expires_at, T::deserialize_variant(reader, tag)?))
}
