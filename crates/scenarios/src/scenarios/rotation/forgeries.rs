//! Submits forged and stale batches while the ledger waits for a held batch.
//!
//! Each forgery has one defect, and must be refused for that defect. A client submits it, and a
//! matcher delivers it as a peer. The genuine batch then settles by each of these paths.

use anyhow::{Context, Result};
use bexley_types::{
    BatchHeader, CertifiedBatch, ChainId, Epoch, LedgerTime, MatcherSet, ReceiptBatch, Timestamp,
};

use crate::{
    forgery::{SetKeys, change_amount, change_header},
    harness::Harness,
    node::control::FaultCommand,
};

/// Parts of the validators' reasons.
const FEW_SIGNERS: &str = "quorum";
const BAD_SIGNATURE: &str = "signature";
const NOT_IN_SEAL: &str = "no seal lists";

/// The time that a leader gets to propose a delivered forgery.
const EXPOSURE_BLOCK_COUNT: u64 = 3;

struct Forgery {
    description: String,
    certified: CertifiedBatch,
    expected_reason: &'static str,
}

fn create_forgery(
    description: impl ToString,
    certified: CertifiedBatch,
    expected_reason: &'static str,
) -> Forgery {
    Forgery { description: description.to_string(), certified, expected_reason }
}

/// `changed_amount_reason` depends on whether the epoch is sealed.
fn list_common_forgeries(
    harness: &Harness,
    keys: &SetKeys,
    genuine: &CertifiedBatch,
    changed_amount_reason: &'static str,
) -> Result<Vec<Forgery>> {
    let (batch, short_count) = (&genuine.batch, keys.get_quorum_size() - 1);
    let changed = CertifiedBatch { batch: change_amount(batch), ..genuine.clone() };
    let foreign = change_header(batch, |header| header.chain_id = ChainId(rand::random()));
    let replayed = harness.lock_history().certified_batches.last().cloned();
    Ok(vec![
        create_forgery(
            format!("{short_count} signers"),
            keys.certify_with(batch, 0..short_count),
            FEW_SIGNERS,
        ),
        create_forgery(
            "a signer counted twice",
            keys.certify_with(batch, (0..short_count).chain([0])),
            BAD_SIGNATURE,
        ),
        create_forgery(
            "signed by non-members",
            keys.create_outsiders().certify_with_all(batch),
            BAD_SIGNATURE,
        ),
        create_forgery("a changed amount", changed, changed_amount_reason),
        create_forgery("from another chain", keys.certify_with_all(&foreign), "another chain"),
        create_forgery("a replay", replayed.context("no batch has settled")?, "already consumed"),
    ])
}

/// Returns a new batch of `epoch` at the position of `batch`, with valid signatures of all `keys`.
fn create_backdated(keys: &SetKeys, epoch: Epoch, batch: &ReceiptBatch, position: &str) -> Forgery {
    let backdated = change_header(&change_amount(batch), |header| {
        let (deadline, log_time) =
            (LedgerTime(header.deadline.0 - 1), Timestamp(header.log_time.0 - 1));
        *header = BatchHeader { epoch, deadline, log_time, ..*header };
    });
    let description =
        format!("backdated, signed with all {} retired keys, {position}", keys.signers.len());
    create_forgery(description, keys.certify_with_all(&backdated), NOT_IN_SEAL)
}

pub async fn check_before_seal(harness: &Harness, set: &MatcherSet) -> Result<()> {
    let (keys, genuine) =
        (SetKeys::load(harness.get_cluster(), set)?, harness.get_held_batch().await?);
    let forgeries = list_common_forgeries(harness, &keys, &genuine, BAD_SIGNATURE)?;
    check_refusals(harness, set, "before the seal", &forgeries).await
}

pub async fn check_after_seal(
    harness: &Harness,
    old_set: &MatcherSet,
    new_set: &MatcherSet,
) -> Result<()> {
    let [old_keys, new_keys] =
        [old_set, new_set].map(|set| SetKeys::load(harness.get_cluster(), set));
    let (old_keys, new_keys, genuine) = (old_keys?, new_keys?, harness.get_held_batch().await?);
    let seal = harness.lock_history().seals[&old_set.epoch].1.clone();
    let successor = change_header(&genuine.batch, |header| {
        (header.epoch, header.batch_sequence) = (new_set.epoch, seal.next_batch_sequence);
        header.parent_digest = seal.last_header_digest;
    });
    let new_for_old = SetKeys { set_digest: old_keys.set_digest, ..new_keys.clone() };
    let old_for_new = SetKeys { set_digest: new_keys.set_digest, ..old_keys.clone() };
    let preempting = change_header(&genuine.batch, |header| header.epoch = new_set.epoch);
    let mut forgeries = list_common_forgeries(harness, &old_keys, &genuine, NOT_IN_SEAL)?;
    forgeries.extend([
        create_forgery(
            "the new set for the old epoch",
            new_for_old.certify_with_all(&genuine.batch),
            BAD_SIGNATURE,
        ),
        create_forgery(
            "the old set for the new epoch",
            old_for_new.certify_with_all(&successor),
            BAD_SIGNATURE,
        ),
        create_forgery(
            "the new epoch ahead of the backlog",
            new_keys.certify_with_all(&preempting),
            NOT_IN_SEAL,
        ),
        create_backdated(
            &old_keys,
            old_set.epoch,
            &genuine.batch,
            "for the next unsettled sequence",
        ),
        create_backdated(&old_keys, old_set.epoch, &successor, "for the sequence after the seal"),
    ]);
    check_refusals(harness, old_set, "after the seal", &forgeries).await?;
    check_genuine_batches(harness, old_set, &old_keys).await
}

pub async fn check_after_backlog(harness: &Harness, old_set: &MatcherSet) -> Result<()> {
    let keys = SetKeys::load(harness.get_cluster(), old_set)?;
    harness.hold_batches().await?;
    let batch = harness.get_held_batch().await?.batch;
    let forgery = create_backdated(&keys, old_set.epoch, &batch, "for the next unsettled sequence");
    check_refusals(harness, old_set, "after the backlog", &[forgery]).await?;
    harness.release_batches().await
}

async fn check_refusals(
    harness: &Harness,
    senders: &MatcherSet,
    stage: &str,
    forgeries: &[Forgery],
) -> Result<()> {
    let (senders, _) = harness.split_matchers(senders);
    let held_sequence = harness.lock_history().get_next_batch_sequence();
    forgeries.iter().for_each(|forgery| harness.lock_history().add_forgery(&forgery.certified));
    // A validator keeps one batch per sender and sequence.
    for group in forgeries.chunks(senders.len()) {
        for (forgery, sender) in group.iter().zip(&senders) {
            harness
                .send_command(&[sender], FaultCommand::Deliver(forgery.certified.clone()))
                .await?;
        }
        harness.wait_for_blocks(EXPOSURE_BLOCK_COUNT).await?;
    }
    let validators = harness.connect_validators().await?;
    for Forgery { description, certified, expected_reason } in forgeries {
        let reasons = harness.submit_batch(&validators, certified).await?;
        let reasons = reasons.unwrap_or_else(|| vec!["a validator accepted it".into()]);
        let unexpected = reasons.iter().find(|reason| !reason.contains(expected_reason));
        let claim =
            format_args!("refused {stage}: {description} ({})", unexpected.unwrap_or(&reasons[0]));
        harness.report.check_claim(unexpected.is_none(), claim);
    }
    let is_unchanged = harness.lock_history().get_next_batch_sequence() == held_sequence;
    let claim =
        format_args!("delivered by matchers {stage}, none took batch_sequence {held_sequence}");
    harness.report.check_claim(is_unchanged, claim);
    Ok(())
}

/// Shows that the forgeries' paths and signing code work, and that no forgery blocks its sequence.
async fn check_genuine_batches(harness: &Harness, set: &MatcherSet, keys: &SetKeys) -> Result<()> {
    let (senders, _) = harness.split_matchers(set);
    for is_client in [false, true] {
        let batch = harness.get_held_batch().await?.batch;
        let certified = keys.certify_with(&batch, 0..keys.get_quorum_size());
        if is_client {
            harness.submit_batch(&harness.connect_validators().await?, &certified).await?;
        } else {
            harness.send_command(&senders[..1], FaultCommand::Deliver(certified)).await?;
        }
        harness.wait_for_batch(batch.get_header().batch_sequence + 1).await?;
    }
    let claim = "listed batches with a valid certificate settled by the same two paths";
    harness.report.check_claim(true, claim);
    Ok(())
}
