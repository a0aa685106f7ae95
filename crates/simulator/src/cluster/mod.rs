//! The machines of a run: their disks, keys, clocks, processes and links.

mod bandwidth;
mod disk;
mod driver;
mod network;
mod outputs;
mod topology;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use bexley_crypto::{BlsSigner, Ed25519Signer};
use bexley_replica::{EpochKey, KeySource, Role};
use bexley_types::{Epoch, NodeKey, Tier};

use self::network::Link;
pub(crate) use self::{
    bandwidth::{Bottleneck, SharedQueue},
    disk::{Disk, DiskContents, ReadErrors},
    driver::{Process, ProcessEvent},
};
use crate::regions::Region;

/// An index into `Simulation::nodes`.
pub(crate) type NodeId = usize;

pub(crate) struct Node {
    pub role: Role,
    /// The index from which the fixtures derive its keys.
    pub key_index: u64,
    pub region: Region,
    pub key: NodeKey,
    pub signer: Arc<dyn Ed25519Signer>,
    pub keys: Arc<KeyDirectory>,
    pub disk: Arc<Disk>,
    /// The contents to which a rollback returns.
    pub backup: Option<DiskContents>,
    /// The epochs in which a lost or old disk makes the node count against `f`.
    pub unrecovered_epochs: BTreeSet<Epoch>,
    pub is_byzantine: bool,
    /// 0 or 1 if two nodes share the key.
    pub twin_index: Option<u64>,
    /// False once the operator has stopped the node.
    pub is_deployed: bool,
    pub process: Option<Process>,
    pub start_count: u32,
    pub down_until_us: u64,
    pub paused_until_us: u64,
    pub clock_skew_us: i64,
    /// An additional skew, and the time until which it applies.
    pub clock_step: (i64, u64),
    /// Each sync of its vote log takes the whole severity longer.
    pub vote_log_sync_us: crate::faults::Condition,
    pub partition_side: u8,
    /// On a slow link, a snapshot arrives one chunk at a time, each after this delay.
    pub chunk_delay_us: Option<u64>,
    pub downlink: network::Downlink,
    /// The archives in its configuration, if they have been replaced since.
    pub outdated_archives: BTreeMap<Tier, Vec<NodeId>>,
    links: Vec<Link>,
}

impl Node {
    /// Returns the tier in which the node can vote.
    pub fn get_tier(&self) -> Tier {
        match self.role {
            Role::Validator => Tier::Settlement,
            Role::Matcher => Tier::OrderLog,
        }
    }
}

/// Keys survive the loss of the data disk; the marks of a complete vote log do not.
pub(crate) struct KeyDirectory {
    signers: Mutex<BTreeMap<Epoch, Arc<dyn BlsSigner>>>,
    /// A Byzantine node still signs with these.
    erased_epochs: Mutex<BTreeSet<Epoch>>,
    disk: Arc<Disk>,
}

impl KeyDirectory {
    pub fn lock_signers(&self) -> std::sync::MutexGuard<'_, BTreeMap<Epoch, Arc<dyn BlsSigner>>> {
        self.signers.lock().expect("no thread panics with the lock")
    }

    fn lock_erased_epochs(&self) -> std::sync::MutexGuard<'_, BTreeSet<Epoch>> {
        self.erased_epochs.lock().expect("no thread panics with the lock")
    }

    /// It includes an erased key.
    pub fn find_signer(&self, epoch: Epoch) -> Option<Arc<dyn BlsSigner>> {
        self.lock_signers().get(&epoch).cloned()
    }

    /// Does nothing if the directory has a key for `epoch`.
    pub fn generate_key(&self, epoch: Epoch, signer: Arc<dyn BlsSigner>) {
        self.lock_signers().entry(epoch).or_insert_with(|| {
            self.disk.lock_contents().complete_epochs.insert(epoch);
            signer
        });
    }

    pub fn list_epochs(&self) -> Vec<Epoch> {
        self.lock_signers().keys().copied().collect()
    }
}

impl KeySource for KeyDirectory {
    fn load_epoch_key(&self, epoch: Epoch) -> Option<EpochKey> {
        let signer =
            self.find_signer(epoch).filter(|_| !self.lock_erased_epochs().contains(&epoch))?;
        let has_complete_vote_log = self.disk.lock_contents().complete_epochs.contains(&epoch);
        Some(EpochKey { signer, has_complete_vote_log })
    }

    fn erase_epoch_key(&self, epoch: Epoch) {
        self.lock_erased_epochs().insert(epoch);
    }
}
