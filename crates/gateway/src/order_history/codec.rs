//! The encoding of records. Numbers are varints, and most are differences from the previous record.

use bexley_api::OrderId;
use bexley_types::{
    AccountId, BlockHeight, ClientOrderId, MarketId, NewOrder, OrderSession, SessionId, Timestamp,
    client_protocol::OrderView,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, de::DeserializeOwned};

use super::records::{FillRange, MissedFills, OrderRecord};
use crate::index::IndexError;

const HAS_CREATED_AT: u8 = 1;
const HAS_SESSION: u8 = 2;
const HAS_FILLED_QUOTE: u8 = 4;
const HAS_REJECTION: u8 = 8;
const IS_REPEAT: u8 = 16;
const HAS_TRIGGER: u8 = 32;
const HAS_FILLS: u8 = 64;
const HAS_MISSED_FILLS: u8 = 128;
/// In place of the index of an `OrderStatus` whose encoding has a body. That encoding follows.
const FRAMED_STATUS: u8 = 15;

/// The previous record's values. A sequence of records is decoded from the state that encoded it.
#[derive(Default)]
pub struct Codec {
    account: u64,
    height: u64,
    updated_at: u64,
    client_order_id: u64,
    session_id: u64,
}

fn write_varint(output: &mut Vec<u8>, value: impl Serialize) {
    postcard::to_io(&value, output).expect("writing to a Vec cannot fail");
}

fn write_borsh(output: &mut Vec<u8>, value: impl BorshSerialize) {
    value.serialize(output).expect("writing to a Vec cannot fail");
}

fn write_difference(output: &mut Vec<u8>, base: &mut u64, value: u64) {
    write_varint(output, value.wrapping_sub(std::mem::replace(base, value)) as i64);
}

fn read_varint<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}

fn read_borsh<T: BorshDeserialize>(input: &mut &[u8]) -> Option<T> {
    T::deserialize(input).ok()
}

fn read_difference(input: &mut &[u8], base: &mut u64) -> Option<u64> {
    *base = base.wrapping_add_signed(read_varint(input)?);
    Some(*base)
}

/// Returns the variant at `index` of an enum without fields.
fn decode_variant<T: BorshDeserialize>(index: u8) -> Option<T> {
    read_borsh(&mut &[index][..])
}

/// The inverse of `decode_variant`. Returns `None` for a variant with a body.
fn find_variant_index(value: impl BorshSerialize) -> Option<u8> {
    let mut index = [0];
    value.serialize(&mut &mut index[..]).ok().map(|()| index[0])
}

impl Codec {
    pub fn encode_record(&mut self, record: &OrderRecord, output: &mut Vec<u8>) {
        let OrderView { order, status, filled_lots, resting_lots } = record.view;
        let flags = [
            (record.created_at.is_some(), HAS_CREATED_AT),
            (record.session.is_some(), HAS_SESSION),
            (record.filled_quote.is_some(), HAS_FILLED_QUOTE),
            (record.rejection.is_some(), HAS_REJECTION),
            (record.is_repeat, IS_REPEAT),
            (record.trigger.is_some(), HAS_TRIGGER),
            (record.fills.is_some(), HAS_FILLS),
            (record.missed_fills.is_some(), HAS_MISSED_FILLS),
        ];
        let status_index = find_variant_index(status).unwrap_or(FRAMED_STATUS);
        output.extend([
            flags.iter().map(|&(is_set, flag)| u8::from(is_set) * flag).sum(),
            status_index << 4 | (order.self_trade_mode as u8) << 1 | order.side as u8,
            record.close_reason.map_or(0, |reason| reason as u8 + 1),
        ]);
        write_difference(output, &mut self.account, record.account.0.into());
        write_difference(output, &mut self.height, record.height.0);
        write_difference(output, &mut self.updated_at, record.updated_at.0);
        write_difference(output, &mut self.client_order_id, order.client_order_id.0);
        write_difference(output, &mut { self.height }, record.order_id.log_height);
        write_varint(output, (record.order_id.index, order.market.0));
        write_varint(output, (order.price_ticks, order.quantity_lots, filled_lots, resting_lots));
        write_borsh(output, order.time_in_force);
        if status_index == FRAMED_STATUS {
            write_borsh(output, status);
        }
        let mut time_us = self.updated_at;
        if let Some(created_at) = record.created_at {
            write_difference(output, &mut time_us, created_at.0);
        }
        if let Some(session) = record.session {
            write_difference(output, &mut self.session_id, session.session_id.0);
            write_difference(output, &mut time_us, session.sequence);
        }
        record.filled_quote.inspect(|quote| write_varint(output, quote));
        record.rejection.inspect(|error| write_borsh(output, error));
        record.trigger.inspect(|trigger| write_borsh(output, trigger));
        if let Some(FillRange { mut first_sequence, last_sequence }) = record.fills {
            write_varint(output, first_sequence);
            write_difference(output, &mut first_sequence, last_sequence);
        }
        record.missed_fills.inspect(|fills| write_varint(output, (fills.lots, fills.max_sequence)));
    }

    /// Calls `visit_record` with each record of `input`, in order.
    pub fn decode_records(
        mut self,
        mut input: &[u8],
        mut visit_record: impl FnMut(OrderRecord),
    ) -> Result<(), IndexError> {
        while !input.is_empty() {
            let record = self.decode_record(&mut input);
            visit_record(record.ok_or_else(|| IndexError::OrderHistory("invalid record".into()))?);
        }
        Ok(())
    }

    pub fn decode_record(&mut self, input: &mut &[u8]) -> Option<OrderRecord> {
        let [flags, variants, close_reason]: [u8; 3] = read_borsh(input)?;
        let account = AccountId(read_difference(input, &mut self.account)? as u32);
        let height = BlockHeight(read_difference(input, &mut self.height)?);
        let updated_at = Timestamp(read_difference(input, &mut self.updated_at)?);
        let client_order_id = ClientOrderId(read_difference(input, &mut self.client_order_id)?);
        let log_height = read_difference(input, &mut { self.height })?;
        let (index, market) = read_varint(input)?;
        let (price_ticks, quantity_lots, filled_lots, resting_lots) = read_varint(input)?;
        let order = NewOrder {
            client_order_id,
            market: MarketId(market),
            side: decode_variant(variants & 1)?,
            time_in_force: read_borsh(input)?,
            self_trade_mode: decode_variant(variants >> 1 & 7)?,
            price_ticks,
            quantity_lots,
        };
        let status = match variants >> 4 {
            FRAMED_STATUS => read_borsh(input)?,
            index => decode_variant(index)?,
        };
        let mut record = OrderRecord {
            account,
            order_id: OrderId { log_height, index },
            view: OrderView { order, status, filled_lots, resting_lots },
            session: None,
            filled_quote: None,
            fills: None,
            missed_fills: None,
            created_at: None,
            updated_at,
            height,
            close_reason: None,
            rejection: None,
            is_repeat: flags & IS_REPEAT != 0,
            trigger: None,
        };
        if close_reason > 0 {
            record.close_reason = Some(decode_variant(close_reason - 1)?);
        }
        let mut time_us = self.updated_at;
        if flags & HAS_CREATED_AT != 0 {
            record.created_at = Some(Timestamp(read_difference(input, &mut time_us)?));
        }
        if flags & HAS_SESSION != 0 {
            let session_id = SessionId(read_difference(input, &mut self.session_id)?);
            let sequence = read_difference(input, &mut time_us)?;
            record.session = Some(OrderSession { session_id, sequence });
        }
        if flags & HAS_FILLED_QUOTE != 0 {
            record.filled_quote = Some(read_varint(input)?);
        }
        if flags & HAS_REJECTION != 0 {
            record.rejection = Some(read_borsh(input)?);
        }
        if flags & HAS_TRIGGER != 0 {
            record.trigger = Some(read_borsh(input)?);
        }
        if flags & HAS_FILLS != 0 {
            let first_sequence = read_varint(input)?;
            let last_sequence = read_difference(input, &mut { first_sequence })?;
            record.fills = Some(FillRange { first_sequence, last_sequence });
        }
        if flags & HAS_MISSED_FILLS != 0 {
            let (lots, max_sequence) = read_varint(input)?;
            record.missed_fills = Some(MissedFills { lots, max_sequence });
        }
        Some(record)
    }
}

/// A record in memory, in less than half of the size of `OrderRecord`.
#[derive(Clone)]
pub struct PackedRecord(smallvec::SmallVec<[u8; 64]>);

impl PackedRecord {
    /// `buffer` only saves an allocation.
    pub fn new(record: &OrderRecord, buffer: &mut Vec<u8>) -> Self {
        buffer.clear();
        Codec::default().encode_record(record, buffer);
        Self(buffer[..].into())
    }

    pub fn unpack(&self) -> OrderRecord {
        Codec::default().decode_record(&mut &self.0[..]).expect("new encoded the record")
    }
}
