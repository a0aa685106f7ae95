//! Answers clients' questions about the finalized ledger.

use bexley_ledger::find_account_chunk;
use bexley_types::{
    AccountId, BalanceProof, BlockHeight, CheckpointHeader, PROOF_FORMAT_VERSION, SnapshotId,
    Store, Tier,
    client_protocol::{CallError, Query, Response},
    decode_value,
    merkle::{MerkleTree, hash_leaf},
};

use super::{SettlementApplication, SettlementChain, unstored_checkpoints::UnstoredCheckpoint};
use crate::{
    Caller, JobPriority, ProvenBlock, chain::Application, completion::Completion, context::Context,
};

/// Returns `None` if the response follows later.
pub(crate) fn answer_ledger_query(
    context: &mut Context<'_>,
    chain: &SettlementChain,
    ledger: &SettlementApplication,
    caller: Caller,
    query: Query,
) -> Result<Option<Response>, CallError> {
    let executor = ledger.get_executor();
    match query {
        Query::GetLedger { min_height } => {
            chain.check_readable(ledger, min_height)?;
            if executor.get_finalized_height() >= min_height {
                let view = executor.get_view().finalized.get_view();
                return Ok(Some(Response::Ledger(Box::new(view))));
            }
            executor.submit_read(context, caller, |machine| {
                Response::Ledger(Box::new(machine.get_ledger().get_view()))
            });
            Ok(None)
        }
        Query::GetLastLedger => match chain.is_intact() {
            true => Ok(Some(Response::Ledger(Box::new(executor.get_view().finalized.get_view())))),
            false => Err(CallError::Syncing),
        },
        Query::GetAccount { selector, min_height } => {
            chain.check_readable(ledger, min_height)?;
            executor.submit_read(context, caller, move |machine| {
                let ledger = machine.get_ledger();
                let account = ledger.get_account_view(selector).map(Box::new);
                Response::Account { height: ledger.get_height(), account }
            });
            Ok(None)
        }
        Query::GetIdempotencyRecord { sender, idempotency_key, min_height } => {
            chain.check_readable(ledger, min_height)?;
            executor.submit_read(context, caller, move |machine| {
                let ledger = machine.get_ledger();
                Response::IdempotencyRecord {
                    height: ledger.get_height(),
                    timestamp: ledger.get_finalized_timestamp(),
                    record: ledger.get_idempotency_record(sender, idempotency_key),
                }
            });
            Ok(None)
        }
        Query::GetLedgerSettings { min_height } => {
            chain.check_readable(ledger, min_height)?;
            executor.submit_read(context, caller, |machine| {
                Response::LedgerSettings(Box::new(machine.get_ledger().get_settings_view()))
            });
            Ok(None)
        }
        Query::GetRegions { min_height } => {
            chain.check_readable(ledger, min_height)?;
            Ok(Some(Response::Regions(Box::new(ledger.get_view().finalized.get_regions_view()))))
        }
        Query::GetAccountSettings { account, min_height } => {
            chain.check_readable(ledger, min_height)?;
            executor.submit_read(context, caller, move |machine| {
                let ledger = machine.get_ledger();
                let settings = ledger.get_account_settings(account);
                Response::AccountSettings { height: ledger.get_height(), settings }
            });
            Ok(None)
        }
        Query::GetNextReceiptSequence { market, min_height } => {
            chain.check_readable(ledger, min_height)?;
            executor.submit_read(context, caller, move |machine| {
                let ledger = machine.get_ledger();
                let sequence = ledger.get_finalized_receipt_sequence(market);
                Response::NextReceiptSequence { height: ledger.get_height(), sequence }
            });
            Ok(None)
        }
        Query::GetBalanceProof { account } => {
            chain.check_readable(ledger, BlockHeight(0))?;
            let tip = chain.get_tip().ok_or(CallError::Syncing)?.clone();
            let unstored =
                executor.get_view().unstored_checkpoints.find_published(tip.block.get_header());
            context.run_job(JobPriority::Read, move |store| {
                let response = read_balance_proof(store, unstored.as_deref(), tip, account)
                    .map_or_else(
                        || {
                            let reason = format!(
                                "this node holds no published checkpoint with account {account}"
                            );
                            Response::Error(CallError::Unavailable { reason })
                        },
                        |proof| Response::BalanceProof(Box::new(proof)),
                    );
                Completion::BalanceProofRead(caller, response)
            });
            Ok(None)
        }
        Query::GetFinalHeader { tier: Tier::Settlement } => chain.answer_header_query().map(Some),
        Query::GetStoredHeights { tier: Tier::Settlement } => {
            chain.answer_heights_query(context).map(Some)
        }
        Query::GetHandovers { first_epoch } => {
            let page = ledger.get_tracker().get_history().get_handover_page(first_epoch);
            Ok(Some(Response::Handovers(page)))
        }
        _ => Err(CallError::Unsupported),
    }
}

fn read_balance_proof(
    store: &dyn Store,
    unstored: Option<&UnstoredCheckpoint>,
    tip: ProvenBlock,
    account: AccountId,
) -> Option<BalanceProof> {
    let header = tip.block.get_header().clone();
    let id = SnapshotId { tier: Tier::Settlement, height: header.checkpoints.published?.height };
    let (manifest, chunk_index, chunk) = match unstored {
        Some(checkpoint) => {
            let chunk = checkpoint.ledger.encode_account_chunk(account)?;
            let (manifest, digest) = (checkpoint.compute_manifest(), hash_leaf(&chunk));
            let index = manifest.iter().position(|leaf| *leaf == digest)?;
            (manifest, index as u32, chunk)
        }
        None => {
            // A checkpoint's header precedes the ledger's own chunks.
            let (manifest, offset) =
                (store.read_snapshot_manifest(id)?, u32::from(id != SnapshotId::GENESIS));
            let chunk_count = (manifest.len() as u32).saturating_sub(offset);
            let read_chunk = |index| store.read_snapshot_chunk(id, index + offset);
            let (index, chunk) = find_account_chunk(account, chunk_count, read_chunk)?;
            (manifest, index + offset, chunk)
        }
    };
    let tree = MerkleTree::new(manifest);
    let checkpoint_header = if id == SnapshotId::GENESIS {
        None
    } else {
        let header = match unstored {
            Some(checkpoint) => checkpoint.header.clone(),
            None => decode_value(&store.read_snapshot_chunk(id, 0)?).ok()?,
        };
        Some(CheckpointHeader { header, path: tree.create_path(0) })
    };
    Some(BalanceProof {
        protocol_version: PROOF_FORMAT_VERSION,
        account,
        header,
        proof: tip.proof,
        chunk,
        path: tree.create_path(chunk_index),
        checkpoint_header,
    })
}
