//! The form in which a matcher sends its request batch to the others, about a third shorter than the
//! stored one. An origin uploads each batch once per matcher, so its link limits its throughput.
//!
//! Each distinct key appears once, and integers are varints. The digest is that of the stored form.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Action, BookGeneration, Ed25519PublicKey, Ed25519Signature, MAX_REQUEST_BATCH_BYTES,
    Request, RequestBatch, SessionHeader, SessionId, SignedRequest, Timestamp,
    order_log::check_batch_length,
};

/// A varint may be longer than its integer.
const MAX_FIELD_BYTES: usize = 2 * MAX_REQUEST_BATCH_BYTES;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct CompactBatch {
    nonce: u128,
    keys: Vec<Ed25519PublicKey>,
    signatures: Vec<Ed25519Signature>,
    /// One Postcard `RequestFields` per signature.
    fields: Vec<u8>,
}

/// Replaces the fields of a session header with small differences, and restores them.
#[derive(Default)]
struct SessionCodec {
    /// By key index, the `session_id` of the key's previous header.
    previous_ids: Vec<u64>,
}

impl SessionCodec {
    fn get_previous_id(&mut self, key_index: usize) -> &mut u64 {
        if self.previous_ids.len() <= key_index {
            self.previous_ids.resize(key_index + 1, 0);
        }
        &mut self.previous_ids[key_index]
    }

    fn encode_header(&mut self, key_index: usize, request: &Request) -> Option<SessionHeader> {
        let header = *request.get_session()?;
        let previous_id = std::mem::replace(self.get_previous_id(key_index), header.session_id.0);
        Some(SessionHeader {
            session_id: SessionId(header.session_id.0 ^ previous_id),
            sequence: request.expires_at.0.wrapping_sub(header.sequence),
            floor: header.sequence.wrapping_sub(header.floor),
            ..header
        })
    }

    fn decode_header(&mut self, key_index: usize, request: &mut Request) {
        if let Some(Action::Session(header)) = request.actions.last_mut() {
            let previous_id = self.get_previous_id(key_index);
            header.session_id.0 ^= *previous_id;
            *previous_id = header.session_id.0;
            header.sequence = request.expires_at.0.wrapping_sub(header.sequence);
            header.floor = header.sequence.wrapping_sub(header.floor);
        }
    }
}

/// A difference is from the previous request's value, or from 0, and wraps.
#[derive(Serialize, Deserialize)]
struct RequestFields<A> {
    key_index: usize,
    book_generation: BookGeneration,
    account: AccountId,
    request_id_difference: i64,
    expiry_difference: i64,
    actions: A,
}

/// The prefix decides nearly every comparison, without a call to `memcmp`.
fn create_sort_key(key: &Ed25519PublicKey) -> (u64, &Ed25519PublicKey) {
    (u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes")), key)
}

fn has_duplicate_key(keys: &[Ed25519PublicKey]) -> bool {
    let mut sorted_keys: Vec<_> = keys.iter().map(create_sort_key).collect();
    sorted_keys.sort_unstable();
    sorted_keys.windows(2).any(|pair| pair[0] == pair[1])
}

impl RequestBatch {
    pub fn serialize_compactly(&self, writer: &mut impl io::Write) -> io::Result<()> {
        self.create_compact_form()?.serialize(writer)
    }

    fn create_compact_form(&self) -> io::Result<CompactBatch> {
        let mut compact = CompactBatch { nonce: self.get_nonce(), ..CompactBatch::default() };
        let (mut key_indexes, mut request_id, mut expires_at) = (BTreeMap::new(), 0, 0);
        let (mut sessions, mut actions) = (SessionCodec::default(), Vec::new());
        for SignedRequest { request, signature } in self.get_requests() {
            let key_index =
                *key_indexes.entry(create_sort_key(&request.public_key)).or_insert_with(|| {
                    compact.keys.push(request.public_key);
                    compact.keys.len() - 1
                });
            actions.clear();
            actions.extend_from_slice(request.get_actions());
            actions.extend(sessions.encode_header(key_index, request).map(Action::Session));
            let fields = RequestFields {
                key_index,
                book_generation: request.book_generation,
                account: request.account,
                request_id_difference: request.request_id.wrapping_sub(request_id).cast_signed(),
                expiry_difference: request.expires_at.0.wrapping_sub(expires_at).cast_signed(),
                actions: &actions,
            };
            (request_id, expires_at) = (request.request_id, request.expires_at.0);
            compact.fields =
                postcard::to_extend(&fields, compact.fields).map_err(io::Error::other)?;
            compact.signatures.push(*signature);
        }
        Ok(compact)
    }

    pub fn deserialize_compactly(reader: &mut impl io::Read) -> io::Result<Self> {
        let compact = CompactBatch::deserialize_reader(reader)?;
        let CompactBatch { nonce, keys, signatures, fields } = &compact;
        if fields.len() > MAX_FIELD_BYTES || size_of_val(&signatures[..]) > MAX_REQUEST_BATCH_BYTES
        {
            return Err(io::Error::other("the compact batch exceeds the size of a request batch"));
        }
        let mut decoder = postcard::Deserializer::from_bytes(fields);
        let (mut requests, mut request_id, mut expires_at) =
            (Vec::with_capacity(signatures.len()), 0_u64, 0_u64);
        let (mut sessions, mut used_key_count, mut canonical_bytes) =
            (SessionCodec::default(), 0, 0);
        for &signature in signatures {
            let fields = RequestFields::<Vec<Action>>::deserialize(&mut decoder)
                .map_err(io::Error::other)?;
            let Some(&public_key) = keys.get(fields.key_index) else {
                return Err(io::Error::other(format!(
                    "key_index {} is too high",
                    fields.key_index
                )));
            };
            if fields.key_index > used_key_count {
                return Err(io::Error::other(
                    "the compact batch's keys are not in order of first use",
                ));
            }
            used_key_count = used_key_count.max(fields.key_index + 1);
            canonical_bytes += postcard::serialize_with_flavor(&fields, Size::default())
                .map_err(io::Error::other)?;
            request_id = request_id.wrapping_add_signed(fields.request_id_difference);
            expires_at = expires_at.wrapping_add_signed(fields.expiry_difference);
            let mut request = Request {
                book_generation: fields.book_generation,
                account: fields.account,
                public_key,
                request_id,
                expires_at: Timestamp(expires_at),
                actions: fields.actions,
            };
            sessions.decode_header(fields.key_index, &mut request);
            requests.push(SignedRequest { request, signature });
        }
        if !decoder.finalize().map_err(io::Error::other)?.is_empty() {
            return Err(io::Error::other("the compact batch has more fields than signatures"));
        }
        if canonical_bytes != fields.len()
            || used_key_count != keys.len()
            || has_duplicate_key(keys)
        {
            return Err(io::Error::other("the compact batch has a padded varint or a spare key"));
        }
        let batch = Self::new(*nonce, requests);
        check_batch_length(batch.count_bytes())?;
        Ok(batch)
    }
}
