//! Erases this node's BLS keys once they have left the validator set, so that nobody can steal them.

use std::collections::BTreeSet;

use bexley_crypto::ValidatorHistory;
use bexley_types::{BlsPublicKey, Epoch, GenesisHeader, NodeKey};

use crate::{
    JobPriority, completion::ValidatorCompletion, context::Context,
    settlement::SettlementApplication,
};

#[derive(Default)]
pub(super) struct KeyEraser {
    /// The keys that retired before this epoch are erased.
    checked_epoch: Epoch,
}

impl KeyEraser {
    /// It waits for a final block of the newest validators. Until then, the handover may be on no
    /// disk, and the old validators may have to finalize their last block again.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        ledger: &SettlementApplication,
        committed_epoch: Epoch,
    ) {
        let history = ledger.get_tracker().get_history();
        if committed_epoch <= self.checked_epoch
            || committed_epoch != history.get_newest().get_epoch()
        {
            return;
        }
        self.checked_epoch = committed_epoch;
        let environment = &context.environment;
        let mut retired_keys =
            list_retired_keys(&environment.genesis, history, &environment.node_key);
        // Governance may have scheduled such a key again.
        if let Some(schedule) = ledger.get_view().finalized.get_validators().get_schedule() {
            retired_keys.retain(|key| schedule.change.added.iter().all(|it| it.bls_key != *key));
        }
        if retired_keys.is_empty() {
            return;
        }
        let keys = environment.keys.clone();
        context.run_job(JobPriority::Background, move |_| {
            for epoch in (0..committed_epoch.0).map(Epoch) {
                let public_key = keys.load_epoch_key(epoch).map(|key| key.signer.get_public_key());
                if public_key.is_some_and(|key| retired_keys.contains(&key)) {
                    keys.erase_epoch_key(epoch);
                }
            }
            ValidatorCompletion::KeysErased
        });
    }
}

/// A key that has never been in a set is not retired.
fn list_retired_keys(
    genesis: &GenesisHeader,
    history: &ValidatorHistory,
    node_key: &NodeKey,
) -> BTreeSet<BlsPublicKey> {
    let added = history.get_handovers(Epoch(0)).iter().flat_map(|handover| &handover.change.added);
    let own_records = genesis.validators.iter().chain(added).filter(|it| it.node_key == *node_key);
    let mut keys: BTreeSet<_> = own_records.map(|member| member.bls_key).collect();
    if let Some(index) = history.get_newest().find_member(node_key) {
        keys.remove(&history.get_newest().get_members()[usize::from(index.0)].bls_key);
    }
    keys
}
