//! Writes every change of one account's balances, and checks their sum against a replayed ledger.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, ensure};
use bexley_cluster::Cluster;
use bexley_ledger::Ledger;
use bexley_types::{
    AccountId, Amount, AssetId, BalanceChange, BlockHeader, BlockHeight, ChangeKind,
    ExecutedTransaction, FillId, ReceiptBody, ReceiptOutcome, SettlementBlock, Timestamp,
    Withdrawal, client_protocol::AccountSelector,
};
use serde::Serialize;

use super::table::{TableWriter, escape_formula, format_time};
use crate::history::{
    ChainReader, CheckpointSource, Freshness, VerifiedChain, list_settlement_archives,
    load_anchored_validators,
};

const HEADER: &str = "height,kind,asset,amount,balance,time,counterparty,market,fill_sequence,\
                      deposit_sequence,payout_sequence,reference,book_generation";

/// Available plus locked atoms, without zero balances.
type Totals = BTreeMap<AssetId, i128>;

/// Selects the blocks whose timestamp is at least `from` and below `to`.
#[derive(Clone, Copy, Default)]
pub struct Period {
    pub from: Option<jiff::Timestamp>,
    pub to: Option<jiff::Timestamp>,
}

#[derive(Serialize)]
pub struct StatementSummary {
    pub row_count: u64,
    /// The last block that the statement covers.
    pub height: BlockHeight,
    /// Available plus locked atoms, as text, by asset.
    pub closing_balances: BTreeMap<u16, String>,
}

struct Statement {
    account: AccountId,
    table: TableWriter,
    /// `None` before the period.
    totals: Option<Totals>,
}

impl Statement {
    fn read_totals(&self, ledger: &Ledger) -> Option<Totals> {
        Some(ledger.get_account_view(AccountSelector::Id(self.account))?.iter_totals().collect())
    }

    /// Writes the balances of `ledger`, once.
    fn write_opening_balances(&mut self, ledger: &Ledger) -> Result<()> {
        if self.totals.is_some() {
            return Ok(());
        }
        let (height, time) = (ledger.get_height().0, format_time(ledger.get_timestamp())?);
        let totals = self.read_totals(ledger).unwrap_or_default();
        for (asset, total) in self.totals.insert(totals) {
            self.table.write_row((
                height,
                "opening_balance",
                asset.0,
                *total,
                *total,
                &time,
                [""; 7],
            ))?;
        }
        Ok(())
    }

    /// `ledger` has executed `block`.
    fn write_changes(
        &mut self,
        ledger: &Ledger,
        block: &SettlementBlock,
        decrypt_destination: &dyn Fn(&mut Withdrawal),
    ) -> Result<()> {
        let Some(totals) = &mut self.totals else { return Ok(()) };
        let BlockHeader { height, timestamp, .. } = *block.block.get_header();
        for mut change in list_changes(self.account, ledger, block) {
            if change.kind == ChangeKind::Withdrawal {
                let BalanceChange { account, asset, atoms, payout_sequence, .. } = change;
                let (amount, destination) = (Amount(atoms.unsigned_abs() as u64), change.reference);
                let mut withdrawal =
                    Withdrawal { account, asset, amount, destination, payout_sequence };
                decrypt_destination(&mut withdrawal);
                change.reference = withdrawal.destination;
            }
            let total = totals.entry(change.asset).or_default();
            *total += change.atoms;
            let fill = change.fill_id.map(|id| (id.market.0, id.fill_sequence));
            self.table.write_row((
                (height.0, change.kind, change.asset.0, change.atoms, *total),
                (format_time(timestamp)?, change.counterparty.map(|account| account.0)),
                (fill.unzip(), change.deposit_sequence, change.payout_sequence),
                (escape_formula(&change.reference), change.fill_id.map(|id| id.book_generation.0)),
            ))?;
        }
        Ok(())
    }
}

/// Returns those of the transactions, then of the moves, and then of the fills.
fn list_changes(
    account: AccountId,
    ledger: &Ledger,
    block: &SettlementBlock,
) -> Vec<BalanceChange> {
    let transactions = block.block.get_transactions().iter();
    let mut changes: Vec<_> =
        transactions.flat_map(ExecutedTransaction::list_balance_changes).collect();
    let fee_account = ledger.get_parameters().fee_account;
    let mut fill_changes = Vec::new();
    for (batch, receipt, outcome) in block.iter_receipts() {
        let move_changes =
            receipt.body.to_move_changes().filter(|_| outcome == ReceiptOutcome::Settled);
        changes.extend(move_changes.into_iter().flatten());
        let (ReceiptBody::Fills { fee_rates, .. }, ReceiptOutcome::Settled) =
            (&receipt.body, outcome)
        else {
            continue;
        };
        let (book_generation, market) = (batch.get_header().book_generation, receipt.market);
        for (fill_sequence, fill) in receipt.iter_fills() {
            if [fill.maker_account, fill.taker_account, fee_account].contains(&account) {
                let fill_id = FillId { book_generation, market, fill_sequence };
                let market = &ledger.get_markets()[usize::from(market.0)];
                fill_changes.extend(fill.iter_balance_changes(
                    fill_id,
                    market,
                    *fee_rates,
                    fee_account,
                ));
            }
        }
    }
    changes.append(&mut fill_changes);
    changes.retain(|change| change.account == account);
    changes
}

fn is_reached(timestamp: Timestamp, time: jiff::Timestamp) -> bool {
    i128::from(timestamp.0) >= time.as_microsecond().into()
}

/// Returns the last height whose block, by an archive's word, is before `time`, or else 0.
fn find_height_before(
    source: &CheckpointSource<'_>,
    time: Option<jiff::Timestamp>,
) -> Result<BlockHeight> {
    let Some(time) = time else { return Ok(BlockHeight(0)) };
    let (mut low, mut high) = (0, source.archives[0].height.0);
    while low < high {
        let middle = high - (high - low) / 2;
        match is_reached(source.read_header(BlockHeight(middle))?.timestamp, time) {
            true => high = middle - 1,
            false => low = middle,
        }
    }
    Ok(BlockHeight(low))
}

pub fn export_statement(
    cluster: &Cluster,
    freshness: Freshness,
    account: AccountId,
    Period { from, to }: Period,
    path: &Path,
    decrypt_destination: &dyn Fn(&mut Withdrawal),
) -> Result<StatementSummary> {
    ensure!(from.zip(to).is_none_or(|(from, to)| from < to), "--from is not before --to");
    let mut statement =
        Statement { account, table: TableWriter::create(path, HEADER)?, totals: None };
    let anchor = load_anchored_validators(cluster)?;
    // A final block after `to` proves that the period is complete.
    let freshness = if to.is_some() { Freshness::MayBeStale } else { freshness };
    let archives = list_settlement_archives(cluster, freshness)?;
    let source = CheckpointSource::new(cluster, &anchor, archives);
    let start = source.restore_published_state(find_height_before(&source, from)?)?;
    let is_before_period = |timestamp| from.is_some_and(|from| !is_reached(timestamp, from));
    let BlockHeader { height, timestamp, .. } = start.header;
    ensure!(
        height == BlockHeight(0) || is_before_period(timestamp),
        "the checkpoint of height {height} is not before the period"
    );
    let blocks = ChainReader::open_range(&source.archives, height, source.archives[0].height);
    let mut chain =
        VerifiedChain::resume(&anchor, &start, blocks.with_progress("Exporting the statement"))?;
    let (mut ledger, mut has_later_block) = (start.ledger, false);
    while let Some(block) = chain.read_block()? {
        let BlockHeader { height, timestamp, .. } = *block.block.get_header();
        has_later_block = to.is_some_and(|to| is_reached(timestamp, to));
        if has_later_block {
            break;
        } else if !is_before_period(timestamp) {
            statement.write_opening_balances(&ledger)?;
        }
        (ledger.apply_finalized_block(&block))
            .with_context(|| format!("block {height} is invalid"))?;
        statement.write_changes(&ledger, &block, decrypt_destination)?;
    }
    chain.verify_finality()?;
    let last_time = format_time(ledger.get_timestamp())?;
    ensure!(
        to.is_none() || has_later_block,
        "--to is after the newest block, which is of {last_time}"
    );
    ensure!(
        statement.totals.is_some() || has_later_block || from.is_none(),
        "--from is after the newest block, which is of {last_time}"
    );
    let expected = (statement.read_totals(&ledger))
        .with_context(|| format!("account {account} does not exist at {last_time}"))?;
    statement.write_opening_balances(&ledger)?;
    let mut totals = statement.totals.unwrap_or_default();
    let closing_balances =
        totals.iter().map(|(asset, total)| (asset.0, total.to_string())).collect();
    totals.retain(|_, total| *total != 0);
    ensure!(totals == expected, "the rows sum to {totals:?}, but the ledger has {expected:?}");
    let row_count = statement.table.finish()?;
    Ok(StatementSummary { row_count, height: ledger.get_height(), closing_balances })
}
