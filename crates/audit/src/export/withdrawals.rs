//! Writes the withdrawals that took effect, and whether their issuers have paid or refunded them.

use std::{collections::HashMap, path::Path, sync::Arc};

use anyhow::{Result, ensure};
use bexley_cluster::Cluster;
use bexley_types::{
    AssetId, Block, BlockHeight, Epoch, ExecutedTransaction, GovernanceOperation, Resolution,
    Transaction, TransactionEffect, ValidatorHandover, Withdrawal, WithdrawalProof,
};

use super::table::{TableWriter, escape_formula, format_time};
use crate::history::{Freshness, VerifiedChain, load_genesis_ledger};

const HEADER: &str = "withdrawal_sequence,height,account,asset,amount,destination,time,digest,\
                      payout_sequence,status,resolution_height,reference";

#[derive(Clone, Copy, Default)]
pub struct WithdrawalFilter {
    pub asset: Option<AssetId>,
    /// Selects the withdrawals with a greater `withdrawal_sequence`.
    pub after_sequence: u64,
}

/// Takes a `withdrawal_sequence`, its verified proof, and the handovers that the proof needs.
pub type ProofHandler<'a> =
    dyn FnMut(u64, WithdrawalProof, &[Arc<ValidatorHandover>]) -> Result<()> + 'a;

struct Row {
    withdrawal_sequence: u64,
    height: BlockHeight,
    time: String,
    digest: String,
    withdrawal: Withdrawal,
}

/// The resolution of each selected withdrawal and its height, by asset and `payout_sequence`.
type Resolutions = HashMap<(AssetId, u64), Option<(BlockHeight, Resolution)>>;

/// Returns the row count. The selected rows and their proofs are in memory, because a later block
/// can resolve any, and only the last block verifies them.
pub fn export_withdrawals(
    cluster: &Cluster,
    freshness: Freshness,
    filter: WithdrawalFilter,
    path: &Path,
    decrypt_destination: &dyn Fn(&mut Withdrawal),
    handle_proof: Option<&mut ProofHandler<'_>>,
) -> Result<u64> {
    let mut table = TableWriter::create(path, HEADER)?;
    let mut chain = VerifiedChain::open(cluster, freshness, "Exporting withdrawals")?;
    let (mut rows, mut resolutions, mut withdrawal_sequence) = (Vec::new(), Resolutions::new(), 0);
    let (mut proofs, mut listed_assets, mut max_withdrawn_asset) =
        (Vec::new(), ListedAssets::default(), None);
    while let Some(finalized) = chain.read_block()? {
        let block = &finalized.block;
        for (executed, index) in block.get_transactions().iter().zip(0..) {
            listed_assets.record_transaction(executed);
            let Some(withdrawal) = executed.to_withdrawal() else { continue };
            withdrawal_sequence += 1;
            let Withdrawal { asset, payout_sequence, .. } = withdrawal;
            max_withdrawn_asset = max_withdrawn_asset.max(Some(asset));
            if withdrawal_sequence <= filter.after_sequence
                || filter.asset.is_some_and(|only| only != asset)
            {
                continue;
            }
            if handle_proof.is_some() {
                let proof = WithdrawalProof::new(&finalized, index);
                proofs.push((withdrawal_sequence, proof, block.get_header().epoch));
            }
            resolutions.extend(payout_sequence.map(|sequence| ((asset, sequence), None)));
            rows.push(Row {
                withdrawal_sequence,
                height: block.get_header().height,
                time: format_time(block.get_header().timestamp)?,
                digest: executed.transaction.compute_digest().to_string(),
                withdrawal,
            });
        }
        record_resolutions(block, &mut resolutions);
    }
    chain.verify_finality()?;
    if let Some(asset) = filter.asset.filter(|asset| Some(*asset) > max_withdrawn_asset) {
        check_listing(cluster, asset, listed_assets)?;
    }
    if let Some(handle_proof) = handle_proof {
        let handovers = chain.get_validators().get_handovers(Epoch(0));
        for (withdrawal_sequence, proof, epoch) in proofs {
            handle_proof(withdrawal_sequence, proof, &handovers[..epoch.0 as usize])?;
        }
    }
    rows.iter_mut().for_each(|row| decrypt_destination(&mut row.withdrawal));
    rows.into_iter().try_for_each(|row| write_row(&mut table, row, &resolutions))?;
    table.finish()
}

/// What the blocks show of the number of assets.
#[derive(Clone, Copy, Default)]
struct ListedAssets {
    /// The last ID that an outcome states.
    last_id: Option<AssetId>,
    /// Those that a `ChangeListings` has listed since.
    later_count: usize,
}

impl ListedAssets {
    fn record_transaction(&mut self, executed: &ExecutedTransaction) {
        match (&executed.transaction, &executed.outcome) {
            (_, Ok(TransactionEffect::AssetListed { asset })) => {
                *self = Self { last_id: Some(*asset), later_count: 0 }
            }
            (Transaction::Governance { proposal, .. }, Ok(_)) => {
                let steps = proposal.operation.list_steps();
                self.later_count +=
                    steps.iter().filter_map(GovernanceOperation::get_listed_asset).count();
            }
            _ => {}
        }
    }
}

/// Assets are numbered in the order of their listing. Only the genesis snapshot has the first ones,
/// and this export does not require it.
fn check_listing(cluster: &Cluster, asset: AssetId, listed: ListedAssets) -> Result<()> {
    let earlier_count = match listed.last_id {
        Some(last_id) => usize::from(last_id.0) + 1,
        None if !cluster.get_genesis_snapshot_path().exists() => return Ok(()),
        None => load_genesis_ledger(cluster)?.get_view().assets.len(),
    };
    ensure!(
        usize::from(asset.0) < earlier_count + listed.later_count,
        "asset {asset} is not listed"
    );
    Ok(())
}

fn record_resolutions(block: &Block, resolutions: &mut Resolutions) {
    for resolution in block.get_transactions().iter().filter_map(ExecutedTransaction::to_resolution)
    {
        if let Some(entry) = resolutions.get_mut(&(resolution.asset, resolution.payout_sequence)) {
            *entry = Some((block.get_header().height, resolution));
        }
    }
}

fn write_row(table: &mut TableWriter, row: Row, resolutions: &Resolutions) -> Result<()> {
    let Withdrawal { account, asset, amount, ref destination, payout_sequence } = row.withdrawal;
    let entry = payout_sequence.and_then(|sequence| resolutions[&(asset, sequence)].as_ref());
    let (height, resolution) = entry.map(|(height, resolution)| (height.0, resolution)).unzip();
    let reference = resolution.map(|resolution| escape_formula(&resolution.reference));
    table.write_row((
        (row.withdrawal_sequence, row.height.0, account.0, asset.0, amount.0),
        (escape_formula(destination), &row.time, &row.digest, payout_sequence),
        (row.withdrawal.get_status(resolution), height, reference),
    ))
}
