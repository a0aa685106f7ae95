use std::collections::BTreeSet;

use bexley_types::{Digest, HashDomain, hash_bytes, hash_parts, merkle::*};

fn build_tree(leaves: impl IntoIterator<Item = u32>) -> MerkleTree {
    MerkleTree::new(leaves.into_iter().map(|leaf| hash_leaf(&leaf.to_le_bytes())).collect())
}

#[test]
fn each_path_proves_only_its_own_leaf_index_and_count() {
    for leaf_count in 1..=33 {
        let tree = build_tree(0..leaf_count);
        let root = Some(tree.get_root());
        for leaf_index in 0..leaf_count {
            let (path, leaf) = (tree.create_path(leaf_index), leaf_index.to_le_bytes());
            assert_eq!(path.compute_root(&leaf), root);
            assert_ne!(path.compute_root(&leaf_count.to_le_bytes()), root);
            for other in (0..40).chain([u32::MAX]) {
                let is_proven = |path: MerklePath| path.compute_root(&leaf) == root;
                assert_eq!(
                    is_proven(MerklePath { leaf_index: other, ..path.clone() }),
                    other == leaf_index
                );
                assert_eq!(
                    is_proven(MerklePath { leaf_count: other, ..path.clone() }),
                    other == leaf_count
                );
            }
        }
    }
}

#[test]
fn rejects_a_path_of_the_wrong_length() {
    let (mut path, leaf) = (build_tree(0..5).create_path(2), 2u32.to_le_bytes());
    path.siblings.push(Digest::ZERO);
    assert_eq!(path.compute_root(&leaf), None);
    path.siblings.truncate(2);
    assert_eq!(path.compute_root(&leaf), None);
}

#[test]
fn root_binds_order_and_length() {
    let lists: [&[u32]; 6] = [&[], &[0], &[0, 1], &[1, 0], &[0, 1, 2], &[0, 1, 2, 2]];
    let roots = BTreeSet::from(lists.map(|leaves| build_tree(leaves.iter().copied()).get_root()));
    assert_eq!(roots.len(), lists.len());
}

#[test]
fn batched_leaf_hashes_equal_single_ones_at_every_length() {
    let bytes: Vec<_> = (0..1_200_u32).map(|index| (index * 37 % 251) as u8).collect();
    let leaves: Vec<_> = (0..1_200).map(|index| &bytes[index * 49 % 1_200..]).collect();
    for leaf_count in [1, 3, 16, 17, 1_200] {
        for group in leaves.chunks(leaf_count) {
            let expected: Vec<_> = group.iter().map(|leaf| hash_leaf(leaf)).collect();
            assert_eq!(bexley_types::merkle::hash_leaves(group), expected);
        }
    }
}

#[test]
fn a_long_leaf_hashes_as_its_domain_byte_and_its_bytes() {
    let input: Vec<_> = (0..40_001_u32).map(|index| (index % 251) as u8).collect();
    for length in [2_047, 2_048, 16_382, 16_383, 16_384, 40_000] {
        assert_eq!(hash_leaf(&input[1..=length]).0, *blake3::hash(&input[..=length]).as_bytes());
    }
}

#[test]
fn the_hash_of_parts_is_that_of_their_concatenation() {
    let bytes: Vec<u8> = (0..200_000_u32).map(|index| (index % 251) as u8).collect();
    for length in [0, 1, 65_534, 65_535, 65_536, 131_071, 200_000] {
        let expected = hash_bytes(HashDomain::StateDigest, &bytes[..length]);
        for part_length in [1, 16_384, 65_535, 200_000] {
            let parts = bytes[..length].chunks(part_length).chain([&[][..]]);
            assert_eq!(
                hash_parts(HashDomain::StateDigest, parts),
                expected,
                "{length} {part_length}"
            );
        }
    }
}
