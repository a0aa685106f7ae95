//! Acks, expiries and batch shares follow from the final order log.
//!
//! The checkers learn of a block when a node stores it, which a node defers if it has no current
//! ledger and does not vote. Its claim is then checked once the block that it had committed is stored.

use bexley_types::{BlockHeight, Digest, Request, RequestAck, Tier, Timestamp};

use super::Checkers;
use crate::{
    cluster::NodeId,
    report::{CheckResult, require},
};

pub enum LogClaim {
    BatchShare(Digest),
    Ack(Request, RequestAck),
    /// The `log_time` of `RequestError::Expired`.
    Expiry(Timestamp),
}

/// The order log heights of the node that makes a claim.
#[derive(Clone, Copy, Default)]
pub struct LogHeights {
    pub committed: BlockHeight,
    /// The committed height when the process last did not vote. It must store each later block at once.
    pub deferrable: BlockHeight,
}

pub(super) struct EarlyClaim {
    node: NodeId,
    heights: LogHeights,
    claim: LogClaim,
}

impl Checkers {
    pub fn check_log_claim(
        &mut self,
        node: NodeId,
        heights: LogHeights,
        claim: LogClaim,
    ) -> CheckResult {
        self.early_claims.push(EarlyClaim { node, heights, claim });
        self.check_early_claims(false)
    }

    /// Returns a node with an ack that is not checked yet, so that its fills are unknown.
    pub fn find_unchecked_ack(&self) -> Option<NodeId> {
        self.early_claims.iter().find(|it| matches!(it.claim, LogClaim::Ack(..))).map(|it| it.node)
    }

    /// Unless `includes_unstored`, it skips a claim whose `deferrable` block no node has stored.
    pub fn check_early_claims(&mut self, includes_unstored: bool) -> CheckResult {
        let is_due = |it: &mut EarlyClaim| {
            includes_unstored || self.chains.has_block(Tier::OrderLog, it.heights.deferrable)
        };
        for EarlyClaim { node, heights, claim } in self.early_claims.extract_if(.., is_due) {
            match claim {
                LogClaim::BatchShare(digest) => require!(
                    (self.order_log.find_closing_height(&digest))
                        .is_some_and(|height| height <= heights.committed),
                    NoConflict,
                    "node {node} signs batch {digest}, which the order log did not close"
                ),
                LogClaim::Expiry(log_time) => require!(
                    self.chains.has_log_time(log_time, heights.committed),
                    Retries,
                    "node {node} reports an expiry at {log_time}, which the order log has not reached"
                ),
                LogClaim::Ack(request, ack) => {
                    let expected = self.order_log.find_result(&request);
                    require!(
                        expected == Some(&ack) && ack.log_height <= heights.committed,
                        AckedFills,
                        "node {node} acks {ack:?}, but the order log's result is {expected:?}"
                    );
                    self.calls.record_acked_fills(&request, &ack);
                }
            }
        }
        Ok(())
    }
}
