//! Decodes receipts without Serde, because every node decodes every fill.
//!
//! It accepts exactly what Postcard accepts, padded varints included.

use crate::{
    AccountId, AssetId, ClientOrderId, FeeRates, Fill, MarketId, Receipt, ReceiptBody, Safeguard,
    Side,
};

const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

pub(crate) struct ReceiptDecoder<'a> {
    bytes: &'a [u8],
    offset: usize,
}

impl<'a> ReceiptDecoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, offset: 0 }
    }

    pub fn read_id(&mut self) -> Option<(MarketId, u64)> {
        Some((MarketId(self.read_varint()?), self.read_varint()?))
    }

    /// Appends the fills to `fills`, and leaves the returned receipt's list empty.
    pub fn read_receipt(mut self, fills: &mut Vec<Fill>) -> Option<Receipt> {
        let (market, sequence) = self.read_id()?;
        let body = match self.read_varint::<u32>()? {
            0 => {
                let first_fill_sequence = self.read_varint()?;
                let maker_ppm = self.read_varint::<u32>()?.cast_signed();
                let fee_rates = FeeRates { maker_ppm, taker_ppm: self.read_varint()? };
                for _ in 0..self.read_varint::<u64>()? {
                    fills.push(self.read_fill()?);
                }
                ReceiptBody::Fills { first_fill_sequence, fee_rates, fills: Vec::new() }
            }
            1 => ReceiptBody::Unlock {
                account: AccountId(self.read_varint()?),
                asset: AssetId(self.read_varint()?),
                atoms: self.read_varint()?,
            },
            2 => ReceiptBody::Move {
                account: AccountId(self.read_varint()?),
                recipient: AccountId(self.read_varint()?),
                asset: AssetId(self.read_varint()?),
                atoms: self.read_varint()?,
            },
            3 => ReceiptBody::Safeguard {
                account: AccountId(self.read_varint()?),
                safeguard: self.read_safeguard()?,
            },
            _ => return None,
        };
        (self.offset == self.bytes.len()).then_some(Receipt { market, sequence, body })
    }

    fn read_safeguard(&mut self) -> Option<Safeguard> {
        let (safeguard, rest) = postcard::take_from_bytes(self.bytes.get(self.offset..)?).ok()?;
        self.offset = self.bytes.len() - rest.len();
        Some(safeguard)
    }

    #[inline(always)]
    fn read_fill(&mut self) -> Option<Fill> {
        Some(Fill {
            maker_account: AccountId(self.read_varint()?),
            maker_client_order_id: ClientOrderId(self.read_varint()?),
            taker_account: AccountId(self.read_varint()?),
            taker_client_order_id: ClientOrderId(self.read_varint()?),
            taker_side: *[Side::Buy, Side::Sell].get(self.read_varint::<u32>()? as usize)?,
            price_ticks: self.read_varint()?,
            quantity_lots: self.read_varint()?,
        })
    }

    /// Lengths vary at random, so a value of up to 8 bytes is decoded without a branch on them.
    #[inline(always)]
    fn read_varint<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let word = self.load_word();
        let last_bits = !word & CONTINUATION_BITS;
        let (value, byte_count) = if last_bits == 0 {
            read_long_varint(self.bytes.get(self.offset..)?)?
        } else {
            let mask = last_bits ^ last_bits.wrapping_sub(1);
            (pack_septets(word & mask), (last_bits.trailing_zeros() / 8 + 1) as usize)
        };
        self.offset += byte_count;
        let is_valid =
            byte_count <= (size_of::<T>() * 8).div_ceil(7) && self.offset <= self.bytes.len();
        T::try_from(value).ok().filter(|_| is_valid)
    }

    /// Returns the next 8 bytes. Those past the end have any value.
    #[inline(always)]
    fn load_word(&self) -> u64 {
        let Some(last_start) = self.bytes.len().checked_sub(8) else {
            let rest = self.bytes.iter().skip(self.offset);
            return rest.rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
        };
        let start = self.offset.min(last_start);
        let word = u64::from_le_bytes(*self.bytes[start..].first_chunk().expect("8 bytes remain"));
        word.wrapping_shr((self.offset.wrapping_sub(start) as u32).wrapping_mul(8))
    }
}

/// Concatenates the low 7 bits of each byte.
#[inline(always)]
fn pack_septets(word: u64) -> u64 {
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4
}

/// Returns the value and its length.
fn read_long_varint(bytes: &[u8]) -> Option<(u64, usize)> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    Some((value, bytes.len() - rest.len()))
}
