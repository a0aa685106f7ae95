//! Binary Merkle trees. A node without a sibling moves up unchanged, and the root binds the
//! leaf count.

use crate::{Digest, HashDomain, batch_hash::hash_messages, hash_bytes, wire_types};

pub fn hash_leaf(bytes: &[u8]) -> Digest {
    hash_bytes(HashDomain::MerkleLeaf, bytes)
}

/// Equals `hash_leaf` of each leaf, but is faster for many short ones.
pub fn hash_leaves(leaves: &[&[u8]]) -> Vec<Digest> {
    hash_messages(HashDomain::MerkleLeaf, leaves)
}

fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_bytes(HashDomain::MerkleNode, [left.0, right.0].as_flattened())
}

fn hash_root(leaf_count: u32, top_node: &Digest) -> Digest {
    crate::hash_value(HashDomain::MerkleRoot, &(leaf_count, top_node))
}

fn hash_level(level: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = level.as_chunks();
    let pairs: Vec<_> = pairs.iter().map(|[left, right]| [left.0, right.0]).collect();
    let messages: Vec<_> = pairs.iter().map(|pair| pair.as_flattened()).collect();
    let mut parents = hash_messages(HashDomain::MerkleNode, &messages);
    parents.extend(unpaired);
    parents
}

/// Every level of a tree, from the leaf digests up.
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    pub fn new(leaf_digests: Vec<Digest>) -> Self {
        let mut levels = vec![leaf_digests];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(hash_level(level));
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Digest {
        let top_node = self.levels.last().and_then(|level| level.first());
        hash_root(self.levels[0].len() as u32, top_node.unwrap_or(&Digest::ZERO))
    }

    pub fn create_path(&self, leaf_index: u32) -> MerklePath {
        let siblings = (self.levels.iter().enumerate())
            .filter_map(|(depth, level)| level.get((leaf_index as usize >> depth) ^ 1).copied())
            .collect();
        MerklePath { leaf_index, leaf_count: self.levels[0].len() as u32, siblings }
    }
}

wire_types! {
    pub struct MerklePath {
        pub leaf_index: u32,
        pub leaf_count: u32,
        /// From the leaf's level up, omitting levels at which the node has no sibling.
        pub siblings: Vec<Digest>,
    }
}

impl MerklePath {
    /// Returns `None` if the path's length does not fit `leaf_index` and `leaf_count`.
    pub fn compute_root(&self, leaf: &[u8]) -> Option<Digest> {
        if self.leaf_index >= self.leaf_count {
            return None;
        }
        let mut siblings = self.siblings.iter();
        let (mut node, mut index, mut width) = (hash_leaf(leaf), self.leaf_index, self.leaf_count);
        while width > 1 {
            if index % 2 == 1 {
                node = hash_node(siblings.next()?, &node);
            } else if index + 1 < width {
                node = hash_node(&node, siblings.next()?);
            }
            (index, width) = (index / 2, width.div_ceil(2));
        }
        siblings.next().is_none().then(|| hash_root(self.leaf_count, &node))
    }
}
