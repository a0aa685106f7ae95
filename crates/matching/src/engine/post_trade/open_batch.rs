//! The receipts of the batch that is not closed yet.
//!
//! A fill is encoded when it is added. All receipts share a few flat vectors, so neither a new receipt
//! nor a savepoint allocates for each receipt.

use std::ops::Range;

use bexley_types::{FeeRates, Fill, MAX_FILLS_PER_RECEIPT, MarketId, Receipt};

use crate::{
    encoding::{append_value, append_varint, count_varint_bytes},
    engine::risk::funds::Debit,
};

const NO_PART: u32 = u32::MAX;
/// The index of `ReceiptBody::Fills`.
const FILLS_VARIANT: u8 = 0;

/// The fields of a receipt of fills that precede their count.
#[derive(Clone, Copy)]
pub struct FillsHeader {
    pub market: MarketId,
    pub sequence: u64,
    pub first_fill_sequence: u64,
    pub fee_rates: FeeRates,
}

#[derive(Clone, Copy)]
struct OpenReceipt {
    /// `None` for an unlock, whose one part is its whole encoding.
    header: Option<FillsHeader>,
    fill_count: u32,
    first_part: u32,
    last_part: u32,
}

/// Consecutive bytes of one receipt.
#[derive(Clone)]
struct Part {
    range: Range<u32>,
    next_part: u32,
}

#[derive(Clone, Default)]
pub struct OpenBatch {
    receipts: Vec<OpenReceipt>,
    parts: Vec<Part>,
    bytes: Vec<u8>,
    /// What the receipts pay.
    pub debits: Vec<Debit>,
}

/// In the order of the encoding. `taker_side` is a varint of one byte.
#[inline(always)]
fn list_fill_fields(fill: &Fill) -> [u64; 7] {
    [
        fill.maker_account.0.into(),
        fill.maker_client_order_id.0,
        fill.taker_account.0.into(),
        fill.taker_client_order_id.0,
        fill.taker_side as u64,
        fill.price_ticks,
        fill.quantity_lots,
    ]
}

/// Returns the length of the fill's Postcard encoding.
#[inline]
pub fn count_fill_bytes(fill: &Fill) -> usize {
    list_fill_fields(fill).into_iter().map(count_varint_bytes).sum()
}

impl OpenBatch {
    pub fn count_receipts(&self) -> usize {
        self.receipts.len()
    }

    /// Returns whether the receipt at `index` can take another fill at `fee_rates`.
    #[inline]
    pub fn accepts_fill(&self, index: u32, fee_rates: FeeRates) -> bool {
        self.receipts.get(index as usize).is_some_and(|receipt| {
            receipt.header.is_some_and(|header| header.fee_rates == fee_rates)
                && (receipt.fill_count as usize) < MAX_FILLS_PER_RECEIPT
        })
    }

    /// Starts a receipt without fills, and returns its index.
    #[inline]
    pub fn push_receipt(&mut self, header: Option<FillsHeader>) -> u32 {
        let (first_part, end) = (self.parts.len() as u32, self.bytes.len() as u32);
        self.parts.push(Part { range: end..end, next_part: NO_PART });
        self.receipts.push(OpenReceipt {
            header,
            fill_count: 0,
            first_part,
            last_part: first_part,
        });
        self.receipts.len() as u32 - 1
    }

    pub fn push_unlock(&mut self, receipt: &Receipt) {
        let index = self.push_receipt(None);
        self.append_bytes(index, |bytes| append_value(bytes, receipt));
    }

    #[inline]
    pub fn push_fill(&mut self, index: u32, fill: &Fill) {
        self.receipts[index as usize].fill_count += 1;
        let fields = list_fill_fields(fill);
        self.append_bytes(index, |bytes| {
            fields.into_iter().for_each(|it| append_varint(bytes, it))
        });
    }

    #[inline(always)]
    fn append_bytes(&mut self, index: u32, append: impl FnOnce(&mut Vec<u8>)) {
        let (start, next_part) = (self.bytes.len() as u32, self.parts.len() as u32);
        append(&mut self.bytes);
        let (receipt, end) = (&mut self.receipts[index as usize], self.bytes.len() as u32);
        let last = &mut self.parts[receipt.last_part as usize];
        if last.range.end == start {
            last.range.end = end;
        } else {
            (last.next_part, receipt.last_part) = (next_part, next_part);
            self.parts.push(Part { range: start..end, next_part: NO_PART });
        }
    }

    /// Passes each receipt's `Receipt::encode` to `visit_receipt`.
    pub fn encode_receipts(&self, mut visit_receipt: impl FnMut(&[u8])) {
        let mut output = Vec::new();
        for receipt in &self.receipts {
            output.clear();
            if let Some(header) = receipt.header {
                append_varint(&mut output, header.market.0.into());
                append_varint(&mut output, header.sequence);
                output.push(FILLS_VARIANT);
                append_varint(&mut output, header.first_fill_sequence);
                append_varint(&mut output, header.fee_rates.maker_ppm.cast_unsigned().into());
                append_varint(&mut output, header.fee_rates.taker_ppm.into());
                append_varint(&mut output, receipt.fill_count.into());
            }
            let mut part_index = receipt.first_part;
            while let Some(Part { range, next_part }) = self.parts.get(part_index as usize) {
                output.extend_from_slice(&self.bytes[range.start as usize..range.end as usize]);
                part_index = *next_part;
            }
            visit_receipt(&output);
        }
    }

    pub fn iter_markets(&self) -> impl Iterator<Item = MarketId> {
        self.receipts.iter().filter_map(|receipt| Some(receipt.header?.market))
    }

    /// Empties the batch, and returns its debits.
    pub fn clear(&mut self) -> Vec<Debit> {
        self.receipts.clear();
        self.parts.clear();
        self.bytes.clear();
        let capacity = self.debits.len();
        std::mem::replace(&mut self.debits, Vec::with_capacity(capacity))
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{AccountId, AssetId, ClientOrderId, ReceiptBody, Side};

    use super::*;

    #[test]
    fn interleaved_receipts_equal_their_postcard_encoding() {
        let values = [0, 1, 127, 128, u32::MAX.into(), (1 << 56) - 1, 1 << 56, u64::MAX];
        let (mut batch, mut expected) = (OpenBatch::default(), Vec::new());
        for (value, maker_ppm) in values.into_iter().zip([0, -1, i32::MIN, i32::MAX].repeat(2)) {
            let (market, sequence) = (MarketId(value as u16), value);
            let (first_fill_sequence, fee_rates) =
                (!value, FeeRates { maker_ppm, taker_ppm: value as u32 });
            batch.push_receipt(Some(FillsHeader {
                market,
                sequence,
                first_fill_sequence,
                fee_rates,
            }));
            let body = ReceiptBody::Fills { first_fill_sequence, fee_rates, fills: Vec::new() };
            expected.push(Receipt { market, sequence, body });
        }
        let body =
            ReceiptBody::Unlock { account: AccountId(9), asset: AssetId(8), atoms: u64::MAX };
        expected.push(Receipt { market: MarketId::UNLOCK, sequence: 7, body });
        batch.push_unlock(&expected[values.len()]);
        for step in 0..1_500 {
            let get_value = |divisor: usize| values[step / divisor % values.len()];
            let fill = Fill {
                maker_account: AccountId(get_value(1) as u32),
                maker_client_order_id: ClientOrderId(get_value(3)),
                taker_account: AccountId(get_value(5) as u32),
                taker_client_order_id: ClientOrderId(get_value(7)),
                taker_side: [Side::Buy, Side::Sell][step % 2],
                price_ticks: get_value(11),
                quantity_lots: get_value(13),
            };
            assert_eq!(count_fill_bytes(&fill), postcard::to_stdvec(&fill).unwrap().len());
            let index = step / 3 % values.len();
            batch.push_fill(index as u32, &fill);
            let ReceiptBody::Fills { fills, .. } = &mut expected[index].body else {
                unreachable!()
            };
            fills.push(fill);
        }
        let mut actual = Vec::new();
        batch.encode_receipts(|bytes| actual.push(bytes.to_vec()));
        assert_eq!(actual, expected.iter().map(Receipt::encode).collect::<Vec<_>>());
    }
}
