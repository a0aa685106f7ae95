//! Estimates what nodes need, refuses a set that cannot fit this machine, and slows the block
//! intervals where nodes share cores.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bexley_node::{ChainSettings, NodeRole};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

const MIB: u64 = 1 << 20;
// At 10 million accounts a validator measured 960 to 1,120 MiB. A matcher has two ledgers.
const VALIDATOR_BASE_MEMORY_BYTES: u64 = 16 * MIB;
const MATCHER_BASE_MEMORY_BYTES: u64 = 64 * MIB;
const VALIDATOR_BYTES_PER_ACCOUNT: u64 = 110;
const MATCHER_BYTES_PER_ACCOUNT: u64 = 200;
/// Huge pages cost a validator about 25 MiB, which is more than a ledger of this size.
const MAX_ACCOUNTS_WITHOUT_HUGE_PAGES: u32 = 200_000;
const BASE_DISK_BYTES: u64 = 4 * MIB;
const SNAPSHOT_BYTES_PER_ACCOUNT: u64 = 110;
/// Two complete snapshots of each chain. A matcher has two chains.
const SNAPSHOTS_PER_CHAIN: u64 = 2;
/// Above this many bytes per checkpoint, the snapshots on one disk delay its matchers' vote syncs.
const MAX_CHECKPOINT_BYTES_PER_DISK: u64 = 2_048 * MIB;
/// Only a large validator set reaches that total with smaller snapshots, and it has its own stride.
const MIN_STAGGERED_SNAPSHOT_BYTES: u64 = 64 * MIB;
/// Files and clients, beyond one connection to every other node.
const BASE_DESCRIPTOR_COUNT: u64 = 256;

/// One settlement block costs a node about 10 ms of CPU, and consensus gets half of each core.
/// So 4 validators per core make 12 blocks a second, and 1,000 on 32 cores make 1.6.
const SETTLEMENT_INTERVAL_US_PER_NODE: u64 = 20_000;
/// A loaded matcher needs most of its cores for signatures, so its neighbors make fewer blocks.
const SETTLEMENT_INTERVAL_US_PER_MATCHER: u64 = 100_000;
/// Longer intervals add more waiting than they remove.
const MAX_SETTLEMENT_INTERVAL_US_FOR_MATCHERS: u64 = 45_000;
/// A receipt batch costs every validator a message, so a slow chain gets fewer of them.
pub const RECEIPT_BATCHES_PER_BLOCK: u64 = 4;
/// One order log block costs a matcher about 1.5 ms, and validators compete for its core.
const ORDER_LOG_INTERVAL_US_PER_MATCHER: u64 = 3_000;
const ORDER_LOG_INTERVAL_US_PER_VALIDATOR: u64 = 500;

/// The nodes on one machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeCounts {
    pub matcher_count: u64,
    pub validator_count: u64,
}

/// What a machine offers.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    pub memory_bytes: u64,
    pub descriptor_limit: u64,
}

impl Machine {
    /// Reads this machine's limits, including that of its control group.
    pub fn detect() -> Self {
        let memory = RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram());
        let system = System::new_with_specifics(memory);
        Self {
            memory_bytes: system
                .cgroup_limits()
                .map_or(system.total_memory(), |limits| limits.total_memory),
            descriptor_limit: getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX),
        }
    }
}

/// Raises the soft limit to the hard one, because a command may hold a descriptor for each of 1,000
/// nodes. After a failure the soft limit still applies.
pub fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Returns whether the node's heap is large enough for huge pages (journal/cluster-tooling.md).
pub fn needs_huge_pages(role: NodeRole, account_count: u32) -> bool {
    role != NodeRole::Validator || account_count > MAX_ACCOUNTS_WITHOUT_HUGE_PAGES
}

impl NodeCounts {
    pub fn count_roles(roles: impl IntoIterator<Item = NodeRole>) -> Self {
        let mut counts = Self::default();
        for role in roles {
            match role {
                NodeRole::Validator => counts.validator_count += 1,
                NodeRole::Matcher | NodeRole::Gateway => counts.matcher_count += 1,
            }
        }
        counts
    }

    fn get_node_count(self) -> u64 {
        self.matcher_count + self.validator_count
    }

    fn get_chain_count(self) -> u64 {
        self.validator_count + 2 * self.matcher_count
    }

    /// Returns whether these nodes, on one disk, should each store only some of the checkpoints.
    pub fn needs_staggered_snapshots(self, account_count: u32) -> bool {
        let snapshot_bytes = u64::from(account_count) * SNAPSHOT_BYTES_PER_ACCOUNT;
        self.matcher_count > 0
            && snapshot_bytes >= MIN_STAGGERED_SNAPSHOT_BYTES
            && self.get_chain_count() * snapshot_bytes > MAX_CHECKPOINT_BYTES_PER_DISK
    }

    /// `cluster_node_count` includes the nodes on other machines.
    pub fn check_machine(
        self,
        machine: Machine,
        account_count: u32,
        cluster_node_count: usize,
    ) -> Result<()> {
        let node_count = self.get_node_count();
        let validator_bytes =
            VALIDATOR_BASE_MEMORY_BYTES + u64::from(account_count) * VALIDATOR_BYTES_PER_ACCOUNT;
        let matcher_bytes =
            MATCHER_BASE_MEMORY_BYTES + u64::from(account_count) * MATCHER_BYTES_PER_ACCOUNT;
        let memory_bytes =
            self.validator_count * validator_bytes + self.matcher_count * matcher_bytes;
        ensure!(
            memory_bytes <= machine.memory_bytes,
            "{node_count} nodes with {account_count} accounts need about {} MiB of memory, but \
             this machine has {} MiB; use fewer nodes or accounts, or --hosts",
            memory_bytes / MIB,
            machine.memory_bytes / MIB
        );
        let descriptor_count = cluster_node_count as u64 + BASE_DESCRIPTOR_COUNT;
        ensure!(
            node_count == 0 || descriptor_count <= machine.descriptor_limit,
            "a node of this cluster needs {descriptor_count} file descriptors, but the hard limit \
             is {}; raise it (ulimit -Hn) or use fewer nodes",
            machine.descriptor_limit
        );
        Ok(())
    }

    /// Checks the file system that holds `directory`, or its nearest existing ancestor, for the
    /// nodes' snapshots and the genesis ledger. Block logs grow with the load, and are not counted.
    pub fn check_disk(self, directory: &Path, account_count: u32) -> Result<()> {
        let snapshot_bytes = u64::from(account_count) * SNAPSHOT_BYTES_PER_ACCOUNT;
        let required_bytes = self.get_node_count() * BASE_DISK_BYTES
            + (self.get_chain_count() * SNAPSHOTS_PER_CHAIN + 1) * snapshot_bytes;
        let statistics = (directory.ancestors().find_map(|path| rustix::fs::statvfs(path).ok()))
            .with_context(|| format!("cannot read the free space of {}", directory.display()))?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        ensure!(
            required_bytes <= free_bytes,
            "{} nodes with {account_count} accounts need about {} MiB of disk, but {} has {} MiB \
             free; use fewer nodes or accounts, or --hosts",
            self.get_node_count(),
            required_bytes / MIB,
            directory.display(),
            free_bytes / MIB
        );
        Ok(())
    }

    pub fn compute_block_intervals(self, core_count: usize) -> BlockIntervals {
        let order_log_us = self.matcher_count * ORDER_LOG_INTERVAL_US_PER_MATCHER
            + self.validator_count * ORDER_LOG_INTERVAL_US_PER_VALIDATOR;
        let nodes_us = self.get_node_count() * SETTLEMENT_INTERVAL_US_PER_NODE / core_count as u64;
        let matchers_us = self.matcher_count.saturating_sub(1) * SETTLEMENT_INTERVAL_US_PER_MATCHER
            / core_count as u64;
        let settlement_us =
            nodes_us.max((nodes_us + matchers_us).min(MAX_SETTLEMENT_INTERVAL_US_FOR_MATCHERS));
        BlockIntervals {
            // Validators pace themselves, but cannot tell what a matcher beside them needs.
            settlement_us: if self.matcher_count > 0 { settlement_us } else { 0 },
            receipt_batch_us: settlement_us / RECEIPT_BATCHES_PER_BLOCK,
            order_log_us: order_log_us / core_count as u64,
        }
    }
}

/// The least time between two blocks of each chain, and between two receipt batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockIntervals {
    pub settlement_us: u64,
    pub order_log_us: u64,
    pub receipt_batch_us: u64,
}

impl Default for BlockIntervals {
    fn default() -> Self {
        Self {
            settlement_us: ChainSettings::for_settlement().min_block_interval_us,
            order_log_us: ChainSettings::for_order_log().min_block_interval_us,
            receipt_batch_us: 0,
        }
    }
}

impl BlockIntervals {
    #[must_use]
    pub fn select_slower(self, other: Self) -> Self {
        Self {
            settlement_us: self.settlement_us.max(other.settlement_us),
            order_log_us: self.order_log_us.max(other.order_log_us),
            receipt_batch_us: self.receipt_batch_us.max(other.receipt_batch_us),
        }
    }
}

/// Sets the block interval, and keeps the idle interval and the view timeout in proportion.
pub fn apply_block_interval(settings: &mut ChainSettings, interval_us: u64) {
    settings.min_block_interval_us = interval_us;
    settings.idle_block_interval_us = settings.idle_block_interval_us.max(2 * interval_us);
    settings.min_view_timeout_us = settings.min_view_timeout_us.max(3 * interval_us);
}
