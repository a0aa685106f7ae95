//! What a run returns: the first violation, and the paths that it reached.

use std::collections::BTreeMap;

use crate::LatencyReport;

/// One per checker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Honest nodes store equal blocks and snapshots at each height.
    Agreement,
    /// A stored block has a valid proof and extends its parent, and no process moves backward.
    Finality,
    /// A settled batch comes from the order log, and has a quorum certificate of its epoch.
    Certification,
    /// No receipt or transaction executes twice.
    AtMostOnce,
    Supply,
    /// Outcomes and balances equal those of an independent model of locks and deadlines.
    SettleOrRefund,
    MatchOrder,
    /// An ack equals the order log's result, and each of its fills reaches the ledger.
    AckedFills,
    /// Each copy of a request gets the first result.
    Retries,
    /// A client's orders execute in its order or not at all, and none after its cancel.
    Sessions,
    /// No honest node signs two conflicting messages.
    NoConflict,
    /// A vote, and the block of a notarize vote, are durable before the vote is sent.
    DurableVotes,
    OneResponse,
    /// An answer equals the finalized state at its height, which is at least `min_height`.
    Reads,
    /// No block is pruned before an archive durably holds it.
    History,
    /// No final timestamp is further ahead of every honest clock than the tolerance.
    Timestamps,
    /// No order executes on a ledger that is older than its lease.
    Freshness,
    Liveness,
    /// No replica panics, stops, logs an error or polls in a busy loop.
    NoInternalError,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub(crate) type CheckResult<T = ()> = Result<T, Violation>;

/// Returns a violation of the named promise from the enclosing function, unless the condition holds.
macro_rules! require {
    ($condition:expr, $promise:ident, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::report::create_violation!($promise, $($detail)+));
        }
    };
}

macro_rules! create_violation {
    ($promise:ident, $($detail:tt)+) => {
        $crate::Violation { promise: $crate::Promise::$promise, detail: format!($($detail)+) }
    };
}

pub(crate) use {create_violation, require};

/// The number of times that each named path was reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<&'static str, u64>);

impl Coverage {
    pub fn add_count(&mut self, path: &'static str, count: u64) {
        *self.0.entry(path).or_default() += count;
    }

    pub fn record_path(&mut self, path: &'static str) {
        self.add_count(path, 1);
    }

    pub fn get_count(&self, path: &str) -> u64 {
        self.0.get(path).copied().unwrap_or_default()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub violation: Option<Violation>,
    pub coverage: Coverage,
    pub simulated_us: u64,
    /// The views of both chains, up to their last final blocks.
    pub view_count: u64,
    /// A hash of each frame's time, sender and last bytes. Equal options give an equal hash.
    pub trace_hash: u64,
    /// With `Options::measure_latency`.
    pub latency: Option<LatencyReport>,
}
