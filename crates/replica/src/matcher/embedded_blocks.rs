//! Refills a stalled settlement chain from the blocks that this node's order log embeds. After a power
//! loss, the order log is ahead of it, and the validators may stay down.

use bexley_types::{BlockHeight, LogPayload, MonotonicTime, SECOND_US};

use super::chains::OrderLogChain;
use crate::{
    context::Context,
    settlement::{SettlementApplication, SettlementChain},
};

/// The settlement chain normally gets an embedded block from a validator well within this time.
const STALL_TIMEOUT_US: u64 = SECOND_US;
/// The limit on settlement blocks that await their commit or their execution.
const MAX_WAITING_BLOCK_COUNT: u64 = 64;

#[derive(Default)]
pub(super) struct EmbeddedBlockReader {
    /// The order log block to read next, during a refill.
    next_height: Option<BlockHeight>,
    next_search_at: MonotonicTime,
}

impl EmbeddedBlockReader {
    /// Reads at most one order log block, or searches for the first.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        order_log: &OrderLogChain,
        settlement: &mut SettlementChain,
        application: &SettlementApplication,
    ) {
        let content = order_log.get_committed().get_header().as_order_log();
        let embedded_height = content.map_or(BlockHeight(0), |it| it.settlement_height);
        if context.is_due(settlement.get_committed_at().add_us(STALL_TIMEOUT_US))
            && context.take_interval(&mut self.next_search_at, STALL_TIMEOUT_US)
        {
            add_logged_blocks(context, order_log, settlement, application);
            self.next_height = (embedded_height > settlement.get_height() && order_log.is_intact())
                .then(|| find_embedding_height(context, order_log, settlement.get_height()));
        }
        self.next_height.take_if(|_| embedded_height <= settlement.get_height());
        if settlement.count_waiting_blocks() > MAX_WAITING_BLOCK_COUNT {
            return;
        }
        let stored = self.next_height.take().filter(|height| *height <= order_log.get_height());
        let Some(stored) = stored.and_then(|it| OrderLogChain::read_block(context, it)) else {
            return;
        };
        self.next_height = Some(stored.block.get_header().height.next());
        for payload in stored.payloads {
            if let LogPayload::Settlement(embedded) = payload {
                settlement.add_verified_block(context, application, &embedded, embedded_height);
            }
        }
        context.schedule_poll(context.now);
    }
}

/// An order log block can embed the last block of a validator epoch and the first of the next. The node can
/// verify the second, and so commit the order log block, only once its settlement chain has the first.
fn add_logged_blocks(
    context: &mut Context<'_>,
    order_log: &OrderLogChain,
    settlement: &mut SettlementChain,
    application: &SettlementApplication,
) {
    let heights =
        settlement.get_height().next().0..=settlement.get_height().0 + MAX_WAITING_BLOCK_COUNT;
    let validators = application.get_tracker().get_history();
    for payload in order_log.iter_logged_blocks().flat_map(|logged| logged.payloads) {
        if let LogPayload::Settlement(embedded) = payload
            && let header = embedded.block.get_header()
            && heights.contains(&header.height.0)
            && validators.verify_finality(header, &embedded.proof).is_ok()
        {
            settlement.add_verified_block(context, application, &embedded, header.height);
            context.schedule_poll(context.now);
        }
    }
}

/// Returns the height of the stored order log block that embeds the child of `settlement_height`. An
/// absent block counts as an earlier one, because pruning deletes the oldest.
fn find_embedding_height(
    context: &Context<'_>,
    order_log: &OrderLogChain,
    settlement_height: BlockHeight,
) -> BlockHeight {
    let is_later = |height| {
        let header = OrderLogChain::read_header(context, BlockHeight(height));
        header.is_some_and(|it| {
            it.as_order_log().is_some_and(|content| content.settlement_height > settlement_height)
        })
    };
    let (mut start, mut end) =
        (order_log.get_height().round_down_to_anchor().next().0, order_log.get_height().0);
    while start < end {
        let middle = start + (end - start) / 2;
        (start, end) = if is_later(middle) { (start, middle) } else { (middle + 1, end) };
    }
    BlockHeight(end)
}
