//! What every component of an instance shares: the committee, the time, the observed state of the
//! peers, and the outputs of the current call.

use std::sync::Arc;

use bexley_crypto::{Committee, Ed25519Check};
use bexley_types::{Ed25519Signature, MemberIndex, MonotonicTime, SigningMessage};

use crate::{Broadcast, ConsensusConfig, Hop, Message, Output, Topology, peers::Peers};

pub(crate) struct Context {
    pub config: ConsensusConfig,
    pub topology: Arc<Topology>,
    /// In ascending order.
    pub neighbors: Vec<MemberIndex>,
    pub peers: Peers,
    pub now: MonotonicTime,
    pub outputs: Vec<Output>,
}

impl Context {
    pub fn new(config: ConsensusConfig, now: MonotonicTime) -> Self {
        let topology = config.topology.clone();
        Self {
            neighbors: topology.grid.list_neighbors(config.member_index),
            peers: Peers::new(&topology),
            topology,
            config,
            now,
            outputs: Vec::new(),
        }
    }

    pub fn get_committee(&self) -> &Committee {
        &self.topology.committee
    }

    pub fn get_own_index(&self) -> MemberIndex {
        self.config.member_index
    }

    pub fn get_member_count(&self) -> usize {
        self.topology.committee.get_members().len()
    }

    pub fn is_peer(&self, member: MemberIndex) -> bool {
        usize::from(member.0) < self.get_member_count() && member != self.get_own_index()
    }

    pub fn is_neighbor(&self, member: MemberIndex) -> bool {
        self.neighbors.binary_search(&member).is_ok()
    }

    pub fn is_in_own_row(&self, member: MemberIndex) -> bool {
        self.topology.grid.get_row_index(member)
            == self.topology.grid.get_row_index(self.get_own_index())
    }

    pub fn list_own_row(&self) -> Vec<MemberIndex> {
        self.topology.grid.get_row(self.get_own_index()).to_vec()
    }

    /// Omits this node from `recipients`.
    pub fn send_message(
        &mut self,
        recipients: impl IntoIterator<Item = MemberIndex>,
        message: Message,
    ) {
        let own_index = self.get_own_index();
        let recipients: Vec<_> =
            recipients.into_iter().filter(|member| *member != own_index).collect();
        if !recipients.is_empty() {
            self.outputs.push(Output::Send { recipients, message });
        }
    }

    pub fn send_broadcast(
        &mut self,
        recipients: impl IntoIterator<Item = MemberIndex>,
        hop: Hop,
        content: Broadcast,
    ) {
        self.send_message(recipients, Message::Broadcast { hop, content });
    }

    /// Returns `None` if `member` is out of range.
    pub fn create_node_key_check(
        &self,
        member: MemberIndex,
        message: SigningMessage,
        signature: Ed25519Signature,
    ) -> Option<Ed25519Check> {
        let public_key = self.get_committee().find_node_key(member)?;
        Some(Ed25519Check { public_key, message, signature })
    }

    pub fn verify_node_signature(
        &self,
        member: MemberIndex,
        message: SigningMessage,
        signature: Ed25519Signature,
    ) -> bool {
        self.create_node_key_check(member, message, signature)
            .is_some_and(|check| self.get_committee().get_crypto().verify_ed25519(&check))
    }
}
