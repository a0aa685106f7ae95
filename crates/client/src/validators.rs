//! Follows the changes of the validator set, each only on its handover proof.

use std::sync::Arc;

use bexley_crypto::Committee;
use bexley_types::{
    DEFAULT_ARCHIVE_VALIDATOR_COUNT, Epoch, MAX_ARCHIVE_COUNT,
    client_protocol::{Query, Response},
};

use crate::{
    ClientError, NodeConnection, NodeEndpoint, blocking::run_blocking, directory::Directory,
    error::match_response,
};

impl Directory {
    /// Returns the newest validators that a handover has proven.
    pub fn get_validators(&self) -> Arc<Committee> {
        self.verifier.get_validators()
    }

    /// Gets the handovers up to validator `epoch` from `node`, which has sent a header of it.
    pub async fn follow_validators(
        &self,
        node: &NodeConnection,
        epoch: Epoch,
    ) -> Result<(), ClientError> {
        loop {
            let first_epoch = self.get_validators().get_epoch();
            if first_epoch >= epoch {
                return Ok(());
            }
            let response = self.query_node(node, Query::GetHandovers { first_epoch }).await?;
            let handovers = match_response!(response, Response::Handovers(list) => list)?;
            let verifier = self.verifier.clone();
            run_blocking(move || verifier.add_handovers(&handovers)).await?;
            if self.get_validators().get_epoch() == first_epoch {
                return Err(ClientError::UnexpectedResponse { expected: "the next handover" });
            }
        }
    }

    /// Returns the nodes in the order in which they are asked for old blocks, and the count of those
    /// that are archives by default or by the ledger. A retired archive may still run, as a follower.
    pub fn list_archive_candidates(&self) -> (Vec<NodeEndpoint>, usize) {
        let (current, ledger) = (self.get_validators(), self.get_cached_ledger());
        // No header covers this list, so it only adds candidates.
        let listed = ledger.settlement_archives.iter().take(MAX_ARCHIVE_COUNT);
        let retired = (self.genesis.validators.iter().take(DEFAULT_ARCHIVE_VALIDATOR_COUNT))
            .filter(|member| !current.get_members().contains(member));
        let mut candidates: Vec<NodeEndpoint> = listed.map(Into::into).collect();
        candidates.extend(retired.map(NodeEndpoint::from));
        let default_count = candidates.len() + DEFAULT_ARCHIVE_VALIDATOR_COUNT;
        candidates.extend(current.get_members().iter().map(NodeEndpoint::from));
        (candidates, default_count)
    }
}
