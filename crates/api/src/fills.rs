//! Fills, receipts and proofs.

use bexley_types::{self as types, ReceiptOutcome, encode_value};
use borsh::BorshSerialize;
use serde::Serialize;

use super::{FillId, Int128, LedgerTime, Level, Side, Uint64, json_types};
use crate::error::get_variant_name;

json_types! {
    /// Only `settled` moved funds, and only `certified` can change.
    #[derive(Copy)]
    pub enum FillStatus {
        Certified,
        Settled,
        Expired,
        Rejected,
        Void,
    }

    pub struct Fill {
        pub id: FillId,
        pub market: u16,
        pub fill_sequence: Uint64,
        pub status: FillStatus,
        /// Set for `rejected`.
        pub rejection_reason: Option<String>,
        /// The log time at which the fill's batch closed. Many fills share one.
        pub time_us: Uint64,
        pub price_ticks: Uint64,
        pub quantity_lots: Uint64,
        pub taker_side: Side,
        pub maker_account: u32,
        pub maker_client_order_id: Uint64,
        pub taker_account: u32,
        pub taker_client_order_id: Uint64,
        /// Each side pays its rate on the atoms that it receives, rounded up. A negative rate is a
        /// rebate: the maker gets it on the atoms that it pays, rounded down.
        pub maker_fee_ppm: i32,
        pub taker_fee_ppm: u32,
        /// In atoms of `maker_fee_asset`, and negative for a rebate. Only a settled fill pays it. These
        /// four are null if the gateway does not know the market yet, or the fill's amounts are invalid.
        pub maker_fee: Option<Int128>,
        pub maker_fee_asset: Option<u16>,
        pub taker_fee: Option<Int128>,
        pub taker_fee_asset: Option<u16>,
        pub epoch: Uint64,
        pub receipt_sequence: Uint64,
        /// The settlement block. Null for `certified` and `void`.
        pub height: Option<Uint64>,
    }

    /// A market's settled fills in one settlement block, summed by the taker's side and price.
    pub struct AggregatedTrades {
        pub market: u16,
        pub height: Uint64,
        pub fill_count: u32,
        /// The log time of the first fill.
        pub first_time_us: Uint64,
        /// The log time of the last fill.
        pub time_us: Uint64,
        pub last_price_ticks: Uint64,
        /// What takers bought, ascending by price, like `sells`.
        pub buys: Vec<Level>,
        pub sells: Vec<Level>,
    }

    pub struct FillPage {
        /// Final fills in match order.
        pub fills: Vec<Fill>,
        /// Pass it as the same parameter (`before` if there was none) for the next page. Null if
        /// there is no further fill now.
        pub next_cursor: Option<FillId>,
        /// On a page without a cursor: the newest fills that are certified and not yet final.
        pub certified: Vec<Fill>,
        /// The page reflects every settlement block up to this height. Releases before rules
        /// version 3 omit it.
        pub indexed_height: Option<Uint64>,
    }

    /// Consecutive settled fills of a pair that are in one market.
    #[derive(Copy)]
    pub struct MarketRun {
        pub market: u16,
        /// Null if the gateway had deleted that fill before it began to record runs.
        pub first_fill: Option<FillId>,
        /// Null for the same reason.
        pub last_fill: Option<FillId>,
    }

    pub struct MarketRuns {
        /// `runs` reflects every settlement block up to this height.
        pub indexed_height: Uint64,
        /// In match order. It is empty for a pair with one market.
        pub runs: Vec<MarketRun>,
        /// Whether runs beyond 4,096 are omitted.
        pub is_truncated: bool,
    }

    /// An aggregate BLS signature.
    pub struct Certificate {
        /// Indexes into the committee's members.
        pub signers: Vec<u16>,
        pub signature: String,
    }

    pub struct Receipt {
        /// 65535 for an unlock.
        pub market: u16,
        pub sequence: Uint64,
        /// A forced closure voids the unresolved receipts, and the next generation reuses their sequences.
        pub book_generation: u32,
        pub epoch: Uint64,
        pub status: FillStatus,
        pub rejection_reason: Option<String>,
        pub height: Uint64,
        pub batch_sequence: Uint64,
        pub batch_digest: String,
        pub deadline_ledger_us: LedgerTime,
        /// The same value as `deadline_ledger_us`. It is not a Unix time.
        #[schema(deprecated)]
        pub deadline_us: Uint64,
        /// The batch whose header `certificate` signs. It is this one or a hash-chain descendant.
        pub certified_batch_digest: String,
        pub certificate: Certificate,
        pub fills: Vec<Fill>,
        pub unlock: Option<Unlock>,
        pub locked_move: Option<LockedMove>,
    }

    pub struct Unlock {
        pub account: u32,
        pub asset: u16,
        pub amount: Uint64,
    }

    /// A move of locked funds within a family.
    pub struct LockedMove {
        pub account: u32,
        pub recipient: u32,
        pub asset: u16,
        pub amount: Uint64,
    }

    /// A protocol structure in both of its encodings.
    pub struct Encoded {
        /// The format of the command line's files, in which integers other than amounts are
        /// JSON numbers. In a proof, one above 2^53 - 1 is `{"uint64": "DIGITS"}`.
        #[schema(value_type = Object)]
        pub json: serde_json::Value,
        /// Hexadecimal.
        pub borsh: String,
    }
}

impl FillStatus {
    /// Returns the status and the rejection reason.
    pub fn describe_outcome(outcome: ReceiptOutcome) -> (Self, Option<String>) {
        match outcome {
            ReceiptOutcome::Settled => (Self::Settled, None),
            ReceiptOutcome::Expired => (Self::Expired, None),
            ReceiptOutcome::Rejected(reason) => (Self::Rejected, Some(get_variant_name(&reason))),
        }
    }
}

impl From<&types::AggregateCertificate> for Certificate {
    fn from(certificate: &types::AggregateCertificate) -> Self {
        Self {
            signers: certificate.signers.iter().map(|member| member.0).collect(),
            signature: certificate.signature.to_string(),
        }
    }
}

impl Encoded {
    pub fn new(value: &(impl Serialize + BorshSerialize)) -> Self {
        let json = serde_json::to_value(value).expect("protocol structures have a JSON form");
        Self { json, borsh: hex::encode(encode_value(value)) }
    }

    /// Like `new`, but `json` survives a tool that rounds numbers to doubles.
    pub fn from_proof(proof: &(impl Serialize + BorshSerialize)) -> Self {
        let mut encoded = Self::new(proof);
        crate::wide_integers::wrap_wide_integers(&mut encoded.json);
        encoded
    }
}
