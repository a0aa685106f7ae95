//! Decoders for the lists of a peer message whose items take far more memory than their encoding.
//!
//! Without these limits, one frame of 32 MiB decodes to 1 GiB.

#[cfg(test)]
mod tests;

use std::{
    io::{self, Read},
    sync::Arc,
};

use bexley_types::{Payload, RulesVersion};
use borsh::BorshDeserialize;

/// Fits the payloads or the transactions of a block, and any response to a sync request.
const MAX_ITEM_COUNT: u32 = 1_024;
/// The limit on a list's payloads apart from the last one.
pub(crate) const MAX_LEADING_PAYLOAD_BYTES: usize =
    RulesVersion::NEWEST.get_config().max_log_block_bytes;

fn decode_item_count(reader: &mut impl Read) -> io::Result<u32> {
    match u32::deserialize_reader(reader)? {
        item_count @ ..=MAX_ITEM_COUNT => Ok(item_count),
        count => Err(io::Error::other(format!("item_count {count} exceeds {MAX_ITEM_COUNT}"))),
    }
}

pub(crate) fn decode_short_list<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    (0..decode_item_count(reader)?).map(|_| T::deserialize_reader(reader)).collect()
}

pub(crate) fn decode_shared_list<T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<Arc<[T]>> {
    decode_short_list(reader).map(Arc::from)
}

pub(crate) fn decode_payloads<P: Payload>(reader: &mut impl Read) -> io::Result<Vec<P>> {
    let (mut payloads, mut byte_count) = (Vec::new(), 0);
    for _ in 0..decode_item_count(reader)? {
        if byte_count > MAX_LEADING_PAYLOAD_BYTES {
            let message =
                format!("payloads of {byte_count} bytes exceed {MAX_LEADING_PAYLOAD_BYTES}");
            return Err(io::Error::other(message));
        }
        let payload = P::deserialize_reader(reader)?;
        byte_count += payload.count_bytes();
        payloads.push(payload);
    }
    Ok(payloads)
}
