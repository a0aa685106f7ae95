//! The archives that governance lists on the ledger.

use std::collections::BTreeSet;

use crate::{ErrorCode, MAX_ADDRESS_BYTES, Member, NodeKey, wire_types};

pub const MAX_ARCHIVE_COUNT: usize = 64;

wire_types! {
    /// A node that keeps every block of one chain.
    pub struct ArchiveNode {
        pub node_key: NodeKey,
        pub peer_address: String,
        pub client_address: String,
    }
}

impl From<Member> for ArchiveNode {
    fn from(Member { node_key, peer_address, client_address, .. }: Member) -> Self {
        Self { node_key, peer_address, client_address }
    }
}

/// A repeated node would confirm a block twice.
pub(crate) fn check_archives(archives: &[ArchiveNode]) -> Result<(), ErrorCode> {
    let node_keys: BTreeSet<_> = archives.iter().map(|archive| archive.node_key).collect();
    let mut addresses = archives.iter().flat_map(|it| [&it.peer_address, &it.client_address]);
    let is_valid = archives.len() <= MAX_ARCHIVE_COUNT
        && node_keys.len() == archives.len()
        && addresses.all(|address| address.len() <= MAX_ADDRESS_BYTES);
    is_valid.then_some(()).ok_or(ErrorCode::InvalidArchives)
}
