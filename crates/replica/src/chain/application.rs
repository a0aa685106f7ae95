//! What differs between the settlement chain and the order log.

use std::sync::Arc;

use bexley_crypto::{Committee, SharedCrypto};
use bexley_types::{
    Block, BlockHeader, BookGeneration, Digest, Epoch, FinalizedBlock, GenesisHeader,
    MonotonicTime, NodeKey, Payload, RulesVersion, Tier,
};

use super::ChainCompletion;
use crate::{
    ChainMessage, ChainRecord, PeerMessage, Record,
    completion::Completion,
    context::Context,
    executor::{Command, Executor, StateMachine},
};

pub(crate) type State<A> = <<A as Application>::Machine as StateMachine>::State;
pub(crate) type Outcome<A> = <<A as Application>::Machine as StateMachine>::Outcome;
pub(crate) type CommitteeLookup = Box<dyn Fn(Epoch) -> Option<Arc<Committee>> + Send>;
pub(crate) type PayloadCheck<P> = Box<dyn Fn(&P) -> bool + Send>;

/// A block with all its payloads.
#[derive(Clone)]
pub(crate) struct CompleteBlock<P> {
    pub block: Block,
    pub payloads: Vec<P>,
}

/// The chain that a proposal extends.
#[derive(Clone)]
pub(crate) struct Branch<P> {
    /// The uncommitted ancestors, oldest first.
    pub ancestors: Vec<CompleteBlock<P>>,
    /// The last ancestor, or else the committed block.
    pub parent: Block,
}

pub(crate) enum Verdict {
    Valid,
    Invalid(String),
    /// The check is repeated at each poll. The text names what it waits for.
    Pending(&'static str),
    /// Like `Pending`, for a block within the size limits that the executor or a job is checking.
    Executing,
}

pub(crate) enum Build<P> {
    Finished(CompleteBlock<P>),
    /// The executor is building the block. The chain asks again at each poll.
    Running,
    /// There is nothing to propose yet.
    Waiting,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitSource {
    Network,
    /// This node's own block log.
    Replay,
}

pub(crate) struct ChainMetricNames {
    pub blocks: &'static str,
    pub skipped_views: &'static str,
    pub retained_blocks: &'static str,
}

pub(crate) trait Application: Sized + 'static {
    type Payload: Payload;
    type Machine: StateMachine;

    const TIER: Tier;
    const METRIC_NAMES: ChainMetricNames;
    /// Whether voters refuse a timestamp that lags their clock.
    const REFUSES_LAGGING_TIMESTAMP: bool;

    fn wrap_message(message: ChainMessage<Self::Payload>) -> PeerMessage;

    fn wrap_record(record: ChainRecord<Self::Payload>) -> Record;

    fn wrap_completion(completion: ChainCompletion<Self>) -> Completion;

    fn send_message(
        context: &mut Context<'_>,
        recipients: impl IntoIterator<Item = NodeKey>,
        message: ChainMessage<Self::Payload>,
    ) {
        context.send_message(recipients, &Self::wrap_message(message));
    }

    fn get_executor(&self) -> &Executor<Self::Machine>;

    fn get_executor_mut(&mut self) -> &mut Executor<Self::Machine>;

    /// The executor's view already includes `outcome`.
    fn apply_outcome(&mut self, context: &mut Context<'_>, outcome: Outcome<Self>);

    fn get_committee(&self, epoch: Epoch) -> Option<Arc<Committee>>;

    /// Returns that of the last executed block.
    fn get_rules_version(&self) -> RulesVersion;

    /// Returns `get_committee` for a job.
    fn create_committee_lookup(&self) -> CommitteeLookup {
        let committees: Vec<_> =
            (0..).map_while(|epoch| self.get_committee(Epoch(epoch))).collect();
        Box::new(move |epoch| committees.get(usize::try_from(epoch.0).ok()?).cloned())
    }

    /// Returns whether `tip`, which its epoch's committee has finalized, may name the snapshot that
    /// replaces this node's state. Unlike a block, a snapshot need not extend the committed one.
    fn is_trusted_tip(&self, _tip: &Block) -> bool {
        true
    }

    /// Returns whether clients may read the state after `tip`.
    fn is_readable_tip(&self, tip: &Block) -> bool {
        self.is_trusted_tip(tip)
    }

    /// Returns `false` while an epoch may have been sealed without this node's knowledge.
    fn knows_last_epoch(&self) -> bool {
        true
    }

    /// Returns whether `parent` is known to lie between a forced closure and the next matcher epoch.
    fn precedes_book_start(&self, _parent: &BlockHeader) -> bool {
        false
    }

    /// Returns the newest generation whose books have started in `_state`, the state after `header`.
    fn get_started_generation(header: &BlockHeader, _state: &State<Self>) -> BookGeneration {
        super::get_book_generation(header)
    }

    /// Looks among the payloads that arrived ahead of their block.
    fn find_payload(&self, digest: &Digest) -> Option<Self::Payload>;

    /// Returns a check for a job, of what the digest of a payload omits.
    fn create_payload_check(&self) -> PayloadCheck<Self::Payload> {
        Box::new(|_| true)
    }

    /// Returns the epochs and digests of this chain's blocks that `payload` proves final without their
    /// signers, provided that it passes `create_payload_check`.
    fn list_trust_anchors(_payload: &Self::Payload) -> Vec<(Epoch, Digest)> {
        Vec::new()
    }

    /// Checks, or replaces by a checked copy, what the digest of a final block's `payload` omits.
    fn authenticate_payload(&self, _payload: &mut Self::Payload) -> bool {
        true
    }

    /// Completes `header`, whose payload digests and content are unset. The block may be empty only
    /// with `allows_empty`.
    fn build_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<Self::Payload>,
        header: BlockHeader,
        allows_empty: bool,
    ) -> Build<Self::Payload>;

    /// Checks the payloads, transactions and content of a proposal.
    fn verify_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<Self::Payload>,
        proposal: &CompleteBlock<Self::Payload>,
    ) -> Verdict;

    /// Returns why this node refuses `_proposal`, which `verify_block` has just found valid.
    fn find_omission(
        &mut self,
        _context: &mut Context<'_>,
        _proposal: &CompleteBlock<Self::Payload>,
        _arrived_at: MonotonicTime,
    ) -> Option<&'static str> {
        None
    }

    /// Returns the commands that apply the next finalized block.
    fn commit_block(
        &mut self,
        context: &mut Context<'_>,
        block: &Arc<FinalizedBlock<Self::Payload>>,
        source: CommitSource,
    ) -> Vec<Command<Self::Machine>>;

    /// Takes a verified block at or below the committed height, from `Chain::request_history`.
    /// Returns `false` if it refuses the block.
    fn handle_old_block(&mut self, _block: FinalizedBlock<Self::Payload>) -> bool {
        false
    }

    /// Frees most of the state, which only an installation makes usable again. Returns `false` if
    /// it keeps the state instead.
    fn discard_state(&mut self, _context: &mut Context<'_>) -> bool {
        false
    }

    fn restore_state(
        genesis: Arc<GenesisHeader>,
        crypto: SharedCrypto,
        chunks: &mut dyn Iterator<Item = Option<Vec<u8>>>,
    ) -> Option<State<Self>>;
}
