//! Sends certified batches to the validators, until the ledger resolves them.
//!
//! One matcher per batch sends it to one validator in each grid row, which relays it to its row.
//! That matcher and the next also send it straight to the last proposer, which probably leads.
//! A leader pulls a batch that still does not reach it.

use std::ops::Range;

use bexley_consensus::Grid;
use bexley_crypto::Committee;
use bexley_types::{CertifiedBatch, MILLISECOND_US, NodeKey, Payload, Timestamp};

use super::{certifier::Certifier, chains::Chains};
use crate::{BatchDelivery, MAX_PULLED_BATCH_COUNT, PeerMessage, budget::Budget, context::Context};

const MIN_RESEND_INTERVAL_US: u64 = 250 * MILLISECOND_US;
/// From a few batches to two full settlement blocks.
const MIN_RESEND_WINDOW_BYTES: usize = 64 << 10;
const MAX_RESEND_WINDOW_BYTES: usize = 2 << 20;
/// For each validator. Together the matchers can supply a leader with every batch of the peak load.
const PULLED_BYTES_PER_SECOND: u64 = 512 << 10;

pub(super) struct Disseminator {
    rows: Vec<Vec<NodeKey>>,
    /// The oldest unresolved certified batch.
    oldest_sequence: Option<u64>,
    /// A final block with a later timestamp had time to include the oldest batch.
    overdue_at: Timestamp,
    resend: Option<Resend>,
    pulled_bytes: Budget<NodeKey>,
}

/// This member's resend of a backlog. Its window slides and grows as the ledger consumes it.
struct Resend {
    /// The sequences from the first batch that is not resent yet, to the end of the backlog.
    remaining: Range<u64>,
    window_bytes: usize,
}

impl Disseminator {
    pub fn new(validators: &Committee) -> Self {
        let get_key = |member: &bexley_types::MemberIndex| validators.get_node_key(*member);
        let grid = Grid::new(validators);
        Self {
            rows: grid.list_rows().iter().map(|row| row.iter().map(get_key).collect()).collect(),
            oldest_sequence: None,
            overdue_at: Timestamp(0),
            resend: None,
            pulled_bytes: Budget::new(PULLED_BYTES_PER_SECOND),
        }
    }

    /// Sends a batch that has just been certified, if it is this member's turn.
    pub fn send_new_batch(
        &self,
        context: &mut Context<'_>,
        (chains, matchers, certifier): (&Chains, &Committee, &Certifier),
        certified: &CertifiedBatch,
    ) {
        let sequence = get_sequence(certified);
        let mut members: Vec<_> = matchers.iter_node_keys().collect();
        let first_index = sequence as usize % members.len();
        members.rotate_left(first_index);
        let mut signing_members =
            members.iter().filter(|member| certifier.is_signing(member, sequence));
        let rank = signing_members.position(|member| *member == context.environment.node_key);
        if let Some(rank @ (0 | 1)) = rank {
            self.send_batch(context, chains, certified, (rank == 0).then_some(sequence as usize));
        }
    }

    /// `relay_offset` selects each row's relay; without it, only the proposer gets the batch.
    fn send_batch(
        &self,
        context: &mut Context<'_>,
        chains: &Chains,
        certified: &CertifiedBatch,
        relay_offset: Option<usize>,
    ) {
        let delivery = create_delivery(context, certified.clone());
        context.send_message(
            chains.find_last_settlement_proposer(),
            &PeerMessage::ReceiptBatch(delivery.clone()),
        );
        let Some(offset) = relay_offset else { return };
        let find_relay = |row: &Vec<NodeKey>| {
            let mut rotated = row.iter().cycle().skip(offset % row.len()).take(row.len());
            rotated.find(|relay| !context.environment.is_link_down(relay)).copied()
        };
        let relays: Vec<_> = self.rows.iter().filter_map(find_relay).collect();
        context.send_message(
            relays,
            &PeerMessage::ReceiptBatch(BatchDelivery { should_relay: true, ..delivery }),
        );
    }

    pub fn answer_pull(
        &mut self,
        context: &mut Context<'_>,
        certifier: &Certifier,
        validator: NodeKey,
        sequences: &[u64],
    ) {
        let sequences = sequences.iter().take(MAX_PULLED_BATCH_COUNT);
        for certified in sequences.filter_map(|sequence| certifier.find_certified(*sequence)) {
            if !self.pulled_bytes.has_allowance(context.now, &validator) {
                return;
            }
            self.pulled_bytes.charge_sender(context.now, validator, certified.batch.count_bytes());
            let message = PeerMessage::ReceiptBatch(create_delivery(context, certified));
            context.send_message([validator], &message);
        }
    }

    /// Resends the oldest batches if the settlement chain advances without them. Each member sends
    /// the first to the proposer, and one member at a time sends the backlog through the grid.
    pub fn resend_batches(
        &mut self,
        context: &mut Context<'_>,
        (chains, matchers, certifier): (&Chains, &Committee, &Certifier),
    ) {
        let block_interval_us = context.environment.config.settlement.min_block_interval_us;
        let interval_us = MIN_RESEND_INTERVAL_US.max(4 * block_interval_us);
        let oldest = certifier.iter_certified().next();
        let oldest_sequence = oldest.as_ref().map(get_sequence);
        // The chain's time is ahead after an error of the validators' clocks.
        let final_timestamp = chains.settlement.get_committed().get_header().timestamp;
        let settlement_time = context.wall_time.max(final_timestamp);
        let turn = (context.wall_time.0 / interval_us) as usize;
        if std::mem::replace(&mut self.oldest_sequence, oldest_sequence) != oldest_sequence {
            self.overdue_at = settlement_time.add_us(interval_us);
            // A ledger that is past the resent batches had the later ones already.
            if let Some(resend) = self.resend.take()
                && oldest_sequence.is_some_and(|sequence| sequence <= resend.remaining.start)
            {
                let window_bytes = (4 * resend.window_bytes).min(MAX_RESEND_WINDOW_BYTES);
                self.send_window(
                    context,
                    (chains, certifier),
                    Resend { window_bytes, ..resend },
                    turn,
                );
            }
        }
        // Slow blocks alone cause no resend, which would only make them slower.
        let is_overdue = final_timestamp > self.overdue_at;
        let Some(oldest) = oldest.filter(|_| is_overdue) else { return };
        self.overdue_at = settlement_time.add_us(interval_us);
        let own_index =
            matchers.find_member(&context.environment.node_key).map(|index| usize::from(index.0));
        if own_index != Some(turn % matchers.get_members().len()) {
            self.resend = None;
            return self.send_batch(context, chains, &oldest, None);
        }
        let newest = certifier.iter_certified().last().unwrap_or_else(|| oldest.clone());
        let remaining = get_sequence(&oldest)..get_sequence(&newest) + 1;
        let resend = Resend { remaining, window_bytes: MIN_RESEND_WINDOW_BYTES };
        self.send_window(context, (chains, certifier), resend, turn);
    }

    /// Sends the remaining batches among the oldest `resend.window_bytes` that are unresolved.
    fn send_window(
        &mut self,
        context: &mut Context<'_>,
        (chains, certifier): (&Chains, &Certifier),
        mut resend: Resend,
        turn: usize,
    ) {
        let mut byte_count = 0;
        for certified in certifier.iter_certified() {
            let sequence = get_sequence(&certified);
            if resend.remaining.contains(&sequence) {
                self.send_batch(context, chains, &certified, Some(turn + sequence as usize));
                resend.remaining.start = sequence + 1;
            }
            byte_count += certified.batch.count_bytes();
            if byte_count >= resend.window_bytes {
                break;
            }
        }
        self.resend = Some(resend).filter(|resend| !resend.remaining.is_empty());
    }
}

fn create_delivery(context: &Context<'_>, certified: CertifiedBatch) -> BatchDelivery {
    let (origin, sent_at) = (context.environment.node_key, context.wall_time);
    BatchDelivery { certified, origin, should_relay: false, sent_at }
}

fn get_sequence(certified: &CertifiedBatch) -> u64 {
    certified.batch.get_header().batch_sequence
}
