//! The frozen snapshot encoding of the results and closed orders from before rules version 4.
//!
//! A version 4 snapshot has such records too, until the last one expires.

use std::io;

use bexley_types::{
    AccountId, BlockHeight, RequestAck, Timestamp,
    client_protocol::OrderView,
    sections::{Bodies, decode_items, fill_bodies},
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, de::DeserializeOwned};

use super::records::{KeyPrefix, append_closed_order, append_results};
use crate::{
    collections::{RecordHeader, RetentionLog},
    encoding::append_value,
};

/// It precedes the record's Postcard value.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredHeader {
    id: u64,
    retain_until: Timestamp,
    account: AccountId,
    value_length: u32,
}

pub fn capture_records<V: Serialize + 'static>(
    log: &RetentionLog,
    now: Timestamp,
    decode_value: fn((RecordHeader, &[u8])) -> Option<V>,
) -> Bodies {
    let (mut visit_next_record, mut bytes) = (log.capture_records(now), Vec::new());
    fill_bodies(move |body| {
        visit_next_record(&mut |header, value| {
            bytes.clear();
            append_value(
                &mut bytes,
                &decode_value((header, value)).expect("the engine encoded it"),
            );
            let RecordHeader { key: (account, id), retain_until, .. } = header;
            let stored =
                StoredHeader { id, retain_until, account, value_length: bytes.len() as u32 };
            stored.serialize(body).expect("a Vec is unbounded");
            body.extend_from_slice(&bytes);
        })
    })
}

fn restore_records<V: DeserializeOwned>(
    log: &mut RetentionLog,
    body: &[u8],
    insert_record: impl Fn(&mut RetentionLog, RecordHeader, &V),
) -> io::Result<()> {
    let records = decode_items(body, |input| {
        let StoredHeader { id, retain_until, account, value_length } =
            StoredHeader::deserialize(input)?;
        let bytes = input.split_off(..value_length as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
        let header = RecordHeader { key: (account, id), retain_until, log_height: BlockHeight(0) };
        Ok((header, postcard::from_bytes::<V>(bytes).map_err(io::Error::other)?))
    })?;
    for group in records.chunks(32) {
        group.iter().for_each(|(header, _)| log.prefetch_key(header.key));
        group.iter().for_each(|(header, value)| insert_record(log, *header, value));
    }
    Ok(())
}

pub fn restore_results(log: &mut RetentionLog, body: &[u8]) -> io::Result<()> {
    restore_records(log, body, |log, header, (key_prefix, ack): &(KeyPrefix, RequestAck)| {
        let header = RecordHeader { log_height: ack.log_height, ..header };
        log.insert_record(header, |output| append_results(output, *key_prefix, &ack.results));
    })
}

pub fn restore_closed_orders(log: &mut RetentionLog, body: &[u8]) -> io::Result<()> {
    restore_records(log, body, |log, header, view: &OrderView| {
        log.insert_record(header, |output| append_closed_order(output, view));
    })
}
