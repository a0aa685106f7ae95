//! Acks and batch shares follow from the final order log.
//!
//! The checkers learn of a block when a node stores it, which a node without a current ledger defers.
//! Its claim is then checked once the block that it had committed is stored.

use bexley_types::{BlockHeight, Digest, Request, RequestAck, Tier};

use super::Checkers;
use crate::{
    cluster::NodeId,
    report::{CheckResult, require},
};

pub enum LogClaim {
    BatchShare(Digest),
    Ack(Request, RequestAck),
}

pub(super) struct EarlyClaim {
    node: NodeId,
    committed_height: BlockHeight,
    claim: LogClaim,
}

impl Checkers {
    /// `committed_height` is that of the order log of `node`.
    pub fn check_log_claim(
        &mut self,
        node: NodeId,
        committed_height: BlockHeight,
        claim: LogClaim,
    ) -> CheckResult {
        self.early_claims.push(EarlyClaim { node, committed_height, claim });
        self.check_early_claims(self.chains.get_tip(Tier::OrderLog).height)
    }

    pub fn check_early_claims(&mut self, max_height: BlockHeight) -> CheckResult {
        for EarlyClaim { node, committed_height, claim } in
            self.early_claims.extract_if(.., |it| it.committed_height <= max_height)
        {
            match claim {
                LogClaim::BatchShare(digest) => require!(
                    (self.order_log.find_closing_height(&digest))
                        .is_some_and(|height| height <= committed_height),
                    NoConflict,
                    "node {node} signs batch {digest}, which the order log did not close"
                ),
                LogClaim::Ack(request, ack) => {
                    let expected = self.order_log.find_result(&request);
                    require!(
                        expected == Some(&ack) && ack.log_height <= committed_height,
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
