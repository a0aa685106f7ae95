//! Writes the withdrawals that took effect, which their issuers must pay.

use std::path::Path;

use anyhow::Result;
use bexley_cluster::Cluster;
use bexley_types::{OwnerOperation, Transaction};

use super::{
    table::{TableWriter, escape_formula, format_time},
    verified_chain::VerifiedChain,
};

const HEADER: &str = "withdrawal_sequence,height,account,asset,amount,destination,time,digest";

/// Returns the row count.
pub fn export_withdrawals(cluster: &Cluster, path: &Path) -> Result<u64> {
    let mut chain = VerifiedChain::open(cluster, "Exporting withdrawals")?;
    let (mut table, mut withdrawal_sequence) = (TableWriter::create(path, HEADER)?, 0u64);
    while let Some(finalized) = chain.read_block()? {
        let block = &finalized.block;
        for executed in block.get_transactions().iter().filter(|it| it.outcome.is_ok()) {
            if let Transaction::Owner { command, .. } = &executed.transaction
                && let OwnerOperation::Withdraw { asset, amount, destination } = &command.operation
            {
                withdrawal_sequence += 1;
                table.write_row((
                    withdrawal_sequence,
                    block.get_header().height.0,
                    command.account.0,
                    asset.0,
                    amount.0,
                    escape_formula(destination),
                    format_time(block.get_header().timestamp)?,
                    executed.transaction.compute_digest().to_string(),
                ))?;
            }
        }
    }
    chain.verify_finality()?;
    table.finish()
}
