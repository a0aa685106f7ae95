//! Answers clients' questions about the finalized ledger.

use std::sync::{Arc, Mutex};

use bexley_ledger::{LedgerHead, find_account_chunk};
use bexley_types::{
    AccountId, BalanceProof, BlockHeight, CheckpointHeader, Digest, PROOF_FORMAT_VERSION,
    RulesVersion, SnapshotId, Store, Tier,
    client_protocol::{CallError, IdRange, LedgerPage, Query, Response},
    decode_value,
    merkle::{MerkleTree, hash_leaf},
};

use super::{SettlementApplication, SettlementChain, unstored_checkpoints::UnstoredCheckpoint};
use crate::{
    Caller, JobPriority, ProvenBlock, chain::Application, completion::Completion, context::Context,
};

/// The replica's thread copies up to this many assets and markets for a query, in about 0.1 ms.
const MAX_INLINE_COUNT: u16 = 1_024;

/// The last `listings_digest`, with the `next_governance_nonce` and the rules version that determine it.
#[derive(Clone, Default)]
pub(super) struct ListingsDigestCache(Arc<Mutex<Option<(u64, RulesVersion, Digest)>>>);

impl ListingsDigestCache {
    /// `head` is finalized.
    fn create_page(&self, head: &LedgerHead, assets: IdRange, markets: IdRange) -> LedgerPage {
        let (view, (asset_count, market_count)) =
            (head.get_page_view(assets, markets), head.count_listings());
        let key = (view.next_governance_nonce, view.rules_version);
        let mut cached = self.0.lock().expect("a panic stops the node");
        cached.take_if(|(nonce, version, _)| (*nonce, *version) != key);
        let &mut (.., listings_digest) =
            cached.get_or_insert_with(|| (key.0, key.1, head.get_view().compute_listings_digest()));
        LedgerPage { view, asset_count, market_count, listings_digest }
    }
}

/// Returns `None` if the response follows later.
fn answer_whole_ledger(
    context: &mut Context<'_>,
    head: &LedgerHead,
    caller: Caller,
) -> Option<Response> {
    let (asset_count, market_count) = head.count_listings();
    if asset_count.max(market_count) <= MAX_INLINE_COUNT {
        return Some(Response::Ledger(Box::new(head.get_view())));
    }
    let head = head.clone();
    context.run_job(JobPriority::Read, move |_| {
        Completion::LedgerViewCreated(caller, Response::Ledger(Box::new(head.get_view())))
    });
    None
}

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
                return Ok(answer_whole_ledger(context, &executor.get_view().finalized, caller));
            }
            executor.submit_read(context, caller, |machine| {
                Response::Ledger(Box::new(machine.get_ledger().get_view()))
            });
            Ok(None)
        }
        Query::GetLedgerPage { assets, markets, min_height } => {
            chain.check_readable(ledger, min_height)?;
            let digests = ledger.get_listings_digests().clone();
            let create_response = move |head: &LedgerHead| {
                Response::LedgerPage(Box::new(digests.create_page(head, assets, markets)))
            };
            if executor.get_finalized_height() >= min_height
                && assets.count.max(markets.count) <= MAX_INLINE_COUNT
            {
                return Ok(Some(create_response(&executor.get_view().finalized)));
            }
            executor.submit_read(context, caller, move |machine| {
                create_response(&machine.get_ledger().create_finalized_head())
            });
            Ok(None)
        }
        Query::GetLastLedger => match chain.is_intact() {
            true => Ok(answer_whole_ledger(context, &executor.get_view().finalized, caller)),
            false => Err(CallError::Syncing),
        },
        Query::GetAccount { selector, min_height } => {
            let query = Query::GetAccountPage { selector, assets: IdRange::ALL, min_height };
            answer_ledger_query(context, chain, ledger, caller, query)
        }
        Query::GetAccountPage { selector, assets, min_height } => {
            chain.check_readable(ledger, min_height)?;
            executor.submit_read(context, caller, move |machine| {
                let ledger = machine.get_ledger();
                let account = ledger.get_account_page(selector, assets).map(Box::new);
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
        Query::GetLedgerSettings { assets, min_height } => {
            chain.check_readable(ledger, min_height)?;
            executor.submit_read(context, caller, move |machine| {
                Response::LedgerSettings(Box::new(machine.get_ledger().get_settings_page(assets)))
            });
            Ok(None)
        }
        Query::GetRegions { min_height } => {
            chain.check_readable(ledger, min_height)?;
            Ok(Some(Response::Regions(Box::new(ledger.get_view().finalized.get_regions_view()))))
        }
        Query::GetMarketControls { markets, min_height } => {
            chain.check_readable(ledger, min_height)?;
            let view = ledger.get_view().finalized.get_market_controls(markets);
            Ok(Some(Response::MarketControls(Box::new(view))))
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
