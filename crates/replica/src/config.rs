//! What a replica needs at start.

use std::sync::Arc;

use bexley_crypto::{BlsSigner, Ed25519Signer, SharedCrypto};
use std::net::IpAddr;

use bexley_types::{
    DEFAULT_ARCHIVE_MATCHER_COUNT, DEFAULT_ARCHIVE_VALIDATOR_COUNT, Digest, Epoch, GenesisHeader,
    MAX_BLOCK_TRANSACTION_BYTES, MILLISECOND_US, NodeKey, Store,
};

use crate::OwnAddress;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Follows the settlement chain, and votes on it if its node key is in the genesis header.
    Validator,
    /// Follows both chains, and votes on the order log in each epoch whose set has its node key.
    /// A standby matcher, an order log archive and a gateway have this role.
    Matcher,
}

pub struct EpochKey {
    pub signer: Arc<dyn BlsSigner>,
    /// Whether the vote log has been intact since this key was generated.
    pub has_complete_vote_log: bool,
}

/// The node's BLS keys. A matcher's key for a later epoch may appear while the node runs.
pub trait KeySource: Send + Sync {
    fn load_epoch_key(&self, epoch: Epoch) -> Option<EpochKey>;

    /// Destroys a validator's key that has retired. A source without storage may keep it.
    fn erase_epoch_key(&self, _epoch: Epoch) {}
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerAddress {
    pub node_key: NodeKey,
    pub address: String,
}

/// The local settings of one chain. None affects safety.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainConfig {
    /// The least time between two proposals of this leader.
    pub min_block_interval_us: u64,
    /// The time after which a leader proposes an empty block.
    pub idle_block_interval_us: u64,
    /// The least view timeout, beyond the block interval. The timeout adapts upward from it.
    pub min_view_timeout_us: u64,
    /// How long a leader waits for its parent block to be final before it proposes. With 0, a
    /// block's execution overlaps its parent's finalize votes. That can be faster when round
    /// trips are long, but is 80 ms slower at 4 validators per core, so settlement waits.
    /// See `journal/latency-under-load.md`.
    pub max_finality_wait_us: u64,
    /// The mean length of the snapshot data that one background job hashes and writes. It is
    /// positive.
    pub snapshot_slice_bytes: u64,
    /// Above 1, the node stores one checkpoint in this many, and only hashes the others. That
    /// shortens vote syncs where many nodes with large states share a disk. The default is 1,
    /// because a restart replays up to this many intervals. See `journal/checkpoint-pacing.md`.
    pub snapshot_stride: u64,
    /// Below `snapshot_stride`. Nodes with equal strides and phases store the same checkpoints.
    pub snapshot_phase: u64,
    /// An archive keeps every block, and refills from genesis after it loses its disk.
    pub is_archive: bool,
    /// The nodes that keep every block of this chain.
    pub archives: Vec<PeerAddress>,
    /// A block is pruned only when this many of `archives` report it durable.
    pub required_archive_count: usize,
    /// The least time between the starts of two passes in which an archive reads every block.
    pub scrub_interval_us: u64,
    /// See `ConsensusConfig`. It is an argument of one start, so no file holds it.
    pub restart_survivor_count: Option<usize>,
    /// The only epoch to which `restart_survivor_count` applies. A node with an empty disk passes
    /// through old epochs, whose keys may have been stolen.
    pub restart_epoch: Epoch,
}

impl ChainConfig {
    pub fn for_settlement() -> Self {
        Self {
            min_block_interval_us: 25 * MILLISECOND_US,
            idle_block_interval_us: 200 * MILLISECOND_US,
            min_view_timeout_us: 250 * MILLISECOND_US,
            max_finality_wait_us: 100 * MILLISECOND_US,
            snapshot_slice_bytes: 512 << 10,
            snapshot_stride: 1,
            snapshot_phase: 0,
            is_archive: false,
            archives: Vec::new(),
            required_archive_count: 3,
            scrub_interval_us: 3_600_000 * MILLISECOND_US,
            restart_survivor_count: None,
            restart_epoch: Epoch(0),
        }
    }

    pub fn for_order_log() -> Self {
        Self {
            min_block_interval_us: 3 * MILLISECOND_US,
            idle_block_interval_us: 100 * MILLISECOND_US,
            min_view_timeout_us: 150 * MILLISECOND_US,
            max_finality_wait_us: 0,
            ..Self::for_settlement()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaConfig {
    pub role: Role,
    pub settlement: ChainConfig,
    /// Unused by a validator.
    pub order_log: ChainConfig,
    /// Nodes outside the committees that get a member's limits, and always get a subscription.
    pub followers: Vec<PeerAddress>,
    /// Of the peer port and the client port. With `None`, the node announces no address.
    pub own_addresses: Option<[OwnAddress; 2]>,
    /// Those of this machine, on each of which a wildcard socket listens.
    pub interface_addresses: Vec<IpAddr>,
    /// How far a proposal's timestamp may be from this node's clock.
    pub clock_tolerance_us: u64,
    /// An epoch's log does not end with more unresolved batches, because its seal lists each one.
    pub max_seal_batch_count: usize,
    /// Whether `Event::OrderLogExecuted` carries book events. Only a gateway needs them.
    pub publishes_book_events: bool,
    /// The order log's payload bytes since the last snapshot, below which a matcher stores none
    /// between two checkpoints. The default takes about 1.5 s to replay.
    pub min_local_snapshot_bytes: u64,
    /// A job decodes a request batch of at least this length. The default takes about 40 µs.
    pub min_offloaded_frame_bytes: usize,
    /// This many of the slowest matchers may fall behind without a limit on the orders. Each one that does
    /// uses up a tolerated fault, so the default is 0. A higher count keeps the full rate on uneven
    /// machines, if that matters more. See `journal/backpressure.md`.
    pub ignored_slow_matcher_count: usize,
}

impl ReplicaConfig {
    pub fn new(role: Role) -> Self {
        Self {
            role,
            settlement: ChainConfig::for_settlement(),
            order_log: ChainConfig::for_order_log(),
            followers: Vec::new(),
            own_addresses: None,
            interface_addresses: Vec::new(),
            clock_tolerance_us: 2_000 * MILLISECOND_US,
            // The other half is for the batches of the blocks that have not executed yet.
            max_seal_batch_count: MAX_BLOCK_TRANSACTION_BYTES / size_of::<Digest>() / 2,
            publishes_book_events: false,
            min_local_snapshot_bytes: 64 << 20,
            ignored_slow_matcher_count: 0,
            min_offloaded_frame_bytes: 8 << 10,
        }
    }
}

pub struct ReplicaSetup {
    pub config: ReplicaConfig,
    pub genesis: Arc<GenesisHeader>,
    pub crypto: SharedCrypto,
    pub node_signer: Arc<dyn Ed25519Signer>,
    pub keys: Arc<dyn KeySource>,
    pub store: Arc<dyn Store>,
    /// The vote log's surviving records, oldest first. Empty if the log was missing or damaged.
    pub vote_records: Vec<Vec<u8>>,
    /// Fresh secret randomness for this start.
    pub random_seed: [u8; 32],
}

impl ReplicaConfig {
    /// Makes the first members in `genesis` the archives of each chain that lists none. Without
    /// archives, no node could ever prune. `node_key` is this node's.
    pub fn apply_default_archives(&mut self, genesis: &GenesisHeader, node_key: &NodeKey) {
        for (chain, members, count) in [
            (&mut self.settlement, &genesis.validators, DEFAULT_ARCHIVE_VALIDATOR_COUNT),
            (&mut self.order_log, &genesis.matchers.members, DEFAULT_ARCHIVE_MATCHER_COUNT),
        ] {
            if chain.archives.is_empty() {
                chain.archives.extend(members.iter().take(count).map(|member| PeerAddress {
                    node_key: member.node_key,
                    address: member.peer_address.clone(),
                }));
                chain.is_archive |= chain.archives.iter().any(|it| it.node_key == *node_key);
            }
        }
    }
}
