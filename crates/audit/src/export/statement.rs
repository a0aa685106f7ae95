//! Writes every change of one account's balances, from the audit's bookkeeping.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use bexley_cluster::Cluster;
use bexley_types::{
    AccountId, AssetId, BlockHeader, BlockHeight, client_protocol::AccountSelector,
};
use serde::Serialize;

use super::{
    table::{TableWriter, format_time},
    verified_chain::VerifiedChain,
};
use crate::{
    bookkeeping::{BalanceChange, Bookkeeper, Cause},
    chain::BlockChecker,
    history::load_genesis_ledger,
};

const HEADER: &str =
    "height,kind,asset,amount,balance,time,counterparty,market,fill_sequence,deposit_sequence";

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
    table: TableWriter,
    totals: BTreeMap<AssetId, i128>,
    is_open: bool,
}

impl Statement {
    /// Writes the balances after `header`, once.
    fn write_opening_balances(&mut self, header: &BlockHeader) -> Result<()> {
        if std::mem::replace(&mut self.is_open, true) {
            return Ok(());
        }
        let time = format_time(header.timestamp)?;
        for (asset, total) in self.totals.iter().filter(|(_, total)| **total != 0) {
            let row = (header.height.0, "opening_balance", asset.0, total, total, &time, [""; 4]);
            self.table.write_row(row)?;
        }
        Ok(())
    }

    fn apply_change(&mut self, header: &BlockHeader, change: BalanceChange) -> Result<()> {
        let BalanceChange { cause, asset, atoms, counterparty } = change;
        let total = self.totals.entry(asset).or_default();
        *total += atoms;
        if !self.is_open {
            return Ok(());
        }
        let (kind, fill, deposit_sequence) = match cause {
            Cause::Deposit { deposit_sequence } => ("deposit", None, Some(deposit_sequence)),
            Cause::Withdrawal => ("withdrawal", None, None),
            Cause::Transfer => ("transfer", None, None),
            Cause::Fill { market, fill_sequence } => {
                ("fill", Some((market.0, fill_sequence)), None)
            }
            Cause::Fee { market, fill_sequence } => ("fee", Some((market.0, fill_sequence)), None),
            Cause::Rebate { market, fill_sequence } => {
                ("rebate", Some((market.0, fill_sequence)), None)
            }
        };
        let references = (counterparty.map(|account| account.0), fill.unzip(), deposit_sequence);
        let time = format_time(header.timestamp)?;
        self.table.write_row((header.height.0, kind, asset.0, atoms, *total, time, references))
    }
}

pub fn export_statement(
    cluster: &Cluster,
    account: AccountId,
    Period { from, to }: Period,
    path: &Path,
) -> Result<StatementSummary> {
    ensure!(from.zip(to).is_none_or(|(from, to)| from < to), "--from is not before --to");
    let ledger = load_genesis_ledger(cluster)?;
    let view = ledger.get_account_view(AccountSelector::Id(account));
    let totals = (view.iter().flat_map(|view| &view.balances))
        .map(|row| (row.asset, i128::from(row.available.0) + i128::from(row.locked.0)))
        .collect();
    let mut statement =
        Statement { table: TableWriter::create(path, HEADER)?, totals, is_open: false };
    let mut bookkeeper = Bookkeeper::new(&ledger);
    bookkeeper.observe_account(account);
    let mut parent = BlockHeader::from_genesis(&cluster.genesis);
    let mut has_later_block = false;
    let mut chain = VerifiedChain::open(cluster, "Exporting the statement")?;
    while let Some(block) = chain.read_block()? {
        let header = block.block.get_header();
        let is_reached =
            |time: jiff::Timestamp| i128::from(header.timestamp.0) >= time.as_microsecond().into();
        has_later_block = to.is_some_and(is_reached);
        if has_later_block {
            break;
        } else if from.is_none_or(is_reached) {
            statement.write_opening_balances(&parent)?;
        }
        let content = header.as_settlement().context("a stored block is not a settlement block")?;
        (bookkeeper.check_block(&block, content))
            .map_err(|violation| anyhow!("block {} fails the audit: {violation}", header.height))?;
        bookkeeper
            .take_changes()
            .into_iter()
            .try_for_each(|it| statement.apply_change(header, it))?;
        parent = header.clone();
    }
    chain.verify_finality()?;
    let last_time = format_time(parent.timestamp)?;
    ensure!(
        to.is_none() || has_later_block,
        "--to is after the newest block, which is of {last_time}"
    );
    ensure!(bookkeeper.has_account(account), "account {account} does not exist at {last_time}");
    statement.write_opening_balances(&parent)?;
    let closing_balances =
        statement.totals.iter().map(|(asset, total)| (asset.0, total.to_string())).collect();
    Ok(StatementSummary {
        row_count: statement.table.finish()?,
        height: parent.height,
        closing_balances,
    })
}
