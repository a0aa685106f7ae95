//! Requests an unlock or a move through the journal, and takes its outcome from verified blocks.

use std::time::Duration;

use anyhow::{Result, bail};
use bexley_client::{
    Client, ClientError, ReceiptStatus, SubmitError, Trader, check_idempotency_key,
};
use bexley_types::{
    AccountId, Action, ActionEffect, Amount, AssetId, BlockHeight, Digest, LedgerTime, Receipt,
    ReceiptBody, ReceiptOutcome, RejectionReason, SECOND_US, SignedRequest,
};
use serde::{Deserialize, Serialize};

use super::journal::{Journal, Stage};

const UNLOCK_TIMEOUT: Duration = Duration::from_secs(60);
/// Covers the difference between the matchers' and the validators' clocks.
const CLOCK_MARGIN_US: u64 = 60 * SECOND_US;

#[derive(Serialize, Deserialize)]
struct PendingUnlock {
    signed: SignedRequest,
    /// No earlier block holds the receipt.
    next_height: BlockHeight,
    /// Known after an ack.
    receipt_sequence: Option<u64>,
    /// The receipt cannot settle after this. It is known once the request has expired.
    settlement_deadline: Option<LedgerTime>,
}

type UnlockStage = Stage<PendingUnlock, ()>;

/// Returns the height at which the receipt settled. With `recipient`, the funds move there.
pub async fn unlock_once(
    client: &Client,
    trader: &Trader,
    mut journal: Journal,
    (asset, amount): (AssetId, Amount),
    recipient: Option<AccountId>,
) -> Result<BlockHeight> {
    let (account, atoms) = (trader.get_account_id(), amount.0);
    let (name, action, body) = match recipient {
        None => (
            "unlock",
            Action::Unlock { asset, amount },
            ReceiptBody::Unlock { account, asset, atoms },
        ),
        Some(recipient) => (
            "move",
            Action::MoveLocked { recipient, asset, amount },
            ReceiptBody::Move { account, recipient, asset, atoms },
        ),
    };
    let (mut pending, is_resumed) = match journal.read_stage(|_| Ok(()))? {
        UnlockStage::Executed { height, .. } => return Ok(height),
        Stage::Pending(pending) => (pending, true),
        Stage::Unsigned => {
            journal.idempotency_key.as_deref().map_or(Ok(()), check_idempotency_key)?;
            let pending = PendingUnlock {
                signed: trader.sign_actions(vec![action]),
                next_height: client.get_next_height(),
                receipt_sequence: None,
                settlement_deadline: None,
            };
            journal.write_stage(Stage::<_, ()>::Pending(&pending))?;
            (pending, false)
        }
    };
    if let Err(error) = pending.submit_request(client, is_resumed).await {
        journal.write_stage(UnlockStage::Unsigned)?;
        return Err(error.into());
    }
    if let Some(sequence) = pending.receipt_sequence {
        journal.write_stage(Stage::<_, ()>::Pending(&pending))?;
        journal.claim_digest(
            pending.compute_claim_digest(sequence),
            pending.signed.request.request_id,
        )?;
    }
    let (signed, lacks_ack) = (pending.signed.clone(), pending.receipt_sequence.is_none());
    let find_outcome = async {
        tokio::select! {
            outcome = pending.find_outcome(client, &journal, &body) => outcome,
            // The blocks show this only after `CLOCK_MARGIN_US` and the receipt TTL.
            true = client.confirm_request_expiry(&signed), if lacks_ack => ReceiptStatus::Expired,
        }
    };
    match tokio::time::timeout(UNLOCK_TIMEOUT, find_outcome).await {
        Ok(ReceiptStatus::Settled) if pending.receipt_sequence.is_none() => bail!(
            "the outcome is unknown: the request got no ack, so the equal {name} that settled at \
             height {} may be another client's; check `bexley account show`, and set a new \
             --idempotency-key to {name} again",
            pending.next_height
        ),
        Ok(ReceiptStatus::Settled) => {
            let height = pending.next_height;
            journal.write_execution(height, (), None)?;
            Ok(height)
        }
        Ok(status) => {
            journal.write_stage(UnlockStage::Unsigned)?;
            let cause = match status {
                ReceiptStatus::Rejected(reason) => format!("the ledger rejected it: {reason:?}"),
                ReceiptStatus::Void => "it is void after a forced closure".into(),
                _ => "it expired".into(),
            };
            bail!("the {name} did not settle, and moved no funds: {cause}")
        }
        Err(_) => {
            journal.write_stage(UnlockStage::Pending(pending))?;
            bail!(
                "the {name} is not final after {UNLOCK_TIMEOUT:?}, and may still settle; repeat \
                 the same command, which cannot {name} twice"
            )
        }
    }
}

impl PendingUnlock {
    /// Identifies the account's unlock receipt `sequence` in the journal.
    fn compute_claim_digest(&self, sequence: u64) -> Digest {
        let request = &self.signed.request;
        let identity = format!("unlock {} {} {sequence}", request.book_generation, request.account);
        Digest(blake3::hash(identity.as_bytes()).into())
    }

    /// Fails only if the request issues no receipt.
    async fn submit_request(
        &mut self,
        client: &Client,
        is_resumed: bool,
    ) -> Result<(), ClientError> {
        match client.submit_request(self.signed.clone()).await {
            Ok(ack) => {
                for result in ack.results {
                    if let ActionEffect::UnlockIssued { receipt_sequence }
                    | ActionEffect::MoveIssued { receipt_sequence } = result?
                    {
                        self.receipt_sequence = Some(receipt_sequence);
                    }
                }
                Ok(())
            }
            Err(error @ SubmitError::Rejected(_)) if !is_resumed => Err(error.into()),
            // A matcher that refused the request may have relayed it.
            Err(error) => {
                eprintln!("warning: {error}; searching the blocks for its receipt");
                Ok(())
            }
        }
    }

    /// Advances `next_height` to the block that determines the outcome.
    async fn find_outcome(
        &mut self,
        client: &Client,
        journal: &Journal,
        body: &ReceiptBody,
    ) -> ReceiptStatus {
        const NOT_CONSUMED: ReceiptOutcome =
            ReceiptOutcome::Rejected(RejectionReason::UnexpectedSequence);
        let mut blocks = client.stream_blocks(self.next_height);
        let expires_at = self.signed.request.expires_at.add_us(CLOCK_MARGIN_US);
        let receipt_ttl_us = client.get_genesis().parameters.receipt_ttl_us;
        loop {
            let block = blocks.recv().await;
            let is_own = |receipt: &Receipt| {
                receipt.body == *body
                    && match self.receipt_sequence {
                        Some(sequence) => sequence == receipt.sequence,
                        None => !journal.is_claimed(self.compute_claim_digest(receipt.sequence)),
                    }
            };
            // Without an ack, a receipt that failed may be another request's.
            let mut receipts = block.iter_receipts().filter(|entry| match self.receipt_sequence {
                Some(_) => entry.2 != NOT_CONSUMED,
                None => entry.2 == ReceiptOutcome::Settled,
            });
            if let Some((_, _, outcome)) = receipts.find(|entry| is_own(&entry.1)) {
                return outcome.into();
            }
            let header = block.block.get_header();
            let content = header.as_settlement().expect("the block is verified");
            if header.timestamp > expires_at {
                self.settlement_deadline.get_or_insert(content.ledger_clock.add_us(receipt_ttl_us));
            }
            if content.book_generation > self.signed.request.book_generation {
                return ReceiptStatus::Void;
            }
            if self.settlement_deadline.is_some_and(|deadline| content.ledger_clock > deadline) {
                return ReceiptStatus::Expired;
            }
            self.next_height = header.height.next();
        }
    }
}
