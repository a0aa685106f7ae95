//! Withdrawals and statements.

use bexley_types as types;

use crate::{ChangeKind, FillId, Int128, Uint64, WithdrawalStatus};

super::json_types! {
    /// A withdrawal that took effect.
    pub struct Withdrawal {
        /// Counts the withdrawals of all assets from 1. A proof does not cover it.
        pub withdrawal_sequence: Uint64,
        /// Counts the asset's withdrawals from 1. Null under rules version 1.
        pub payout_sequence: Option<Uint64>,
        pub account: u32,
        pub asset: u16,
        pub amount: Uint64,
        /// The account owner's text, or `encrypted:` and hexadecimal digits that only the issuer can read.
        pub destination: String,
        /// Of the transaction.
        pub digest: String,
        pub height: Uint64,
        pub time_us: Uint64,
        /// A `mismatched_refund` credited another account or amount. An `untracked` withdrawal
        /// executed under rules version 1, so the ledger cannot record its payment.
        pub status: WithdrawalStatus,
        /// The block in which the issuer marked it paid or refunded it.
        pub resolution_height: Option<Uint64>,
        /// The issuer's reference in that block.
        pub reference: Option<String>,
    }

    pub struct WithdrawalPage {
        pub withdrawals: Vec<Withdrawal>,
        pub next_cursor: Option<Uint64>,
    }

    /// For each asset, `opening` plus the `amount` of its rows equals `closing`.
    pub struct StatementPage {
        pub account: u32,
        pub opening: StatementBalances,
        pub rows: Vec<StatementRow>,
        /// The next page opens with these balances.
        pub closing: StatementBalances,
        pub next_cursor: Option<Uint64>,
    }

    /// An account's balances after the block `height`.
    pub struct StatementBalances {
        pub height: Uint64,
        pub time_us: Uint64,
        /// Ascending by asset, without zero balances.
        pub balances: Vec<AssetTotal>,
    }

    pub struct AssetTotal {
        pub asset: u16,
        /// Available plus locked atoms.
        pub balance: Int128,
    }

    pub struct StatementRow {
        pub height: Uint64,
        /// The time of the block.
        pub time_us: Uint64,
        pub kind: ChangeKind,
        pub asset: u16,
        /// Negative for a debit.
        pub amount: Int128,
        /// The asset's available plus locked atoms after this row.
        pub balance: Int128,
        pub counterparty: Option<u32>,
        pub fill_id: Option<FillId>,
        pub deposit_sequence: Option<Uint64>,
        pub payout_sequence: Option<Uint64>,
        /// The issuer's reference, or a withdrawal's destination. It may be empty.
        pub reference: String,
    }
}

impl StatementRow {
    pub fn new(
        (height, time): (types::BlockHeight, types::Timestamp),
        change: types::BalanceChange,
        balance: i128,
    ) -> Self {
        Self {
            height: Uint64(height.0),
            time_us: Uint64(time.0),
            kind: change.kind.into(),
            asset: change.asset.0,
            amount: Int128(change.atoms),
            balance: Int128(balance),
            counterparty: change.counterparty.map(|account| account.0),
            fill_id: change.fill_id.map(FillId),
            deposit_sequence: change.deposit_sequence.map(Uint64),
            payout_sequence: change.payout_sequence.map(Uint64),
            reference: change.reference,
        }
    }
}
