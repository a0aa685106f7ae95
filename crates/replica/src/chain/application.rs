//! What differs between the settlement chain and the order log.

use std::sync::Arc;

use bexley_crypto::{Committee, SharedCrypto};
use bexley_types::{
    Block, BlockHeader, Digest, Epoch, FinalizedBlock, GenesisHeader, Payload, Tier,
};

use crate::{ChainMessage, ChainRecord, PeerMessage, Record, context::Context};

pub(crate) struct CapturedState {
    pub chunks: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    /// About the total length of `chunks`. It only paces the scan.
    pub estimated_bytes: u64,
}

pub(crate) type PayloadCheck<P> = Box<dyn Fn(&P) -> bool + Send>;

/// A block with all its payloads.
#[derive(Clone)]
pub(crate) struct CompleteBlock<P> {
    pub block: Block,
    pub payloads: Vec<P>,
}

/// The chain that a proposal extends.
pub(crate) struct Branch<P> {
    /// The uncommitted ancestors, oldest first.
    pub ancestors: Vec<CompleteBlock<P>>,
    /// The last ancestor, or else the committed block.
    pub parent: Block,
}

pub(crate) enum Verdict {
    Valid,
    Invalid(String),
    /// The check is repeated at each poll.
    Pending,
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
    /// The state that a snapshot holds.
    type State: Send + 'static;
    /// What an execution job returns, including the state that it took.
    type Execution: Send + 'static;

    const TIER: Tier;
    const METRIC_NAMES: ChainMetricNames;
    /// Whether voters refuse a timestamp that lags their clock.
    const REFUSES_LAGGING_TIMESTAMP: bool;

    fn wrap_message(message: ChainMessage<Self::Payload>) -> PeerMessage;

    fn wrap_record(record: ChainRecord<Self::Payload>) -> Record;

    fn get_committee(&self, epoch: Epoch) -> Option<Arc<Committee>>;

    /// Returns whether `tip`, which its epoch's committee has finalized, may name the snapshot that
    /// replaces this node's state. Unlike a block, a snapshot need not extend the committed one.
    fn is_trusted_tip(&self, _tip: &Block) -> bool {
        true
    }

    /// Returns whether an execution job holds the state. Until it returns, the state may lack the
    /// committed block, and the chain neither commits, captures nor installs.
    fn is_executing(&self) -> bool;

    /// An error means that the local state has diverged.
    fn finish_execution(
        &mut self,
        context: &mut Context<'_>,
        execution: Self::Execution,
    ) -> Result<(), String>;

    /// Looks among the payloads that arrived ahead of their block.
    fn find_payload(&self, digest: &Digest) -> Option<Self::Payload>;

    /// Returns a check for a job, of what the digest of a payload omits.
    fn create_payload_check(&self) -> PayloadCheck<Self::Payload> {
        Box::new(|_| true)
    }

    /// Checks, or replaces by a checked copy, what the digest of a final block's `payload` omits.
    fn authenticate_payload(&self, _payload: &mut Self::Payload) -> bool {
        true
    }

    /// Completes `header`, whose payload digests and content are unset. Returns `None` if there is
    /// nothing to propose and `allows_empty` is false.
    fn build_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<Self::Payload>,
        header: BlockHeader,
        allows_empty: bool,
    ) -> Option<CompleteBlock<Self::Payload>>;

    /// Checks the payloads, transactions and content of a proposal.
    fn verify_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<Self::Payload>,
        proposal: &CompleteBlock<Self::Payload>,
    ) -> Verdict;

    /// Applies the next finalized block, or starts a job that does unless `source` is `Replay`.
    /// An error means that the local state has diverged.
    fn commit_block(
        &mut self,
        context: &mut Context<'_>,
        block: &Arc<FinalizedBlock<Self::Payload>>,
        source: CommitSource,
    ) -> Result<(), String>;

    /// Captures the committed state without copying it.
    fn capture_snapshot(&self) -> CapturedState;

    /// Frees most of the state, which only `install_state` makes usable again. Returns `false` if it
    /// keeps the state instead.
    fn discard_state(&mut self) -> bool {
        false
    }

    fn restore_state(
        genesis: Arc<GenesisHeader>,
        crypto: SharedCrypto,
        chunks: &mut dyn Iterator<Item = Option<Vec<u8>>>,
    ) -> Option<Self::State>;

    /// Replaces the state with the one after `header`.
    fn install_state(
        &mut self,
        context: &mut Context<'_>,
        header: &BlockHeader,
        state: Self::State,
    );
}
