//! The records with which a node announces other addresses than those that the chain lists for it.

use crate::{
    ChainId, Ed25519Signature, NodeKey, SigningDomain, SigningMessage, Timestamp, wire_types,
};

wire_types! {
    /// It only selects where to dial: every connection still authenticates `node_key`.
    pub struct AddressRecord {
        pub node_key: NodeKey,
        /// A record replaces those of the same node with a lower value.
        pub issued_at: Timestamp,
        pub peer_address: String,
        pub client_address: String,
    }

    pub struct SignedAddressRecord {
        pub record: AddressRecord,
        /// By `record.node_key`.
        pub signature: Ed25519Signature,
    }
}

impl AddressRecord {
    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::AddressRecord, chain_id, self)
    }
}
