//! Finds nodes by their announced addresses, and by the anchor.

use std::{collections::BTreeSet, sync::Arc};

use bexley_crypto::{NativeCrypto, verify_address_record};
use bexley_types::{
    MatcherSet, SignedAddressRecord,
    client_protocol::{Query, Response},
};

use crate::{
    Client, NodeConnection,
    anchor::Anchor,
    blocking::run_blocking,
    channel::NodeEndpoint,
    directory::{Directory, NodeGroup},
};

impl Client {
    /// Opens a new connection to one node, at the address that it has announced, if any.
    pub fn open_connection(&self, endpoint: NodeEndpoint) -> NodeConnection {
        self.directory.open_connection(endpoint)
    }
}

impl Directory {
    pub fn get_anchor(&self) -> Anchor {
        Anchor {
            verified_at: self.get_cached_ledger().timestamp,
            handovers: self.verifier.get_handovers(),
            address_records: self.addresses.read().iter_records().cloned().collect(),
            matchers: Some((*self.get_matcher_set()).clone()).filter(|set| set.epoch.0 > 0),
        }
    }

    /// Precedes the first read of the ledger, which replaces these nodes by the proven set.
    pub fn add_matcher_candidates(&self, MatcherSet { mut members, .. }: MatcherSet) {
        let genesis = &self.genesis.matchers;
        members.extend(genesis.members.iter().cloned());
        self.matcher_set.send_replace(Arc::new(MatcherSet { epoch: genesis.epoch, members }));
    }

    /// Adds the client address that the node has announced, if any.
    pub fn locate_node(&self, endpoint: NodeEndpoint) -> NodeEndpoint {
        let addresses = self.addresses.read();
        let record = addresses.find_record(&endpoint.node_key).map(|signed| &signed.record);
        NodeEndpoint { announced_address: record.map(|it| it.client_address.clone()), ..endpoint }
    }

    /// Stops at the first invalid record, which no honest source has.
    pub async fn add_address_records(&self, mut records: Vec<SignedAddressRecord>) {
        records.retain(|signed| self.addresses.read().is_newer(&signed.record));
        if records.is_empty() {
            return;
        }
        let chain_id = self.chain_id;
        let is_valid = move |it: &_| verify_address_record(&NativeCrypto, &chain_id, it);
        let verify_records = move || records.into_iter().take_while(is_valid).collect::<Vec<_>>();
        for signed in run_blocking(verify_records).await {
            self.addresses.write().insert_trusted(signed);
        }
    }

    /// Asks the node that last served the ledger. After a failure, the next refresh asks again.
    pub async fn refresh_addresses(&self) {
        let node = self.get_connection(self.get_current_node(NodeGroup::ValidatorsThenMatchers));
        let response = self.query_node(&node, Query::GetAddresses).await;
        let Ok(Response::Addresses(mut records)) = response else { return };
        if records.is_empty() {
            return;
        }
        let (validators, ledger) = (self.get_validators(), self.get_cached_ledger());
        // A former member may still be an archive.
        let members = (validators.get_members().iter().chain(&self.genesis.validators))
            .chain(ledger.epochs.iter().flat_map(|it| &it.matcher_set.members));
        let archives = ledger.settlement_archives.iter().chain(&ledger.order_log_archives);
        let mut listed_keys: BTreeSet<_> =
            members.map(|it| it.node_key).chain(archives.map(|it| it.node_key)).collect();
        records.retain(|signed| listed_keys.remove(&signed.record.node_key));
        self.add_address_records(records).await;
    }
}
