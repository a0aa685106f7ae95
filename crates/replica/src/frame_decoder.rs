//! Decodes peers' frames, within a budget of the replica thread's time per registered peer.
//!
//! Costs are estimates in nanoseconds, from a frame's content, so that they are deterministic and a
//! slow machine does not turn against its honest peers.
//!
//! Jobs decode large request batches. A peer's batches keep their order, and its other messages pass them.

use std::collections::VecDeque;

use bexley_types::{LogPayload, NodeKey, ReceiptBatch, decode_value};
use bytes::Bytes;

use crate::{
    ChainMessage, JobPriority, MatcherMessage, PeerMessage, budget::Budget, completion::Completion,
    context::Context,
};

/// An eighth of the thread. A follower's publisher needs half of it at 400,000 actions a second.
const COST_PER_SECOND: u64 = 128_000_000;
/// A receipt takes two hashes, and an action 48 bytes of memory.
const ITEM_COST: usize = 128;
const BYTES_PER_COST_UNIT: usize = 4;
/// A malformed frame may fail after its last item, and an item takes at least 2 bytes.
const MALFORMED_BYTE_COST: usize = ITEM_COST / 2;
/// Votes are shorter than this, and bypass the budget.
const MIN_METERED_FRAME_BYTES: usize = 512;
/// About 15 ms of work. Beyond it the replica thread decodes, and so reads its sockets more slowly.
const MAX_OFFLOADED_BYTES: usize = 2 << 20;

pub(crate) struct FrameDecoded {
    sequence: usize,
    message: Option<PeerMessage>,
}

struct OffloadedFrame {
    sender: NodeKey,
    byte_count: usize,
    result: Option<FrameDecoded>,
}

pub(crate) struct FrameDecoder {
    budget: Budget<NodeKey>,
    /// In the order of arrival.
    offloaded: VecDeque<OffloadedFrame>,
    first_sequence: usize,
    offloaded_bytes: usize,
}

impl FrameDecoder {
    pub fn new() -> Self {
        let budget = Budget::new(COST_PER_SECOND);
        Self { budget, offloaded: VecDeque::new(), first_sequence: 0, offloaded_bytes: 0 }
    }

    /// Returns `None` for a frame that is dropped, or that `take_message` will return.
    ///
    /// An unregistered peer may send only requests, which are cheap to decode.
    pub fn decode_frame(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        frame: Bytes,
    ) -> Option<PeerMessage> {
        let is_request = PeerMessage::is_request_frame(&frame);
        let is_awaited = PeerMessage::is_handovers_frame(&frame)
            && context.environment.handover_source.take_if(|peer| *peer == sender).is_some();
        if !is_request && !is_awaited && !context.environment.is_registered(&sender) {
            return None;
        }
        let is_metered = !is_request && frame.len() >= MIN_METERED_FRAME_BYTES;
        if is_metered && !self.budget.has_allowance(context.now, &sender) {
            context.increment_counter("throttled_frames_total", 1);
            return None;
        }
        let byte_count = frame.len();
        if PeerMessage::is_request_batch_frame(&frame)
            && self.offloaded_bytes + byte_count.max(MIN_METERED_FRAME_BYTES) <= MAX_OFFLOADED_BYTES
            && (byte_count >= context.environment.config.min_offloaded_frame_bytes
                || self.offloaded.iter().any(|earlier| earlier.sender == sender))
        {
            let sequence = self.first_sequence + self.offloaded.len();
            self.offloaded.push_back(OffloadedFrame { sender, byte_count, result: None });
            self.offloaded_bytes += byte_count.max(MIN_METERED_FRAME_BYTES);
            context.environment.is_decoding_batches = true;
            context.run_job(JobPriority::Decoding, move |_| {
                Completion::FrameDecoded(FrameDecoded {
                    sequence,
                    message: decode_value(&frame).ok(),
                })
            });
            return None;
        }
        let message = decode_value(&frame).ok();
        self.charge_frame(context, sender, if is_metered { byte_count } else { 0 }, message)
    }

    /// Returns `message`. A frame of under `MIN_METERED_FRAME_BYTES` is free.
    fn charge_frame(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        byte_count: usize,
        message: Option<PeerMessage>,
    ) -> Option<PeerMessage> {
        context.increment_counter("malformed_frames_total", message.is_none().into());
        if byte_count >= MIN_METERED_FRAME_BYTES {
            let cost = message.as_ref().map_or(byte_count * MALFORMED_BYTE_COST, |message| {
                byte_count / BYTES_PER_COST_UNIT + count_items(message) * ITEM_COST
            });
            self.budget.charge_sender(context.now, sender, cost);
        }
        message
    }

    pub fn finish_job(&mut self, decoded: FrameDecoded) {
        let index = decoded.sequence - self.first_sequence;
        self.offloaded[index].result = Some(decoded);
    }

    /// Returns the oldest offloaded message, once its job has finished.
    pub fn take_message(&mut self, context: &mut Context<'_>) -> Option<(NodeKey, PeerMessage)> {
        loop {
            let OffloadedFrame { sender, byte_count, result } =
                self.offloaded.pop_front_if(|frame| frame.result.is_some())?;
            self.first_sequence += 1;
            context.environment.is_decoding_batches = !self.offloaded.is_empty();
            self.offloaded_bytes -= byte_count.max(MIN_METERED_FRAME_BYTES);
            let message = result.and_then(|decoded| decoded.message);
            if let Some(message) = self.charge_frame(context, sender, byte_count, message) {
                return Some((sender, message));
            }
        }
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
        PeerMessage::TransactionBundle { transactions, .. } => transactions.len(),
        PeerMessage::CompactProposal(proposal) => proposal.body.count_transactions(),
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

#[cfg(test)]
mod tests {
    use bexley_types::{Action, RequestBatch, encode_value};

    use super::*;
    use crate::{matcher::tests::sign_request, tests::Fixture};

    #[test]
    fn a_peers_batches_keep_their_order_and_the_jobs_hold_a_bounded_length() {
        let (mut fixture, mut decoder) = (Fixture::new(), FrameDecoder::new());
        let [busy, quiet] =
            [1, 2].map(|index| fixture.genesis.header.matchers.members[index].clone());
        for member in [&busy, &quiet] {
            fixture.create_context().register_peer(member.node_key, &member.peer_address, false);
        }
        let signed = sign_request(&fixture, vec![Action::CancelAll { market: None }]);
        let create_frame = |request_count| {
            let batch = RequestBatch::new(0, vec![signed.clone(); request_count]);
            Bytes::from(encode_value(&PeerMessage::Matcher(MatcherMessage::Requests {
                batch,
                previous: None,
            })))
        };
        let (large, small) = (create_frame(1_000), create_frame(1));
        let truncated = large.slice(..large.len() - 1);
        let context = &mut fixture.create_context();
        for frame in [&large, &truncated, &small] {
            assert!(decoder.decode_frame(context, busy.node_key, frame.clone()).is_none());
        }
        assert!(decoder.decode_frame(context, quiet.node_key, small).is_some());

        let mut request_counts = Vec::new();
        for completion in fixture.run_jobs().into_iter().rev() {
            let Completion::FrameDecoded(decoded) = completion else { unreachable!() };
            decoder.finish_job(decoded);
            while let Some((_, message)) = decoder.take_message(&mut fixture.create_context()) {
                request_counts.push(count_items(&message));
            }
        }
        assert_eq!(request_counts, [1_000, 1]);

        let context = &mut fixture.create_context();
        let is_offloaded =
            |_: &usize| decoder.decode_frame(context, quiet.node_key, large.clone()).is_none();
        assert_eq!((0..100).take_while(is_offloaded).count(), MAX_OFFLOADED_BYTES / large.len());
    }
}
