//! The state that the settlement chain's executor owns: the ledger with its speculative blocks, and
//! the transactions that wait for a block, whose every check reads the accounts.

use std::{collections::VecDeque, sync::Arc};

use bexley_ledger::{
    BlockError, BlockInput, KeyChanges, KeyDirectory, Ledger, LedgerHead, ReplayPosition,
    SignatureVerifier,
};
use bexley_types::{
    BatchRun, Block, BlockContent, BlockHeader, BlockHeight, Digest, ExecutedTransaction,
    MonotonicTime, Payload, ReceiptBatch, SettlementBlock, Store, Transaction, TransactionError,
    View,
    client_protocol::{EpochStart, Response},
};

use super::{
    preexecutor::AttemptResult,
    reported_transactions::{CheckedReport, ReportSource, ReportedTransactions},
    stale_reports::StaleReportPolicy,
    transaction_pool::{Admission, ForwardingScope, Responses, Submission, TransactionPool},
    unstored_checkpoints::UnstoredCheckpoints,
    waiting_transactions::WaitingTransactions,
};
use crate::{
    chain::{Branch, CommitSource, CompleteBlock, apply_checkpoint_suspension},
    executor::{CapturedState, StateMachine},
};

/// 64 MiB of the newest accounts' owner keys stay in a validator's memory.
const RESIDENT_OWNER_KEY_COUNT: usize = 1 << 21;

pub(crate) enum LedgerCommand {
    /// Makes these descendants of the finalized block the speculative blocks. It reverts the others.
    Execute(Vec<CompleteBlock<ReceiptBatch>>),
    Build(Box<BuildInput>),
    /// `LedgerMachine::add_report`, ahead of every later `Build`.
    AddReport(MonotonicTime, ReportSource, Vec<Transaction>),
    /// Finalizes the first speculative block if it is this one, and otherwise reverts them all.
    Finalize(Arc<SettlementBlock>, CommitSource),
    DiscardAccounts,
}

pub(crate) struct BuildInput {
    pub branch: Branch<ReceiptBatch>,
    pub header: BlockHeader,
    /// Opens an epoch, in place of the waiting transactions.
    pub handover: Option<Transaction>,
    /// Its certificate is verified.
    pub run: Option<(BatchRun, Vec<ReceiptBatch>)>,
    pub allows_empty: bool,
}

/// The view and the parent of a block to build.
pub(crate) type BuildKey = (View, Digest);

pub(crate) enum LedgerOutcome {
    /// `digest` is that of the block that was to be the newest.
    Executed {
        digest: Digest,
        /// The time of the oldest report whose transaction that block leaves waiting.
        result: Result<Option<MonotonicTime>, BlockError>,
    },
    Built {
        key: BuildKey,
        result: Result<Option<CompleteBlock<ReceiptBatch>>, BlockError>,
    },
    Finalized(Box<FinalizedEffects>),
    Installed {
        book_start: Option<Box<BookStart>>,
        keys: Option<KeyDirectory>,
    },
    AccountsDiscarded,
    BundleVerified,
    Preexecuted(AttemptResult),
    TransactionsChecked(CheckedTransactions),
    TransactionsAdded(CheckedTransactions),
    OverdueTransactionsListed(Vec<Transaction>),
    ReportChecked(CheckedReport),
    TransactionsForwarded {
        transactions: Vec<Transaction>,
        expired: Responses,
    },
}

pub(crate) struct FinalizedEffects {
    pub block: Block,
    pub source: CommitSource,
    pub fill_count: u64,
    /// Since the previous finalized block.
    pub pairing_count: u64,
    pub responses: Responses,
    /// These two are only for a matcher.
    pub book_start: Option<Box<BookStart>>,
    pub key_changes: Option<KeyChanges>,
}

/// The state from which an epoch starts its order log with empty books.
pub(crate) struct BookStart {
    pub anchor: BlockHeader,
    pub ledger: Ledger,
}

#[derive(Default)]
pub(crate) struct CheckedTransactions {
    pub refused: Vec<(Submission, Response)>,
    /// The submissions after an invalid signature, whose submitter may now be over its budget.
    pub unchecked: Vec<Submission>,
    /// Those that lack only the check of their signatures, with their digests.
    pub unverified: Vec<(Submission, Digest)>,
}

pub(crate) struct SettlementView {
    pub finalized: LedgerHead,
    pub finalized_block: Block,
    pub unstored_checkpoints: UnstoredCheckpoints,
    /// The state after the block `tip_digest`, which may be speculative.
    pub tip: LedgerHead,
    pub tip_digest: Digest,
    /// Follows the batches that are pre-executed on `tip`.
    pub preexecuted_position: ReplayPosition,
    /// Whether this node votes for an end of the epoch on the readiness reports of `tip`.
    pub may_end_epoch: bool,
    pub has_transactions: bool,
    pub has_unforwarded_transaction: bool,
}

pub(crate) struct LedgerMachine {
    ledger: Ledger,
    verifier: SignatureVerifier,
    transactions: TransactionPool,
    waiting_transactions: WaitingTransactions,
    reported_transactions: ReportedTransactions,
    finalized_block: Block,
    unstored_checkpoints: UnstoredCheckpoints,
    /// The ledger's speculative blocks, oldest first, with their fill counts.
    speculative: VecDeque<(Block, u64)>,
    report_policy: StaleReportPolicy,
    reported_pairing_count: u64,
    feeds_order_log: bool,
    /// Where a validator moves owner keys. `None` once that has failed.
    key_store: Option<Arc<dyn Store>>,
}

impl LedgerMachine {
    /// `ledger` is the state after `header`. Also returns the outcome of its installation.
    pub(super) fn new(
        header: BlockHeader,
        ledger: Ledger,
        verifier: SignatureVerifier,
        report_policy: StaleReportPolicy,
        unstored_checkpoints: UnstoredCheckpoints,
        feeds_order_log: bool,
        store: &Arc<dyn Store>,
    ) -> (Self, LedgerOutcome) {
        let mut machine = Self {
            ledger,
            verifier,
            transactions: TransactionPool::new(),
            waiting_transactions: WaitingTransactions::default(),
            reported_transactions: ReportedTransactions::default(),
            finalized_block: Block::from_header(header),
            speculative: VecDeque::new(),
            unstored_checkpoints,
            report_policy,
            reported_pairing_count: 0,
            feeds_order_log,
            key_store: (!feeds_order_log).then(|| store.clone()),
        };
        let outcome = machine.finish_installation();
        (machine, outcome)
    }

    fn move_owner_keys(&mut self) {
        self.key_store.take_if(|store| {
            !self.ledger.move_owner_keys(RESIDENT_OWNER_KEY_COUNT, || store.create_scratch_file())
        });
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn preexecute_batch(&mut self, batch: &ReceiptBatch) -> LedgerOutcome {
        let last_digest = self.ledger.get_preexecuted_position().last_header_digest;
        LedgerOutcome::Preexecuted(if batch.get_header().parent_digest != last_digest {
            AttemptResult::Skipped
        } else if self.ledger.preexecute_batch(batch) {
            AttemptResult::Kept
        } else {
            AttemptResult::Reverted
        })
    }

    /// Only fills the verifier's cache, so an invalid signature is the proposal's concern.
    pub fn verify_bundle(&mut self, transactions: &[Transaction]) -> LedgerOutcome {
        _ = self.verifier.verify_signatures(&self.ledger, transactions);
        LedgerOutcome::BundleVerified
    }

    /// Adds `submissions` to the pool in order, up to the first with an invalid signature.
    pub fn add_transactions(
        &mut self,
        now: MonotonicTime,
        submissions: Vec<Submission>,
    ) -> CheckedTransactions {
        let (mut checked, mut submissions) =
            (CheckedTransactions::default(), submissions.into_iter());
        for submission in submissions.by_ref() {
            let state = (&self.ledger, &mut self.verifier);
            match self.transactions.add_transaction(now, state, &submission) {
                Ok(Admission::Added) => {}
                Ok(Admission::Unverified(digest)) => checked.unverified.push((submission, digest)),
                Err(refusal) => {
                    let stops = is_invalid_signature(&refusal);
                    checked.refused.push((submission, refusal));
                    if stops {
                        break;
                    }
                }
            }
        }
        checked.unchecked = submissions.collect();
        checked
    }

    /// The transactions of `submissions` have a sender, valid signatures and `digests`, so none is
    /// returned as unverified.
    pub fn add_verified_transactions(
        &mut self,
        now: MonotonicTime,
        submissions: Vec<Submission>,
        digests: Vec<Digest>,
    ) -> LedgerOutcome {
        digests.into_iter().for_each(|it| self.verifier.record_verified_transaction(it));
        LedgerOutcome::TransactionsAdded(self.add_transactions(now, submissions))
    }

    /// Returns the transactions for the leader. Any scope that scans the pool also expires old ones.
    pub fn forward_transactions(
        &mut self,
        now: MonotonicTime,
        scope: ForwardingScope,
    ) -> LedgerOutcome {
        let expired = if scope > ForwardingScope::New {
            self.transactions.expire_entries(now)
        } else {
            Vec::new()
        };
        let transactions = self.transactions.list_for_forwarding(now, &self.ledger, scope);
        LedgerOutcome::TransactionsForwarded { transactions, expired }
    }

    pub fn list_overdue_transactions(&mut self, now: MonotonicTime) -> LedgerOutcome {
        self.reported_transactions.expire_entries(now);
        let overdue = self.waiting_transactions.list_overdue(now, &self.transactions, &self.ledger);
        LedgerOutcome::OverdueTransactionsListed(overdue)
    }

    pub fn add_report(
        &mut self,
        now: MonotonicTime,
        source: ReportSource,
        transactions: Vec<Transaction>,
    ) -> LedgerOutcome {
        let state = (&self.ledger, &mut self.verifier);
        LedgerOutcome::ReportChecked(self.reported_transactions.insert_report(
            now,
            state,
            self.speculative.iter().map(|(block, _)| block),
            source,
            transactions,
        ))
    }

    fn finish_installation(&mut self) -> LedgerOutcome {
        self.move_owner_keys();
        // A matcher's heap has mapped headroom, and it executes only final blocks.
        if !self.feeds_order_log {
            self.ledger.map_write_buffers();
        }
        let keys = self.feeds_order_log.then(|| self.ledger.create_key_directory());
        LedgerOutcome::Installed { book_start: self.find_book_start(), keys }
    }

    fn find_book_start(&self) -> Option<Box<BookStart>> {
        let (epoch, header) = (self.ledger.get_epochs().last()?, self.finalized_block.get_header());
        let starts_books = matches!(epoch.start,
            EpochStart::EmptyBooks { settlement_height, .. } if settlement_height == header.height);
        (starts_books && self.feeds_order_log).then(|| {
            let anchor = BlockHeader::create_order_log_anchor(header, epoch.matcher_set.epoch);
            Box::new(BookStart { anchor, ledger: self.ledger.clone_finalized() })
        })
    }

    fn get_tip_digest(&self) -> Digest {
        self.speculative.back().map_or(&self.finalized_block, |(block, _)| block).get_digest()
    }

    /// Returns `None` before rules version 3 too, because a round then never expires.
    fn get_report_round(&self) -> Option<u64> {
        let has_rounds = self.ledger.get_protocol_config().expires_readiness_reports;
        self.ledger.create_head().get_validators().get_report_nonce().filter(|_| has_rounds)
    }

    /// After a restart with survivors, honest leaders omit readiness reports too.
    fn find_oldest_report(&self) -> Option<MonotonicTime> {
        let speculative = self.speculative.iter().map(|(block, _)| block);
        let (transaction, reported_at) =
            self.reported_transactions.find_oldest(&self.ledger, speculative)?;
        let is_excused = matches!(transaction, Transaction::Readiness { .. })
            && self
                .get_report_round()
                .is_some_and(|round| !self.report_policy.may_propose_end(round));
        (!is_excused).then_some(reported_at)
    }

    fn revert_to_depth(&mut self, depth: usize) {
        while self.speculative.len() > depth {
            if self.speculative.pop_back().is_some_and(|(block, _)| block.get_header().ends_epoch())
                && let Some(round) = self.get_report_round()
            {
                self.report_policy.record_reverted_end(round);
            }
            self.ledger.revert_block();
        }
    }

    /// Makes `blocks` the ledger's speculative blocks, checking those that are not yet.
    fn switch_to_branch(
        &mut self,
        blocks: &[CompleteBlock<ReceiptBatch>],
    ) -> Result<(), BlockError> {
        self.report_policy.record_proposal(self.get_report_round());
        let shared_depth = (self.speculative.iter().zip(blocks))
            .take_while(|((executed, _), next)| executed.get_digest() == next.block.get_digest())
            .count();
        self.revert_to_depth(shared_depth);
        for CompleteBlock { block, payloads } in &blocks[shared_depth..] {
            let fill_count = self.ledger.execute_proposal(block, payloads, &mut self.verifier)?;
            self.speculative.push_back((block.clone(), fill_count));
        }
        Ok(())
    }

    /// Executes as much of the selection as forms a valid block, and completes the header with the
    /// result. Returns `None` if there is nothing to propose.
    fn build_block(
        &mut self,
        BuildInput { branch, mut header, handover, run, allows_empty }: BuildInput,
    ) -> Result<Option<CompleteBlock<ReceiptBatch>>, BlockError> {
        self.switch_to_branch(&branch.ancestors)?;
        let mut transactions = handover.map_or_else(
            || {
                self.reported_transactions.prepend_to(
                    &self.ledger,
                    self.speculative.iter().map(|(block, _)| block),
                    self.transactions.select_transactions(&self.ledger),
                )
            },
            |it| vec![it],
        );
        if transactions.is_empty() && run.is_none() && !allows_empty {
            return Ok(None);
        }
        let (mut batch_runs, mut payloads) =
            run.map(|(run, batches)| (vec![run], batches)).unwrap_or_default();
        if let Some((run, last)) = batch_runs.first().zip(payloads.last()) {
            let (set_digest, digest) = (&run.matcher_set_digest, &last.get_digest());
            self.verifier.record_verified_certificate(set_digest, digest, &run.certificate);
        }
        let result = loop {
            let input = BlockInput {
                timestamp: header.timestamp,
                transactions: &transactions,
                batch_runs: &batch_runs,
                batches: &payloads,
            };
            match self.ledger.execute_block(input, &mut self.verifier) {
                Ok(result) => {
                    let ending_round = result.content.epoch_end.and(self.get_report_round());
                    if ending_round.is_none_or(|round| self.report_policy.may_propose_end(round))
                        || !remove_reports(&mut transactions)
                    {
                        break result;
                    }
                    self.ledger.revert_block();
                }
                Err(BlockError::InvalidTransaction { index, error }) => {
                    self.transactions.mark_invalid(&transactions.remove(index), error);
                }
                // A seal or a closure in this block excludes the batches.
                Err(_) if !payloads.is_empty() => (batch_runs, payloads) = Default::default(),
                Err(error) => return Err(error),
            }
        };
        header.payload_digests = payloads.iter().map(Payload::get_digest).collect();
        header.content = BlockContent::Settlement(result.content);
        header.checkpoints =
            apply_checkpoint_suspension(branch.parent.get_header(), &header, header.checkpoints);
        let executed = (transactions.into_iter().zip(result.outcomes))
            .map(|(transaction, outcome)| ExecutedTransaction { transaction, outcome });
        let block = Block::new(header, executed.collect());
        self.speculative.push_back((block.clone(), result.fill_count));
        Ok(Some(CompleteBlock { block, payloads }))
    }

    fn finalize_block(
        &mut self,
        finalized: &SettlementBlock,
        source: CommitSource,
    ) -> Result<FinalizedEffects, BlockError> {
        let (block, parent_account_count) = (&finalized.block, self.ledger.get_account_count());
        let is_block = |(first, _): &mut (Block, u64)| first.get_digest() == block.get_digest();
        let fill_count = if let Some((_, fill_count)) = self.speculative.pop_front_if(is_block) {
            self.ledger.finalize_block();
            fill_count
        } else {
            self.revert_to_depth(0);
            self.ledger.apply_finalized_block(finalized)?
        };
        self.finalized_block = block.clone();
        self.move_owner_keys();
        self.reported_transactions.record_block(block);
        self.unstored_checkpoints.record_block(block.get_header(), &self.ledger);
        let speculative_depth = (self.speculative.iter())
            .rposition(|(it, _)| !it.get_transactions().is_empty())
            .map_or(0, |index| index + 1);
        let pairing_count = self.verifier.get_pairing_count();
        let reported_count = std::mem::replace(&mut self.reported_pairing_count, pairing_count);
        Ok(FinalizedEffects {
            block: block.clone(),
            source,
            fill_count,
            pairing_count: pairing_count - reported_count,
            responses: self.transactions.resolve_transactions(
                block,
                &self.ledger,
                speculative_depth,
            ),
            book_start: self.find_book_start(),
            // A matcher does not vote on this chain, so `block` is the newest.
            key_changes: (self.feeds_order_log)
                .then(|| self.ledger.collect_key_changes(block, parent_account_count)),
        })
    }
}

/// Removes the only readiness report, or all but the first, from which a round without reports then ages.
/// Returns `false` if there is none.
fn remove_reports(transactions: &mut Vec<Transaction>) -> bool {
    let is_report = |it: &Transaction| matches!(it, Transaction::Readiness { .. });
    let report_count = transactions.iter().filter(|it| is_report(it)).count();
    let mut keeps_next_report = report_count > 1;
    transactions.retain(|it| !is_report(it) || std::mem::take(&mut keeps_next_report));
    report_count > 0
}

pub(crate) fn is_invalid_signature(response: &Response) -> bool {
    matches!(
        response,
        Response::Transaction { outcome: Err(TransactionError::InvalidSignature), .. }
    )
}

impl StateMachine for LedgerMachine {
    type State = Ledger;
    type Command = LedgerCommand;
    type Outcome = LedgerOutcome;
    type View = SettlementView;

    fn run_command(&mut self, command: LedgerCommand) -> Result<LedgerOutcome, String> {
        Ok(match command {
            LedgerCommand::Execute(blocks) => {
                let digest =
                    blocks.last().map_or(&self.finalized_block, |it| &it.block).get_digest();
                let result = (self.switch_to_branch(&blocks)).map(|()| self.find_oldest_report());
                LedgerOutcome::Executed { digest, result }
            }
            LedgerCommand::Build(input) => {
                let key = (input.header.view, input.header.parent_digest);
                LedgerOutcome::Built { key, result: self.build_block(*input) }
            }
            LedgerCommand::AddReport(now, source, transactions) => {
                self.add_report(now, source, transactions)
            }
            LedgerCommand::Finalize(finalized, source) => {
                let effects = self.finalize_block(&finalized, source);
                LedgerOutcome::Finalized(Box::new(effects.map_err(|error| error.to_string())?))
            }
            LedgerCommand::DiscardAccounts => {
                self.ledger.discard_accounts();
                LedgerOutcome::AccountsDiscarded
            }
        })
    }

    fn install_state(&mut self, header: BlockHeader, ledger: Ledger) -> LedgerOutcome {
        (self.ledger, self.finalized_block) = (ledger, Block::from_header(header));
        self.speculative.clear();
        self.unstored_checkpoints.clear();
        self.finish_installation()
    }

    fn capture_snapshot(&self) -> CapturedState {
        let chunks = Box::new(self.ledger.clone().into_chunks());
        CapturedState { chunks, estimated_bytes: self.ledger.estimate_snapshot_bytes() }
    }

    fn create_view(&self) -> SettlementView {
        SettlementView {
            finalized: self.ledger.create_finalized_head(),
            finalized_block: self.finalized_block.clone(),
            unstored_checkpoints: self.unstored_checkpoints.clone(),
            tip: self.ledger.create_head(),
            tip_digest: self.get_tip_digest(),
            preexecuted_position: self.ledger.get_preexecuted_position(),
            may_end_epoch: self
                .get_report_round()
                .is_none_or(|round| self.report_policy.may_vote_for_end(round)),
            has_transactions: !self.transactions.is_empty()
                || !self.reported_transactions.is_empty(),
            has_unforwarded_transaction: self.transactions.has_unforwarded_entry(),
        }
    }

    fn get_finalized_height(view: &SettlementView) -> BlockHeight {
        view.finalized_block.get_header().height
    }
}
