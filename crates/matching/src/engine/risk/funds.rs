//! The locked funds that open orders and unresolved receipts have claimed.
//!
//! For an eligible account, `reserved + pending <= locked` in each asset, so every receipt is
//! funded whatever happens to any other. The table holds only that sum, which a maker's fill leaves
//! unchanged. It is derived from the orders and the receipts.

use bexley_types::{AccountId, Amount, AssetId, Fill, Market, Receipt, ReceiptBody, Side};

use crate::collections::{ShardedTable, UndoLog};

pub type BalanceKey = (AccountId, AssetId);
/// The atoms that a receipt takes from a balance.
pub type Debit = (BalanceKey, u64);

/// Packed to 14 bytes, so that seven fit a bucket of two cache lines.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(2))]
struct Claim {
    account: AccountId,
    asset: AssetId,
    atoms: u64,
}

impl Claim {
    fn get_key(&self) -> BalanceKey {
        (self.account, self.asset)
    }
}

#[derive(Clone, Default)]
pub struct Funds {
    /// A resize drops the entries with no atoms.
    table: ShardedTable<Claim, 256, 7>,
    undo_log: UndoLog<Claim>,
}

impl Funds {
    #[inline]
    pub fn prefetch_claim(&self, key: BalanceKey) {
        self.table.prefetch_bucket(self.table.hash_key(key));
    }

    /// Returns `reserved + pending`.
    #[inline]
    pub fn get_claimed_atoms(&self, key: BalanceKey) -> u64 {
        let claim = self.table.find_value(self.table.hash_key(key), |claim| claim.get_key() == key);
        claim.map_or(0, |claim| claim.atoms)
    }

    #[inline]
    fn update_claim(&mut self, key: BalanceKey, update: impl FnOnce(u64) -> u64) {
        let hash = self.table.hash_key(key);
        let absent = Claim { account: key.0, asset: key.1, atoms: 0 };
        let is_live = |claim: &Claim| claim.atoms != 0;
        let claim = self.table.find_or_insert(hash, |it| it.get_key() == key, absent, is_live);
        self.undo_log.record_change(|| *claim);
        claim.atoms = update(claim.atoms);
    }

    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for Claim { account, asset, atoms } in self.undo_log.finish_recording(reverts) {
            self.update_claim((account, asset), |_| atoms);
        }
    }

    #[inline]
    pub fn add_claim(&mut self, (key, atoms): (BalanceKey, u64)) {
        self.update_claim(key, |claimed| claimed.saturating_add(atoms));
    }

    #[inline]
    pub fn release_claim(&mut self, (key, atoms): (BalanceKey, u64)) {
        self.update_claim(key, |claimed| claimed - atoms);
    }

    pub fn release_pending(&mut self, debits: &[Debit]) {
        for group in debits.chunks(64) {
            group.iter().for_each(|(key, _)| self.prefetch_claim(*key));
            group.iter().for_each(|debit| self.release_claim(*debit));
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

/// Returns what `account`, which is on `side` of `fill`, pays, or `None` on overflow.
pub fn compute_debit(
    market: &Market,
    fill: &Fill,
    account: AccountId,
    side: Side,
) -> Option<Debit> {
    let payment = compute_payment(market, side, fill.price_ticks, fill.quantity_lots)?;
    Some(((account, get_paid_asset(market, side)), payment.0))
}

/// Returns `None` on overflow.
#[inline]
pub fn compute_fill_debits(market: &Market, fill: &Fill) -> Option<[Debit; 2]> {
    Some([
        compute_debit(market, fill, fill.taker_account, fill.taker_side)?,
        compute_debit(market, fill, fill.maker_account, fill.taker_side.get_opposite())?,
    ])
}

/// Returns `None` on a malformed receipt, an unlisted market or an overflow.
pub fn list_receipt_debits<'a>(
    markets: &[Market],
    encoded_receipts: impl Iterator<Item = &'a [u8]>,
) -> Option<Vec<Debit>> {
    let (mut debits, mut fills) = (Vec::new(), Vec::new());
    for bytes in encoded_receipts {
        let receipt = Receipt::decode_into(bytes, &mut fills)?;
        match receipt.body {
            ReceiptBody::Unlock { account, asset, atoms }
            | ReceiptBody::Move { account, asset, atoms, .. } => {
                debits.push(((account, asset), atoms))
            }
            ReceiptBody::Safeguard { .. } => {}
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
