//! Borsh encoding and domain-separated hashing.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// Input bytes that are not a valid encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {type_name}: {reason}")]
pub struct DecodeError {
    pub type_name: &'static str,
    pub reason: String,
}

impl DecodeError {
    pub fn new<T>(reason: impl ToString) -> Self {
        Self { type_name: std::any::type_name::<T>(), reason: reason.to_string() }
    }
}

/// Returns the content of a UTF-8 file without the byte order mark that some editors add.
pub fn strip_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}

pub fn encode_value<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Like `encode_value`, but measures `value` first, so that its byte strings are copied only once.
pub fn encode_large_value<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or_default());
    value.serialize(&mut bytes).expect("writing to a Vec cannot fail");
    bytes
}

/// Decodes all of `bytes`. Allocation is proportional to `bytes.len()`, which the caller bounds.
pub fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(DecodeError::new::<T>)
}

/// The first byte of every BLAKE3 input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum HashDomain {
    MerkleLeaf = 0,
    MerkleNode = 1,
    Genesis = 2,
    BlockHeader = 3,
    BatchHeader = 4,
    RequestBatch = 5,
    Transaction = 6,
    TransactionList = 7,
    MatcherSet = 8,
    EpochSeal = 9,
    StateDigest = 10,
    MerkleRoot = 11,
    MatcherSetList = 12,
    Intent = 20,
    Listings = 21,
    Tombstone = 22,
}

pub fn hash_bytes(domain: HashDomain, bytes: &[u8]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    if bytes.len() < 2 * blake3::CHUNK_LEN {
        hasher.update(&[domain as u8]).update(bytes);
    } else {
        // BLAKE3 fills its 16 lanes only from a multiple of 16 chunks, so the first 16 are copied.
        let mut prefix = [domain as u8; 16 * blake3::CHUNK_LEN];
        let (head, tail) = bytes.split_at(bytes.len().min(prefix.len() - 1));
        prefix[1..=head.len()].copy_from_slice(head);
        hasher.update(&prefix[..=head.len()]).update(tail);
    }
    Digest(*hasher.finalize().as_bytes())
}

/// Equals `hash_bytes` of the concatenated `parts`.
pub fn hash_parts<'a>(domain: HashDomain, parts: impl IntoIterator<Item = &'a [u8]>) -> Digest {
    /// BLAKE3 fills its lanes only within one update that starts at a multiple of its length.
    const UPDATE_BYTES: usize = 64 * blake3::CHUNK_LEN;
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), Vec::with_capacity(UPDATE_BYTES));
    buffer.push(domain as u8);
    for mut part in parts {
        while let Some((head, tail)) = part.split_at_checked(UPDATE_BYTES - buffer.len()) {
            buffer.extend_from_slice(head);
            hasher.update(&buffer);
            buffer.clear();
            part = tail;
        }
        buffer.extend_from_slice(part);
    }
    Digest(*hasher.update(&buffer).finalize().as_bytes())
}

pub fn hash_value<T: BorshSerialize + ?Sized>(domain: HashDomain, value: &T) -> Digest {
    hash_bytes(domain, &encode_value(value))
}

/// Derives comparison, Borsh and Serde for each enclosed item.
#[macro_export]
macro_rules! wire_types {
    ($($item:item)*) => {
        $(
            #[derive(
                Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize,
                serde::Serialize, serde::Deserialize,
            )]
            #[serde(rename_all = "snake_case")]
            $item
        )*
    };
}
