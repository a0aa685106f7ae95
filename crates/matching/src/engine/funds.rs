//! The locked funds that open orders and unresolved receipts have claimed.
//!
//! For an eligible account, `reserved + pending <= locked` in each asset, so every receipt is
//! funded whatever happens to any other. The table is derived from the orders and the receipts.

use bexley_types::{AccountId, Amount, AssetId, Fill, Market, Receipt, ReceiptBody, Side};

use crate::collections::{ShardedTable, UndoLog};

pub type BalanceKey = (AccountId, AssetId);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Claims {
    pub reserved: u64,
    pub pending: u64,
}

#[derive(Clone, Default)]
pub struct Funds {
    /// A resize drops the entries with no claim.
    table: ShardedTable<(BalanceKey, Claims), 512>,
    undo_log: UndoLog<(BalanceKey, Claims)>,
}

impl Funds {
    pub fn prefetch_claims(&self, key: BalanceKey) {
        self.table.prefetch_slot(self.table.hash_key(key));
    }

    pub fn get_claims(&self, key: BalanceKey) -> Claims {
        let entry = self.table.find_value(self.table.hash_key(key), |entry| entry.0 == key);
        entry.map(|entry| entry.1).unwrap_or_default()
    }

    pub fn update_claims(&mut self, key: BalanceKey, update: impl FnOnce(&mut Claims)) {
        let hash = self.table.hash_key(key);
        if let Some((_, claims)) = self.table.find_value_mut(hash, |entry| entry.0 == key) {
            self.undo_log.record_change(|| (key, *claims));
            return update(claims);
        }
        let mut claims = Claims::default();
        self.undo_log.record_change(|| (key, claims));
        update(&mut claims);
        self.table.insert_value(hash, (key, claims), |entry| entry.1 != Claims::default());
    }

    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for (key, previous) in self.undo_log.finish_recording(reverts) {
            self.update_claims(key, |claims| *claims = previous);
        }
    }

    pub fn add_pending(&mut self, (key, atoms): (BalanceKey, u64)) {
        self.update_claims(key, |claims| claims.pending = claims.pending.saturating_add(atoms));
    }

    pub fn release_pending(&mut self, debits: &[(BalanceKey, u64)]) {
        for group in debits.chunks(32) {
            group.iter().for_each(|(key, _)| self.prefetch_claims(*key));
            for (key, atoms) in group {
                self.update_claims(*key, |claims| claims.pending -= atoms);
            }
        }
    }
}

pub fn get_paid_asset(market: &Market, side: Side) -> AssetId {
    match side {
        Side::Buy => market.quote_asset,
        Side::Sell => market.base_asset,
    }
}

/// Returns what `side` pays, or `None` on overflow. Fees come out of the received asset.
pub fn compute_payment(market: &Market, side: Side, price_ticks: u64, lots: u64) -> Option<Amount> {
    match side {
        Side::Buy => market.compute_quote_amount(price_ticks, lots),
        Side::Sell => market.compute_base_amount(lots),
    }
}

/// Returns the taker's and the maker's debit, or `None` on overflow.
pub fn compute_fill_debits(market: &Market, fill: &Fill) -> Option<[(BalanceKey, u64); 2]> {
    let compute_debit = |account, side| {
        let payment = compute_payment(market, side, fill.price_ticks, fill.quantity_lots)?;
        Some(((account, get_paid_asset(market, side)), payment.0))
    };
    Some([
        compute_debit(fill.taker_account, fill.taker_side)?,
        compute_debit(fill.maker_account, fill.taker_side.get_opposite())?,
    ])
}

/// Returns `None` on a malformed receipt, an unlisted market or an overflow.
pub fn list_receipt_debits<'a>(
    markets: &[Market],
    encoded_receipts: impl Iterator<Item = &'a [u8]>,
) -> Option<Vec<(BalanceKey, u64)>> {
    let (mut debits, mut fills) = (Vec::new(), Vec::new());
    for bytes in encoded_receipts {
        let receipt = Receipt::decode_into(bytes, &mut fills)?;
        match receipt.body {
            ReceiptBody::Unlock { account, asset, atoms } => debits.push(((account, asset), atoms)),
            ReceiptBody::Fills { .. } => {
                let market = markets.get(usize::from(receipt.market.0))?;
                for fill in fills.drain(..) {
                    debits.extend(compute_fill_debits(market, &fill)?);
                }
            }
        }
    }
    Some(debits)
}
