//! Decodes peers' frames, within a budget of the replica thread's time per registered peer.
//!
//! Costs are estimates in nanoseconds, from a frame's content, so that they are deterministic and a
//! slow machine does not turn against its honest peers.

use bexley_types::{LogPayload, NodeKey, ReceiptBatch, decode_value};

use crate::{ChainMessage, MatcherMessage, PeerMessage, budget::Budget, context::Context};

/// An eighth of the thread. A follower's publisher needs half of it at 400,000 actions a second.
const COST_PER_SECOND: u64 = 128_000_000;
/// A receipt takes two hashes, and an action 48 bytes of memory.
const ITEM_COST: usize = 128;
const BYTES_PER_COST_UNIT: usize = 4;
/// A malformed frame may fail after its last item, and an item takes at least 2 bytes.
const MALFORMED_BYTE_COST: usize = ITEM_COST / 2;
/// Votes are shorter than this, and bypass the budget.
const MIN_METERED_FRAME_BYTES: usize = 512;

pub(crate) struct FrameDecoder(Budget<NodeKey>);

impl FrameDecoder {
    pub fn new() -> Self {
        Self(Budget::new(COST_PER_SECOND))
    }

    /// An unregistered peer may send only requests, which are cheap to decode.
    pub fn decode_frame(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        frame: &[u8],
    ) -> Option<PeerMessage> {
        let is_request = PeerMessage::is_request_frame(frame);
        let is_awaited = PeerMessage::is_handovers_frame(frame)
            && context.environment.handover_source.take_if(|peer| *peer == sender).is_some();
        if !is_request && !is_awaited && !context.environment.is_registered(&sender) {
            return None;
        }
        let is_metered = !is_request && frame.len() >= MIN_METERED_FRAME_BYTES;
        if is_metered && !self.0.has_allowance(context.now, &sender) {
            context.increment_counter("throttled_frames_total", 1);
            return None;
        }
        let message = decode_value(frame).ok();
        context.increment_counter("malformed_frames_total", message.is_none().into());
        if is_metered {
            let cost = message.as_ref().map_or(frame.len() * MALFORMED_BYTE_COST, |message| {
                frame.len() / BYTES_PER_COST_UNIT + count_items(message) * ITEM_COST
            });
            self.0.charge_sender(context.now, sender, cost);
        }
        message
    }
}

fn count_items(message: &PeerMessage) -> usize {
    match message {
        PeerMessage::Settlement(message) => count_chain_items(message, count_receipts),
        PeerMessage::OrderLog(message) => count_chain_items(message, |payload| match payload {
            LogPayload::Requests(batch) => batch.count_actions(),
            LogPayload::Settlement(block) => block.payloads.iter().map(count_receipts).sum(),
        }),
        PeerMessage::ReceiptBatch(delivery) => count_receipts(&delivery.certified.batch),
        PeerMessage::Transactions(transactions)
        | PeerMessage::OverdueTransactions { transactions, .. } => transactions.len(),
        PeerMessage::Matcher(MatcherMessage::Requests { batch, .. }) => batch.count_actions(),
        PeerMessage::Handovers(handovers) => handovers.len(),
        PeerMessage::Addresses(records) => records.len(),
        PeerMessage::Matcher(_)
        | PeerMessage::Ping { .. }
        | PeerMessage::Pong { .. }
        | PeerMessage::GetHandovers { .. }
        | PeerMessage::ValidatorEpoch(_) => 0,
    }
}

fn count_chain_items<P>(message: &ChainMessage<P>, count_payload: impl Fn(&P) -> usize) -> usize {
    match message {
        ChainMessage::Payloads(payloads) | ChainMessage::Announcement { payloads, .. } => {
            payloads.iter().map(count_payload).sum()
        }
        _ => 0,
    }
}

fn count_receipts(batch: &ReceiptBatch) -> usize {
    batch.get_header().receipt_count as usize
}
