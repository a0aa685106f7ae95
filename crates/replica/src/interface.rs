//! The contract between a replica and its driver: the node process or the simulator.

use std::{net::IpAddr, ops::Range, sync::Arc};

use bexley_matching::BookEvent;
use bexley_types::{
    BlockHeight, CertifiedBatch, Checkpoint, MonotonicTime, NodeKey, SettlementBlock,
    SignedRequest, Store, Tier, Timestamp,
    client_protocol::{LogPosition, NodeStatus, Query, Response},
};
use bytes::Bytes;

use crate::{VotingObstacle, completion::Completion};

#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub wall: Timestamp,
    pub monotonic: MonotonicTime,
}

/// Routes a response to the call that caused it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Unique for the life of the process.
    pub connection_id: u64,
    pub call_id: u64,
}

pub enum Input {
    /// `sender` is authenticated, but may be any key.
    FrameReceived {
        sender: NodeKey,
        frame: Bytes,
    },
    /// `is_connected` is false after a link closes or a dial fails.
    LinkChanged {
        peer: NodeKey,
        is_connected: bool,
        /// The host at the other end, if the link is open. An IPv6 host is its /64 prefix.
        source: Option<IpAddr>,
    },
    /// A trader's request, which executes after `predecessor_ids`. Gets exactly one `Output::Respond`.
    RequestReceived {
        caller: Caller,
        signed: SignedRequest,
        predecessor_ids: Vec<u64>,
    },
    /// Any other call of a client. Gets exactly one `Output::Respond`.
    QueryReceived {
        caller: Caller,
        query: Query,
    },
    /// The first `record_count` records that this replica instance appended are durable.
    VoteLogSynced {
        record_count: u64,
    },
    JobCompleted(JobResult),
    /// Repeats every second while the disk of the data directory is almost full.
    DiskSpaceLow,
}

impl Input {
    /// The client protocol sends requests and reads alike as a `Query`.
    pub fn from_call(caller: Caller, query: Query) -> Self {
        match query {
            Query::SubmitRequest(signed) => {
                Self::RequestReceived { caller, signed, predecessor_ids: Vec::new() }
            }
            Query::SubmitRequestAfter { signed, predecessor_ids } => {
                Self::RequestReceived { caller, signed, predecessor_ids }
            }
            query => Self::QueryReceived { caller, query },
        }
    }
}

/// Writes take effect in the order of the outputs.
pub enum Output {
    /// Best effort and FIFO per peer. The driver dials a peer with a known address on demand, and
    /// drops frames that it cannot deliver.
    SendFrame {
        recipients: Vec<NodeKey>,
        frame: Bytes,
    },
    /// Registers an address. With `is_persistent`, the driver keeps the link open and redials.
    AddPeer {
        peer: NodeKey,
        address: String,
        is_persistent: bool,
    },
    Respond {
        caller: Caller,
        response: Response,
    },
    AppendVoteRecord(Vec<u8>),
    /// Requests a `VoteLogSynced` that covers every record appended so far.
    SyncVoteLog,
    /// The driver syncs the vote log and both block logs. It may then delete the records from
    /// earlier instances, and the first `record_count` of this one.
    CompactVoteLog {
        record_count: u64,
    },
    /// Discards stored blocks at or above `height`, then appends. A gap before `height` is valid.
    AppendBlock {
        tier: Tier,
        height: BlockHeight,
        encoded_block: Vec<u8>,
    },
    /// Makes the appended blocks durable in the background, which advances `get_durable_end`.
    SyncBlocks,
    /// The driver may delete the blocks at `heights`.
    PruneBlocks {
        tier: Tier,
        heights: Range<BlockHeight>,
    },
    RunJob {
        priority: JobPriority,
        job: Job,
    },
    Publish(Event),
    RecordMetric(Metric),
    /// The replica cannot continue. The driver logs `reason` and exits with a failure.
    Stop {
        reason: String,
    },
}

/// Runs off the replica's thread. Its result returns as `Input::JobCompleted`.
pub type Job = Box<dyn FnOnce(&dyn Store) -> JobResult + Send>;

/// Opaque to the driver.
pub struct JobResult(pub(crate) Box<Completion>);

impl JobResult {
    /// If not, the driver may hold the result until it has another input or a poll is due.
    pub fn is_awaited(&self) -> bool {
        use crate::chain::ChainCompletion::ExecutorAdvanced;
        !matches!(*self.0, Completion::Settlement(ExecutorAdvanced { is_awaited: false }))
    }
}

/// Each priority has its own threads. Jobs may complete in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobPriority {
    /// Signature checks on the latency path.
    Critical,
    /// Block execution. One thread keeps the state in its cache.
    Execution,
    /// A matcher's execution of settlement blocks, for which its acks must not wait. One thread.
    Following,
    /// The settlement leader's execution, for which every validator waits, and a matcher's batch
    /// certificates and announced settlement blocks. One thread, which goes ahead of other execution
    /// and signature checks.
    Leading,
    /// Other matchers' large request batches, which would otherwise delay the votes behind them, and
    /// the signatures of a validator's submitted transactions, which a leader checks for all. One thread.
    Decoding,
    /// Signature checks that no vote waits for. They yield the CPU to those above.
    Deferred,
    /// Disk reads for peers and clients, and a state sync.
    Read,
    /// Snapshot slices and other work that must yield the CPU.
    Background,
}

/// Finalized facts, for subscriptions and indexes.
#[derive(Clone, Debug)]
pub enum Event {
    /// Follows its `AppendBlock`. Heights are consecutive, except after a snapshot is installed.
    SettlementFinalized(Arc<SettlementBlock>),
    /// In `batch_sequence` order. It skips batches that are resolved before they are certified.
    BatchCertified(CertifiedBatch),
    /// Follows its `AppendBlock`. It skips the blocks of a retired epoch, which may be forged.
    OrderLogExecuted { height: BlockHeight, position: LogPosition, book_events: Arc<[BookEvent]> },
    /// A stored order log block that this node executed again at its start, if it publishes book events.
    /// No other event describes a replayed block.
    OrderLogReplayed { position: LogPosition, book_events: Arc<[BookEvent]> },
    /// This node has the root of a checkpoint that it does not store.
    CheckpointHashed { tier: Tier, checkpoint: Checkpoint },
}

/// Names are Prometheus names without the `bexley_` prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metric {
    Counter { name: &'static str, increment: u64 },
    Gauge { name: &'static str, value: u64 },
    Duration { name: &'static str, duration_us: u64 },
}

/// The chains about which a node answers clients. One can be ready while the other is halted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Readiness {
    pub is_settlement_ready: bool,
    /// On a validator, it equals `is_settlement_ready`.
    pub is_log_ready: bool,
    /// The last settlement block came from a matcher or precedes the catch-up's end, so the validators
    /// may be unreachable.
    pub is_settlement_indirect: bool,
    /// How far this node's clock is ahead of the settlement chain, as f + 1 validators have confirmed.
    pub settlement_clock_lead_us: u64,
    /// The same for the order log and the matchers.
    pub log_clock_lead_us: u64,
    /// `None` while the node votes, or is no member of an active committee.
    pub voting_obstacle: Option<VotingObstacle>,
}

impl From<NodeStatus> for Readiness {
    fn from(status: NodeStatus) -> Self {
        Self {
            is_settlement_ready: status.is_ready,
            is_log_ready: status.is_ready,
            ..Self::default()
        }
    }
}

pub trait Replica {
    /// Does the cheap part of the work. The driver sends the resulting frames before it calls
    /// `poll`, so a relay forwards a message before it verifies it.
    fn handle_input(&mut self, now: Now, input: Input, outputs: &mut Vec<Output>);

    /// Does deferred work and fires timers. Call it after each group of inputs, and at
    /// `get_deadline`. It stops after an expensive step, and leaves the deadline in the past.
    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>);

    fn get_deadline(&self) -> MonotonicTime;

    fn get_status(&self) -> NodeStatus;

    fn get_readiness(&self) -> Readiness {
        self.get_status().into()
    }
}
