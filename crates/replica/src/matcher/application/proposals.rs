//! The rules of an order log proposal, for its leader and for its voters.
//!
//! Settlement blocks come first and in height order, then request batches. A block after the end
//! of its epoch is empty. Requests execute before their block's settlement blocks, so a block whose
//! parent has a stale ledger holds no request other than cancels.

use std::{collections::BTreeSet, sync::Arc};

use bexley_types::{
    Block, BlockContent, BlockHeader, BlockHeight, LogPayload, MAX_PAYLOADS_PER_BLOCK,
    OrderLogContent, Payload, RequestBatch, RulesVersion, SECOND_US, SettlementBlock, Timestamp,
    View,
};

use super::{DiskShortage, OrderLogApplication, OrderLogEvent};
use crate::{
    chain::{Branch, CompleteBlock, Verdict},
    context::Context,
    list_limits::MAX_LEADING_PAYLOAD_BYTES,
    matcher::request_pool::{CheckState, has_orders},
};

/// The actions of a block's payloads, apart from the last one, stay below this count. One can be as short
/// as 2 bytes. Executing them takes about 50 ms.
const MAX_LOG_BLOCK_ACTION_COUNT: usize = 32_768;
/// With the limit on bytes, this keeps a block's frame under `PeerLimits::max_frame_bytes`.
const MAX_SETTLEMENT_BLOCKS_PER_BLOCK: usize = 32;
/// The last votes of a view bring batches, which would otherwise wait for a whole further view.
const MAX_CHECK_WAIT_US: u64 = 1_500;
/// How long a final settlement block may be missing from the ledger on which a leader proposes orders,
/// in addition to two block intervals.
const MAX_LEDGER_LAG_US: u64 = SECOND_US;
/// A voter allows twice that, because it may get the block earlier, and sees the proposal later.
const VOTER_LAG_FACTOR: u64 = 2;
/// The block interval is the shortest between this many blocks, so that a stall does not raise it.
const RECENT_TIMESTAMP_COUNT: usize = 5;
const MAX_BLOCK_INTERVAL_US: u64 = 10 * SECOND_US;

fn get_content(header: &BlockHeader) -> OrderLogContent {
    *header.as_order_log().expect("the order log holds order log blocks")
}

fn count_actions(payload: &LogPayload) -> usize {
    match payload {
        LogPayload::Requests(batch) => batch.count_actions(),
        LogPayload::Settlement(_) => 0,
    }
}

fn contains_orders(payloads: &[LogPayload]) -> bool {
    payloads.iter().any(|it| matches!(it, LogPayload::Requests(batch) if has_orders(batch)))
}

fn is_after_end(parent: &BlockHeader, header: &BlockHeader) -> bool {
    parent.ends_epoch() && parent.epoch == header.epoch
}

impl OrderLogApplication {
    /// Returns whether this node would vote for no order on the engine's current ledger.
    pub fn is_engine_ledger_stale(&self, context: &Context<'_>) -> bool {
        self.is_ledger_stale(context, self.get_view().position.settlement_height, VOTER_LAG_FACTOR)
    }

    /// Returns whether the engine's lease has ended by `time`, or by the log's time if that is later.
    pub fn has_lease_ended(&self, time: Timestamp) -> bool {
        let view = self.get_view();
        view.lease_end.is_some_and(|lease_end| time.max(view.position.log_time) > lease_end)
    }

    /// Returns whether `batch` has an action that nodes without the next rules cannot decode. The
    /// engine's rules are final, so every later block has them too.
    fn has_inactive_action(&self, batch: &RequestBatch) -> bool {
        // Released voters accept every action up to version 3, whichever rules are active.
        let max_version = self.get_view().rules_version.max(RulesVersion::V3);
        batch.get_required_rules_version() > max_version
    }

    fn get_max_block_bytes(&self) -> usize {
        self.get_view().rules_version.get_config().max_log_block_bytes
    }

    /// Returns whether the settlement block after `height` has been final for over `lag_factor` times
    /// the leader's limit. A block that arrives during a catch-up may have any age. A halted chain causes no lag.
    fn is_ledger_stale(&self, context: &Context<'_>, height: BlockHeight, lag_factor: u64) -> bool {
        let min_interval_us = context.environment.config.order_log.min_block_interval_us;
        let interval_us = self.measure_block_interval_us().max(min_interval_us);
        let next_block = self.settlement_blocks.get(&height.next());
        let lag_us = next_block.zip(self.ledger_freshness.get_ready_timestamp()).map(
            |((block, received_at), tip_timestamp)| {
                let chain_lag_us = tip_timestamp.get_us_since(block.block.get_header().timestamp);
                chain_lag_us.max(context.now.get_us_since(*received_at))
            },
        );
        self.ledger_freshness.may_exceed(height)
            && lag_us.is_none_or(|it| it > lag_factor * (MAX_LEDGER_LAG_US + 2 * interval_us))
    }

    pub(super) fn record_timestamp(&mut self, timestamp: Timestamp) {
        if self.recent_timestamps.len() == RECENT_TIMESTAMP_COUNT {
            self.recent_timestamps.pop_front();
        }
        self.recent_timestamps.push_back(timestamp);
    }

    /// Returns 0 until enough blocks are committed.
    fn measure_block_interval_us(&self) -> u64 {
        let timestamps = &self.recent_timestamps;
        let pairs = timestamps.iter().zip(timestamps.iter().skip(1));
        (pairs.map(|(earlier, later)| later.get_us_since(*earlier)).min())
            .filter(|_| timestamps.len() == RECENT_TIMESTAMP_COUNT)
            .map_or(0, |interval_us| interval_us.min(MAX_BLOCK_INTERVAL_US))
    }

    pub(super) fn build_proposal(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<LogPayload>,
        mut header: BlockHeader,
        allows_empty: bool,
    ) -> Option<CompleteBlock<LogPayload>> {
        if self.awaits_checks(context, &header) {
            return None;
        }
        let parent = branch.parent.get_header();
        let is_after_end = is_after_end(parent, &header);
        let mut payloads = match is_after_end {
            true => Vec::new(),
            false => self.select_payloads(context, branch, header.timestamp),
        };
        let is_marked = !is_after_end && self.needs_refusal_marker(context, parent, &payloads);
        // A block that awaits execution may already serve the due time. In a marked one, due stops would stay due.
        let due_in_us = (self.get_view().next_due_time)
            .filter(|_| self.executor.get_finalized_height() == self.committed_height)
            .filter(|_| !is_marked || self.disk_shortage.is_none())
            .map(|due| due.get_us_since(header.timestamp));
        let is_engine_due =
            due_in_us.is_some_and(|due_in_us| context.is_due(context.now.add_us(due_in_us)));
        // A new epoch's first block makes its members ready for clients.
        let is_needed = is_engine_due || parent.view.0 == 0 || parent.epoch != header.epoch;
        if payloads.is_empty()
            && !allows_empty
            && !is_needed
            && (!self.may_end_epoch || is_after_end)
        {
            return None;
        }
        payloads.extend(
            is_marked.then(|| LogPayload::Requests(RequestBatch::get_refusal_marker().clone())),
        );
        let settlement_count = payloads.iter().filter(|payload| payload.is_settlement()).count();
        header.payload_digests = payloads.iter().map(Payload::get_digest).collect();
        header.content = BlockContent::OrderLog(OrderLogContent {
            settlement_height: BlockHeight(
                get_content(parent).settlement_height.0 + settlement_count as u64,
            ),
            ends_epoch: is_after_end || self.may_end_epoch,
        });
        Some(CompleteBlock { block: Block::new(header, Vec::new()), payloads })
    }

    /// Returns whether orders are refused for a reason that the engine cannot see, and the marker fits after
    /// `payloads`.
    fn needs_refusal_marker(
        &self,
        context: &Context<'_>,
        parent: &BlockHeader,
        payloads: &[LogPayload],
    ) -> bool {
        let refuses_orders = match self.disk_shortage {
            Some(DiskShortage::Validators) => true,
            Some(DiskShortage::ThisMatcher) => !contains_orders(payloads),
            None => self.is_ledger_stale(context, get_content(parent).settlement_height, 1),
        };
        refuses_orders
            && self.get_view().rules_version.get_config().has_refusal_markers
            && payloads.len() < MAX_PAYLOADS_PER_BLOCK
            && payloads.iter().map(Payload::count_bytes).sum::<usize>() < self.get_max_block_bytes()
            && payloads.iter().map(count_actions).sum::<usize>() < MAX_LOG_BLOCK_ACTION_COUNT
    }

    /// Returns whether to wait for the batches that had arrived at the first attempt at `header`.
    fn awaits_checks(&mut self, context: &mut Context<'_>, header: &BlockHeader) -> bool {
        let view = (header.epoch, header.view);
        self.first_build_attempt.take_if(|(attempted_view, _)| *attempted_view != view);
        let (_, attempted_at) = *self.first_build_attempt.get_or_insert((view, context.now));
        self.requests.has_unchecked_batch(attempted_at)
            && !context.is_due(attempted_at.add_us(MAX_CHECK_WAIT_US))
    }

    fn select_payloads(
        &self,
        context: &mut Context<'_>,
        branch: &Branch<LogPayload>,
        timestamp: Timestamp,
    ) -> Vec<LogPayload> {
        // The other matchers need time to verify a settlement block that just arrived.
        let verification_delay_us = context.environment.config.order_log.min_block_interval_us;
        let parent_height = get_content(branch.parent.get_header()).settlement_height;
        let is_stale = self.is_ledger_stale(context, parent_height, 1);
        let first_height = parent_height.0 + 1;
        let settlement =
            (first_height..).take(MAX_SETTLEMENT_BLOCKS_PER_BLOCK).map_while(|height| {
                let (block, received_at) = self.settlement_blocks.get(&BlockHeight(height))?;
                context
                    .is_due(received_at.add_us(verification_delay_us))
                    .then(|| LogPayload::Settlement(block.clone()))
            });
        let included: BTreeSet<_> = (branch.ancestors.iter())
            .flat_map(|ancestor| ancestor.block.get_header().payload_digests.iter().copied())
            .collect();
        let member_count = self.committees.values().last().map_or(0, |set| set.get_members().len());
        // The orders of a batch that a stall has delayed beyond the lease would fail for good, so it waits
        // for a renewal. A batch that is offered after `lease_ended_at` is meant to fail, or to cancel.
        let has_missed_lease = |offered_at| {
            self.has_lease_ended(timestamp) && self.lease_ended_at.is_none_or(|at| offered_at <= at)
        };
        let requests = self
            .requests
            .iter_proposable(included, member_count, |batch, offered_at| {
                ((is_stale || has_missed_lease(offered_at)) && has_orders(batch))
                    || self.has_inactive_action(batch)
                    || batch.is_refusal_marker()
            })
            .cloned()
            .map(LogPayload::Requests);
        let (mut byte_count, mut action_count) = (0, 0);
        let max_byte_count = self.get_max_block_bytes();
        (settlement.chain(requests).take(MAX_PAYLOADS_PER_BLOCK))
            .take_while(|payload| {
                let does_fit =
                    byte_count < max_byte_count && action_count < MAX_LOG_BLOCK_ACTION_COUNT;
                action_count += count_actions(payload);
                byte_count += payload.count_bytes();
                does_fit
            })
            .collect()
    }

    pub(super) fn verify_proposal(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<LogPayload>,
        proposal: &CompleteBlock<LogPayload>,
    ) -> Verdict {
        let (parent, header) = (branch.parent.get_header(), proposal.block.get_header());
        let (parent_height, content) = (get_content(parent).settlement_height, get_content(header));
        let settlement_blocks: Vec<_> = (proposal.payloads.iter())
            .map_while(|payload| match payload {
                LogPayload::Settlement(block) => Some(block),
                LogPayload::Requests(_) => None,
            })
            .collect();
        let leading_payloads = proposal.payloads.iter().rev().skip(1);
        let leading_bytes: usize = leading_payloads.clone().map(Payload::count_bytes).sum();
        if !proposal.block.get_transactions().is_empty()
            || leading_bytes >= MAX_LEADING_PAYLOAD_BYTES
            || leading_payloads.map(count_actions).sum::<usize>() >= MAX_LOG_BLOCK_ACTION_COUNT
            || settlement_blocks.len() > MAX_SETTLEMENT_BLOCKS_PER_BLOCK
            || content.settlement_height.0 != parent_height.0 + settlement_blocks.len() as u64
        {
            return Verdict::Invalid("size, transactions or settlement_height is wrong".into());
        }
        if is_after_end(parent, header) {
            return match content.ends_epoch && proposal.payloads.is_empty() {
                true => Verdict::Valid,
                false => Verdict::Invalid("a block after the epoch's end is not empty".into()),
            };
        }
        if self.is_ledger_stale(context, parent_height, VOTER_LAG_FACTOR)
            && contains_orders(&proposal.payloads)
        {
            return Verdict::Invalid("the parent's settlement_height lags this node's".into());
        }
        // The leader's engine may have activated a higher limit before this node's.
        let mut is_pending = (content.ends_epoch && !self.may_end_epoch)
            || leading_bytes >= self.get_max_block_bytes();
        let mut is_checking = false;
        for payload in &proposal.payloads[settlement_blocks.len()..] {
            let LogPayload::Requests(batch) = payload else {
                return Verdict::Invalid("a settlement block follows a request batch".into());
            };
            if batch.is_refusal_marker() {
                continue;
            }
            match self.requests.require_check(context.now, batch) {
                CheckState::Invalid => return Verdict::Invalid("a request is invalid".into()),
                state => is_checking |= state != CheckState::Valid,
            }
            is_pending |= self.has_inactive_action(batch);
        }
        match self.verify_settlement_payloads(
            context,
            header.view,
            parent_height,
            &settlement_blocks,
        ) {
            Verdict::Valid if is_pending => Verdict::Pending("this node's rules or epoch end"),
            // The vote's sync overlaps the checks, and the vote leaves only after both.
            Verdict::Valid if is_checking => Verdict::Executing,
            verdict => verdict,
        }
    }

    fn verify_settlement_payloads(
        &mut self,
        context: &Context<'_>,
        view: View,
        parent_height: BlockHeight,
        blocks: &[&Arc<SettlementBlock>],
    ) -> Verdict {
        let tolerance_us = context.environment.config.clock_tolerance_us;
        let first_held = self.settlement_blocks.get(&parent_height.next());
        if blocks.is_empty()
            && first_held.is_some_and(|(_, at)| context.now > at.add_us(tolerance_us))
        {
            return Verdict::Invalid("settlement_height lags this node's".into());
        }
        for (block, height) in blocks.iter().zip(parent_height.0 + 1..) {
            let digest = block.block.get_digest();
            match self.settlement_blocks.get(&BlockHeight(height)) {
                Some((own, _)) if own.block.get_digest() == digest => {}
                Some(_) => {
                    return Verdict::Invalid(format!(
                        "settlement block {height} is not the final one"
                    ));
                }
                None => {
                    if std::mem::replace(&mut self.last_unverified, (digest, view))
                        != (digest, view)
                    {
                        self.events
                            .push_back(OrderLogEvent::SettlementBlockProposed(Arc::clone(block)));
                    }
                    return Verdict::Pending("the check of a proposed settlement block");
                }
            }
        }
        Verdict::Valid
    }
}
