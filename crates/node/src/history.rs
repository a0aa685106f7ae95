//! Connects an archive to its history store.

use std::{sync::Arc, time::Duration};

use bexley_crypto::SecretSeed;
use bexley_history::{History, Mover, MoverOptions, MoverStatistics, TieredStore};
use bexley_replica::ReplicaSetup;
use bexley_storage::SealedBlocks;
use bexley_types::Tier;

use crate::{NodeConfig, NodeError, NodeRole};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const STALL_TIMEOUT: Duration = Duration::from_secs(150);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(300);
const DAMAGE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct ArchiveHistory {
    store: Arc<TieredStore>,
    options: MoverOptions,
    pub statistics: Arc<MoverStatistics>,
}

impl ArchiveHistory {
    /// Returns `None` unless the node is an archive. If it is, this replaces the store of `setup`.
    pub fn attach(
        config: &NodeConfig,
        node_seed: &SecretSeed,
        setup: &mut ReplicaSetup,
    ) -> Result<Option<Self>, NodeError> {
        let mut chains = vec![(Tier::Settlement, &setup.config.settlement)];
        chains.extend(
            (config.role != NodeRole::Validator)
                .then_some((Tier::OrderLog, &setup.config.order_log)),
        );
        chains.retain(|(_, chain)| chain.is_archive);
        let Some(scrub_interval_us) = chains.iter().map(|(_, it)| it.scrub_interval_us).min()
        else {
            return Ok(None);
        };
        let identity = (setup.genesis.compute_chain_id(), setup.node_signer.get_public_key());
        let history =
            History::open(&config.history, &config.data_directory, identity, Some(&node_seed.0))?;
        let store = Arc::new(TieredStore {
            local: setup.store.clone(),
            history: Arc::new(history),
            tiers: chains.into_iter().map(|(tier, _)| tier).collect(),
        });
        setup.store = store.clone();
        let scrub_interval = Duration::from_micros(scrub_interval_us);
        let options = MoverOptions {
            poll_interval: POLL_INTERVAL,
            scrub_interval,
            stall_timeout: STALL_TIMEOUT,
            snapshot_timeout: SNAPSHOT_TIMEOUT,
            damage_timeout: DAMAGE_TIMEOUT,
        };
        Ok(Some(Self { store, options, statistics: Arc::default() }))
    }

    pub fn start_mover(&self, sealed: SealedBlocks) -> Result<Mover, NodeError> {
        Ok(Mover::start(self.store.clone(), sealed, self.options, self.statistics.clone())?)
    }
}
