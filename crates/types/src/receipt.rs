//! Receipts and their outcomes.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AssetId, BookGeneration, ClientOrderId, DecodeError, FeeRates, MarketId, Side,
    receipt_decoder::ReceiptDecoder, wire_types,
};

/// A fill takes at most 51 bytes, so a receipt's length fits its `u16` prefix.
pub const MAX_FILLS_PER_RECEIPT: usize = 512;

/// One market's consecutive fills, or one unlock, move or safeguard. Its batch header binds the chain, the epoch and
/// the deadline, and its ID is `(epoch, market, sequence)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub market: MarketId,
    /// Counts from 0 in each market, across epochs and generations.
    pub sequence: u64,
    pub body: ReceiptBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptBody {
    Fills {
        first_fill_sequence: u64,
        fee_rates: FeeRates,
        fills: Vec<Fill>,
    },
    /// Only in the market `MarketId::UNLOCK`.
    Unlock {
        account: AccountId,
        asset: AssetId,
        atoms: u64,
    },
    /// Moves locked funds within a family. Only in the market `MarketId::UNLOCK`.
    Move {
        account: AccountId,
        recipient: AccountId,
        asset: AssetId,
        atoms: u64,
    },
    /// It moves no funds, so the ledger records it even if it has expired. Only in the market
    /// `MarketId::UNLOCK`.
    Safeguard {
        account: AccountId,
        safeguard: Safeguard,
    },
}

/// The matching state of an account that a forced closure restores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Safeguard {
    /// The log time of the scheduled cancel-all that has no signer, or 0 without one.
    Schedule { trigger_at_us: u64 },
    /// `next_nonce` is the account's, in the matchers' copy of the ledger.
    Suspension { public_key: [u8; 32], next_nonce: u64 },
    /// Like `Schedule`, for the one that `public_key` signed.
    KeySchedule { public_key: [u8; 32], trigger_at_us: u64 },
}

wire_types! {
    #[derive(Copy)]
    pub struct Fill {
        pub maker_account: AccountId,
        pub maker_client_order_id: ClientOrderId,
        pub taker_account: AccountId,
        pub taker_client_order_id: ClientOrderId,
        pub taker_side: Side,
        pub price_ticks: u64,
        pub quantity_lots: u64,
    }

    /// Identifies a fill in every stream, query and proof.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub struct FillId {
        pub book_generation: BookGeneration,
        pub market: MarketId,
        /// Counts from 1 in each market and generation.
        pub fill_sequence: u64,
    }

    #[derive(Copy)]
    pub enum ReceiptOutcome {
        Settled,
        Expired,
        Rejected(RejectionReason),
    }

    #[derive(Copy, thiserror::Error)]
    pub enum RejectionReason {
        #[error("the receipt is malformed")]
        Malformed,
        #[error("the market is not listed")]
        UnknownMarket,
        #[error("the sequence is not the market's next")]
        UnexpectedSequence,
        #[error("an account does not exist")]
        UnknownAccount,
        #[error("a fee rate exceeds max_fee_rate_ppm, or the rebate exceeds the taker's rate")]
        FeeRateTooHigh,
        #[error("an amount overflows")]
        Overflow,
        #[error("the deadline is after an account's lock_deadline")]
        LockDeadlineTooNear,
        #[error("an account has insufficient locked funds")]
        InsufficientLockedFunds,
    }
}

impl Receipt {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("writing to a Vec cannot fail")
    }

    /// Decodes all of `bytes`. The ledger checks the values.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut decoded_fills = Vec::new();
        let mut receipt = Self::decode_into(bytes, &mut decoded_fills).ok_or_else(|| {
            DecodeError::new::<Self>(format!("{} bytes are not one Postcard value", bytes.len()))
        })?;
        if let ReceiptBody::Fills { fills, .. } = &mut receipt.body {
            *fills = decoded_fills;
        }
        Ok(receipt)
    }

    /// Like `decode`, but appends the fills to `fills`, even on failure, and leaves the receipt's
    /// own list empty.
    pub fn decode_into(bytes: &[u8], fills: &mut Vec<Fill>) -> Option<Self> {
        ReceiptDecoder::new(bytes).read_receipt(fills)
    }

    /// Decodes only `market` and `sequence`, which a receipt with a malformed body still has.
    pub fn decode_id(bytes: &[u8]) -> Option<(MarketId, u64)> {
        ReceiptDecoder::new(bytes).read_id()
    }

    /// Yields each fill with its `fill_sequence`.
    pub fn iter_fills(&self) -> impl Iterator<Item = (u64, &Fill)> {
        let (first_fill_sequence, fills) = match &self.body {
            ReceiptBody::Fills { first_fill_sequence, fills, .. } => {
                (*first_fill_sequence, fills.as_slice())
            }
            ReceiptBody::Unlock { .. }
            | ReceiptBody::Move { .. }
            | ReceiptBody::Safeguard { .. } => (0, [].as_slice()),
        };
        (first_fill_sequence..=u64::MAX).zip(fills)
    }
}
