//! The newest verified address record of each node. Nodes and clients both keep one.

use std::collections::BTreeMap;

use bexley_types::{AddressRecord, ChainId, MAX_ADDRESS_BYTES, NodeKey, SignedAddressRecord};

use crate::{CryptoProvider, Ed25519Check};

/// The caller bounds its size by the node keys that it inserts.
#[derive(Default)]
pub struct AddressBook(BTreeMap<NodeKey, SignedAddressRecord>);

impl AddressBook {
    pub fn find_record(&self, node_key: &NodeKey) -> Option<&SignedAddressRecord> {
        self.0.get(node_key)
    }

    pub fn iter_records(&self) -> impl ExactSizeIterator<Item = &SignedAddressRecord> {
        self.0.values()
    }

    pub fn is_newer(&self, record: &AddressRecord) -> bool {
        self.0.get(&record.node_key).is_none_or(|known| known.record.issued_at < record.issued_at)
    }

    /// Keeps `signed` if it is the newest of its node. The caller has signed or verified it.
    pub fn insert_trusted(&mut self, signed: SignedAddressRecord) {
        if self.is_newer(&signed.record) {
            self.0.insert(signed.record.node_key, signed);
        }
    }
}

/// Checks the length of both addresses, and the signature.
pub fn verify_address_record(
    crypto: &dyn CryptoProvider,
    chain_id: &ChainId,
    SignedAddressRecord { record, signature }: &SignedAddressRecord,
) -> bool {
    record.peer_address.len().max(record.client_address.len()) <= MAX_ADDRESS_BYTES
        && crypto.verify_ed25519(&Ed25519Check {
            public_key: record.node_key,
            message: record.create_signing_message(chain_id),
            signature: *signature,
        })
}
