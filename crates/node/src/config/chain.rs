//! The `[settlement]` and `[order_log]` tables.

use std::collections::BTreeSet;

use bexley_replica::{ChainConfig, PeerAddress};
use bexley_types::NodeKey;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use super::check_positive;

/// The file form of [`ChainConfig`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainSettings {
    pub min_block_interval_us: u64,
    pub idle_block_interval_us: u64,
    pub min_view_timeout_us: u64,
    pub max_finality_wait_us: u64,
    pub is_archive: bool,
    pub required_archive_count: usize,
    pub scrub_interval_us: u64,
    pub snapshot_stride: u64,
    pub snapshot_phase: u64,
    pub archives: Vec<PeerEndpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerEndpoint {
    pub node_key: NodeKey,
    /// The peer `host:port`.
    pub address: String,
}

impl From<&PeerEndpoint> for PeerAddress {
    fn from(peer: &PeerEndpoint) -> Self {
        Self { node_key: peer.node_key, address: peer.address.clone() }
    }
}

impl ChainSettings {
    pub fn for_settlement() -> Self {
        Self::from_defaults(ChainConfig::for_settlement())
    }

    pub fn for_order_log() -> Self {
        Self::from_defaults(ChainConfig::for_order_log())
    }

    fn from_defaults(defaults: ChainConfig) -> Self {
        Self {
            min_block_interval_us: defaults.min_block_interval_us,
            idle_block_interval_us: defaults.idle_block_interval_us,
            min_view_timeout_us: defaults.min_view_timeout_us,
            max_finality_wait_us: defaults.max_finality_wait_us,
            is_archive: defaults.is_archive,
            required_archive_count: defaults.required_archive_count,
            scrub_interval_us: defaults.scrub_interval_us,
            snapshot_stride: defaults.snapshot_stride,
            snapshot_phase: defaults.snapshot_phase,
            archives: Vec::new(),
        }
    }

    pub(super) fn deserialize_settlement<'de, D: Deserializer<'de>>(
        input: D,
    ) -> Result<Self, D::Error> {
        Self::for_settlement().deserialize_overrides(input)
    }

    pub(super) fn deserialize_order_log<'de, D: Deserializer<'de>>(
        input: D,
    ) -> Result<Self, D::Error> {
        Self::for_order_log().deserialize_overrides(input)
    }

    /// Takes the keys that `input` omits from `self`, because each chain has its own defaults.
    fn deserialize_overrides<'de, D: Deserializer<'de>>(self, input: D) -> Result<Self, D::Error> {
        let mut table = toml::Table::try_from(self).map_err(D::Error::custom)?;
        table.extend(toml::Table::deserialize(input)?);
        table.try_into().map_err(D::Error::custom)
    }

    pub(super) fn check_fields(&self, table: &str) -> Result<(), String> {
        let (min_us, idle_us) = (self.min_block_interval_us, self.idle_block_interval_us);
        if min_us > idle_us {
            return Err(format!(
                "{table}.min_block_interval_us {min_us} exceeds idle_block_interval_us {idle_us}"
            ));
        }
        let (stride, phase) = (self.snapshot_stride, self.snapshot_phase);
        if phase >= stride {
            return Err(format!(
                "{table}.snapshot_phase {phase} must be below snapshot_stride {stride}"
            ));
        }
        let mut node_keys = BTreeSet::new();
        if let Some(archive) = self.archives.iter().find(|peer| !node_keys.insert(peer.node_key)) {
            return Err(format!("{table}.archives lists node_key {} twice", archive.node_key));
        }
        check_positive(&[
            ("idle_block_interval_us", idle_us),
            ("min_view_timeout_us", self.min_view_timeout_us),
            ("scrub_interval_us", self.scrub_interval_us),
            // With 0, every node could prune a block that no archive holds.
            ("required_archive_count", self.required_archive_count as u64),
        ])
        .map_err(|reason| format!("{table}.{reason}"))
    }

    pub(super) fn apply_to(&self, config: &mut ChainConfig) {
        config.min_block_interval_us = self.min_block_interval_us;
        config.idle_block_interval_us = self.idle_block_interval_us;
        config.min_view_timeout_us = self.min_view_timeout_us;
        config.max_finality_wait_us = self.max_finality_wait_us;
        config.is_archive = self.is_archive;
        config.required_archive_count = self.required_archive_count;
        config.scrub_interval_us = self.scrub_interval_us;
        config.snapshot_stride = self.snapshot_stride;
        config.snapshot_phase = self.snapshot_phase;
        config.archives = self.archives.iter().map(PeerAddress::from).collect();
    }
}
