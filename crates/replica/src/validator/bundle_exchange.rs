//! Sends a wide-area leader's new transactions down its tree, and receives those of other leaders, whose
//! signatures it has checked before their proposal arrives. It decodes the compact proposals.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bexley_ledger::Ledger;
use bexley_types::{
    Block, Digest, MAX_TRANSACTIONS_PER_BLOCK, MILLISECOND_US, MonotonicTime, NodeKey, Transaction,
    TransactionError,
};

use crate::{
    ChainMessage, PeerMessage,
    budget::Budget,
    bundles::{CompactProposal, MAX_BUNDLE_LENGTH, MIN_BUNDLE_LENGTH, can_bundle},
    chain::Application,
    context::Context,
    settlement::{SettlementApplication, SettlementChain},
};

/// For each sender, in bundles and compact proposals together: three times the need at 5,000 a second.
const TRANSACTIONS_PER_SECOND: u64 = 32_768;
/// Each final transaction pays for this many early signature checks, which bounds their waste.
const CHECKS_PER_FINAL_TRANSACTION: usize = 2;
const MAX_CHECK_CREDIT: usize = 4 * MAX_TRANSACTIONS_PER_BLOCK;
/// Above a round trip to any leader.
const PENDING_TIMEOUT_US: u64 = 400 * MILLISECOND_US;
const MAX_PENDING_COUNT: usize = 32;
/// A whole pipeline.
const MAX_PENDING_PER_SENDER: usize = 6;

/// A term lasts 2 s. From this age on, the successor repeats each bundle to its distant relays, which
/// drop it. That opens TCP's congestion window on the links of its own bundles.
const WARM_UP_TERM_AGE_US: Range<u64> = 1_500 * MILLISECOND_US..2_500 * MILLISECOND_US;

/// It lacks a bundle, or follows a proposal of the same sender that does: a relay forwards a large block
/// only once it knows the parent.
struct PendingProposal {
    sender: NodeKey,
    proposal: Box<CompactProposal>,
    digest: Digest,
    block: Option<Block>,
    expires_at: MonotonicTime,
}

pub(super) struct BundleExchange {
    /// As the leader: the verified transactions since the last bundle or block.
    unsent: Vec<Transaction>,
    /// The current leader and the previous one, whose last bundles can trail its term.
    leaders: [Option<NodeKey>; 2],
    term_started_at: MonotonicTime,
    received_transactions: Budget<NodeKey>,
    check_credit: usize,
    credited_digest: Digest,
    pending: VecDeque<PendingProposal>,
}

impl BundleExchange {
    pub fn new() -> Self {
        Self {
            unsent: Vec::new(),
            leaders: [None; 2],
            term_started_at: MonotonicTime(0),
            received_transactions: Budget::new(TRANSACTIONS_PER_SECOND),
            check_credit: 0,
            credited_digest: Digest::ZERO,
            pending: VecDeque::new(),
        }
    }

    /// `transactions` have just passed this node's signature check.
    pub fn send_transactions<'a>(
        &mut self,
        context: &mut Context<'_>,
        chain: &SettlementChain,
        transactions: impl Iterator<Item = &'a Transaction>,
    ) {
        if !chain.is_leader() || !chain.is_wide_area() {
            return;
        }
        self.unsent.extend(transactions.filter(|it| can_bundle(it)).cloned());
        // Large blocks mean a busy committee. Long bundles save it frames, and time for each signature.
        let min_length = (chain.get_committed().get_transactions().len() / 2)
            .clamp(MIN_BUNDLE_LENGTH, MAX_BUNDLE_LENGTH);
        while self.unsent.len() >= min_length {
            let length = self.unsent.len().min(MAX_BUNDLE_LENGTH);
            let transactions: Arc<[_]> = self.unsent.drain(..length).collect();
            let (relays, own_key) = (chain.list_vote_relays(), context.environment.node_key);
            if context.environment.bundles.insert_bundle(context.now, own_key, &transactions) {
                if relays.contains(&own_key) {
                    send_to_row(context, chain, own_key, transactions.clone());
                }
                let message = PeerMessage::TransactionBundle { transactions, should_relay: true };
                context.send_message(relays, &message);
                context.increment_counter("transaction_bundles_total", 1);
            }
        }
    }

    /// This node's block has taken the transactions that wait for a bundle.
    pub fn discard_unsent(&mut self) {
        self.unsent.clear();
    }

    fn admit_transactions(&mut self, now: MonotonicTime, sender: NodeKey, count: usize) -> bool {
        let is_admitted = self.received_transactions.has_allowance(now, &sender);
        if is_admitted {
            self.received_transactions.charge_sender(now, sender, count.max(MIN_BUNDLE_LENGTH));
        }
        is_admitted
    }

    pub fn handle_bundle(
        &mut self,
        context: &mut Context<'_>,
        (chain, ledger): (&mut SettlementChain, &SettlementApplication),
        sender: NodeKey,
        (transactions, should_relay): (Arc<[Transaction]>, bool),
    ) {
        let is_expected = match should_relay {
            true => self.leaders.contains(&Some(sender)) || chain.find_successor() == Some(sender),
            false => chain.list_row_and_column()[0].contains(&sender),
        };
        if !is_expected
            || !chain.is_wide_area()
            || !self.admit_transactions(context.now, sender, transactions.len())
            || !context.environment.bundles.insert_bundle(context.now, sender, &transactions)
        {
            return;
        }
        if should_relay {
            send_to_row(context, chain, sender, transactions.clone());
        }
        if WARM_UP_TERM_AGE_US.contains(&context.now.get_us_since(self.term_started_at))
            && chain.find_successor() == Some(context.environment.node_key)
            && self.check_credit > 0
        {
            let relays = chain.list_vote_relays().into_iter().filter(|it| chain.is_distant(it));
            let transactions = transactions.clone();
            let message = PeerMessage::TransactionBundle { transactions, should_relay: false };
            context.send_message(relays, &message);
        }
        if chain.is_ready()
            && let Some(credit) = self.check_credit.checked_sub(transactions.len())
        {
            self.check_credit = credit;
            let executor = ledger.get_executor();
            executor.submit_background_task(context, move |it| {
                let is_executed = is_bundle_executed(it.get_ledger(), &transactions);
                it.verify_bundle(if is_executed { &[] } else { &transactions })
            });
        }
        for pending in self.pending.iter_mut().filter(|it| it.block.is_none()) {
            pending.block = context.environment.bundles.decode_block(&pending.proposal);
        }
        self.release_proposals(context, chain, ledger);
    }

    /// `sender` is a validator.
    pub fn handle_proposal(
        &mut self,
        context: &mut Context<'_>,
        (chain, ledger): (&mut SettlementChain, &SettlementApplication),
        sender: NodeKey,
        proposal: Box<CompactProposal>,
    ) {
        if !chain.is_wide_area()
            || !self.admit_transactions(context.now, sender, proposal.body.count_transactions())
        {
            return;
        }
        let block = context.environment.bundles.decode_block(&proposal);
        let digest = proposal.header.compute_digest();
        let sender_count = self.pending.iter().filter(|it| it.sender == sender).count();
        let has_room =
            self.pending.len() < MAX_PENDING_COUNT && sender_count < MAX_PENDING_PER_SENDER;
        match block {
            Some(block) if sender_count == 0 || !has_room => {
                deliver_proposal(context, (chain, ledger), sender, *proposal, block);
            }
            block if has_room => {
                if block.is_none() {
                    context.increment_counter("proposal_pulls_total", 1);
                    let request = PeerMessage::Settlement(ChainMessage::GetBlock { digest });
                    context.send_message([sender], &request);
                }
                let expires_at = context.now.add_us(PENDING_TIMEOUT_US);
                context.schedule_poll(expires_at);
                self.pending.push_back(PendingProposal {
                    sender,
                    proposal,
                    digest,
                    block,
                    expires_at,
                });
            }
            _ => {}
        }
    }

    /// `block` answers a `GetBlock`.
    pub fn handle_block(
        &mut self,
        context: &mut Context<'_>,
        (chain, ledger): (&mut SettlementChain, &SettlementApplication),
        block: &Block,
    ) {
        for pending in self.pending.iter_mut().filter(|it| it.digest == block.get_digest()) {
            pending.block = Some(block.clone());
        }
        self.release_proposals(context, chain, ledger);
    }

    fn release_proposals(
        &mut self,
        context: &mut Context<'_>,
        chain: &mut SettlementChain,
        ledger: &SettlementApplication,
    ) {
        for pending in std::mem::take(&mut self.pending) {
            let is_first = self.pending.iter().all(|earlier| earlier.sender != pending.sender);
            match pending {
                PendingProposal { sender, proposal, block: Some(block), .. } if is_first => {
                    deliver_proposal(context, (chain, ledger), sender, *proposal, block);
                }
                _ if is_first && context.is_due(pending.expires_at) => {}
                _ => self.pending.push_back(pending),
            }
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        chain: &mut SettlementChain,
        ledger: &SettlementApplication,
    ) {
        let (leader, committed) = (chain.get_leader(), chain.get_committed());
        if self.leaders[0] != leader {
            (self.leaders, self.term_started_at) = ([leader, self.leaders[0]], context.now);
            self.unsent.clear();
        }
        if std::mem::replace(&mut self.credited_digest, committed.get_digest())
            != committed.get_digest()
        {
            let credit = CHECKS_PER_FINAL_TRANSACTION * committed.get_transactions().len();
            self.check_credit = (self.check_credit + credit).min(MAX_CHECK_CREDIT);
            context.environment.bundles.expire_bundles(context.now);
        }
        self.release_proposals(context, chain, ledger);
    }
}

/// Blocks overtake a bundle's check, and a node that is behind executes final blocks without any. It
/// samples both ends: a wrong answer only moves the check to the proposal.
fn is_bundle_executed(ledger: &Ledger, transactions: &[Transaction]) -> bool {
    transactions.first().into_iter().chain(transactions.last()).all(|transaction| {
        ledger.check_transaction(transaction).is_err_and(|error| {
            matches!(error, TransactionError::SequenceUsed { .. })
                || error.get_first_height().is_some()
        })
    })
}

/// Omits `leader`.
fn send_to_row(
    context: &mut Context<'_>,
    chain: &SettlementChain,
    leader: NodeKey,
    transactions: Arc<[Transaction]>,
) {
    let [row, _] = chain.list_row_and_column();
    let message = PeerMessage::TransactionBundle { transactions, should_relay: false };
    context.send_message(row.into_iter().filter(|member| *member != leader), &message);
}

fn deliver_proposal(
    context: &mut Context<'_>,
    (chain, ledger): (&mut SettlementChain, &SettlementApplication),
    sender: NodeKey,
    proposal: CompactProposal,
    block: Block,
) {
    let (epoch, message) = (proposal.header.epoch, proposal.create_message(block));
    chain.handle_message(context, ledger, sender, ChainMessage::Consensus { epoch, message });
}

#[cfg(test)]
mod tests {
    use bexley_ledger::fixtures::TestChain;
    use bexley_types::{AccountId, LedgerTime, OwnerCommand, OwnerOperation};

    use super::*;
    use crate::tests::Fixture;

    fn sign_commands(fixture: &Fixture, count: u64) -> Vec<Transaction> {
        let sign_command = |nonce| {
            let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
            fixture.genesis.sign_command(OwnerCommand::new(AccountId(1), nonce, operation))
        };
        (0..count).map(sign_command).collect()
    }

    #[test]
    fn a_bundle_needs_no_check_once_blocks_have_executed_it() {
        let fixture = Fixture::new();
        let bundle = sign_commands(&fixture, 128);
        let mut chain = TestChain::from_genesis(fixture.genesis);
        for half in bundle.chunks(64) {
            assert!(!is_bundle_executed(&chain.ledger, &bundle));
            chain.commit_block(1, half, &[]).unwrap();
        }
        assert!(is_bundle_executed(&chain.ledger, &bundle));
    }
}
