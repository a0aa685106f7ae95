//! B+ trees from `u64` keys to `u32` values, whose nodes share one arena.
//!
//! Unlike a `BTreeMap`, a search can advance one node at a time, so that the cache misses of many
//! searches overlap. A node is freed when it is empty, and is never merged. A tree's height therefore
//! stays logarithmic in the count of its insertions, and it has at most that many nodes for each key.

use super::Arena;

/// Fills four cache lines.
const NODE_CAPACITY: usize = 21;

pub type Entry = (u64, u32);

/// An inner node's value is a child, and its key a lower bound of that child's keys. The first
/// child has no bound.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Node {
    keys: [u64; NODE_CAPACITY],
    length: u32,
    values: [u32; NODE_CAPACITY],
}

impl Node {
    #[inline(always)]
    fn get_keys(&self) -> &[u64] {
        &self.keys[..self.length as usize]
    }

    #[inline(always)]
    fn find_child_index(&self, key: u64) -> usize {
        self.get_keys()[1..].partition_point(|bound| *bound <= key)
    }

    #[inline(always)]
    fn count_lower_keys(&self, key: u64) -> usize {
        self.get_keys().partition_point(|other| *other < key)
    }

    #[inline(always)]
    fn get_entry(&self, index: usize) -> Option<Entry> {
        Some((*self.get_keys().get(index)?, self.values[index]))
    }

    fn insert_entry(&mut self, index: usize, (key, value): Entry) {
        let length = self.length as usize;
        self.keys.copy_within(index..length, index + 1);
        self.values.copy_within(index..length, index + 1);
        (self.keys[index], self.values[index]) = (key, value);
        self.length += 1;
    }

    fn remove_entry(&mut self, index: usize) {
        let length = self.length as usize;
        self.keys.copy_within(index + 1..length, index);
        self.values.copy_within(index + 1..length, index);
        self.length -= 1;
    }

    /// Moves the upper half of a full node to a new one.
    fn split_off(&mut self) -> Self {
        let kept_count = NODE_CAPACITY / 2;
        let mut upper = Self { length: (NODE_CAPACITY - kept_count) as u32, ..*self };
        upper.keys.copy_within(kept_count.., 0);
        upper.values.copy_within(kept_count.., 0);
        self.length = kept_count as u32;
        upper
    }
}

/// The root of a tree or of a subtree. The default is an empty tree, which has no node.
#[derive(Clone, Copy, Default)]
pub struct Tree {
    node_index: u32,
    /// 1 for a leaf.
    height: u32,
}

impl Tree {
    pub fn is_empty(self) -> bool {
        self.height == 0
    }

    pub fn is_leaf(self) -> bool {
        self.height == 1
    }

    fn get_child(self, node: &Node, index: usize) -> Self {
        Self { node_index: node.values[index], height: self.height - 1 }
    }
}

pub enum SearchStep {
    Continue(Tree),
    Found(u32),
    Absent,
}

#[derive(Clone, Default)]
pub struct Forest {
    nodes: Arena<Node>,
}

impl Forest {
    /// Starts loading what `advance_search` reads.
    #[inline(always)]
    pub fn prefetch_root(&self, tree: Tree) {
        self.nodes.prefetch_value(tree.node_index);
    }

    /// Reads only the root of `tree`, which is not empty.
    #[inline(always)]
    pub fn advance_search(&self, tree: Tree, key: u64) -> SearchStep {
        let node = &self.nodes[tree.node_index];
        if tree.height > 1 {
            return SearchStep::Continue(tree.get_child(node, node.find_child_index(key)));
        }
        match node.get_entry(node.count_lower_keys(key)) {
            Some((found_key, value)) if found_key == key => SearchStep::Found(value),
            _ => SearchStep::Absent,
        }
    }

    /// Returns the entry with the lowest key that is at least `min_key`.
    pub fn find_ceiling(&self, tree: Tree, min_key: u64) -> Option<Entry> {
        let node = (!tree.is_empty()).then(|| &self.nodes[tree.node_index])?;
        if tree.height == 1 {
            return node.get_entry(node.count_lower_keys(min_key));
        }
        (node.find_child_index(min_key)..node.length as usize)
            .find_map(|index| self.find_ceiling(tree.get_child(node, index), min_key))
    }

    /// Returns the entry with the highest key that is at most `max_key`.
    pub fn find_floor(&self, tree: Tree, max_key: u64) -> Option<Entry> {
        let node = (!tree.is_empty()).then(|| &self.nodes[tree.node_index])?;
        if tree.height == 1 {
            let end_index = node.get_keys().partition_point(|key| *key <= max_key);
            return node.get_entry(end_index.checked_sub(1)?);
        }
        ((0..=node.find_child_index(max_key)).rev())
            .find_map(|index| self.find_floor(tree.get_child(node, index), max_key))
    }

    /// Returns the value of `key`, which `create_value` supplies if the key is absent.
    #[inline]
    pub fn find_or_insert(
        &mut self,
        tree: &mut Tree,
        key: u64,
        create_value: impl FnOnce() -> u32,
    ) -> u32 {
        if tree.is_empty() {
            *tree = Tree { node_index: self.nodes.insert_value(Node::default()), height: 1 };
        }
        let mut leaf = *tree;
        while leaf.height > 1 {
            let node = &self.nodes[leaf.node_index];
            leaf = leaf.get_child(node, node.find_child_index(key));
        }
        let node = &mut self.nodes[leaf.node_index];
        let index = node.count_lower_keys(key);
        if let Some((_, value)) = node.get_entry(index).filter(|entry| entry.0 == key) {
            return value;
        }
        let entry = (key, create_value());
        if (node.length as usize) < NODE_CAPACITY {
            node.insert_entry(index, entry);
        } else if let Some(sibling) = self.insert_with_splits(*tree, entry) {
            let mut root = Node::default();
            root.insert_entry(0, (0, tree.node_index));
            root.insert_entry(1, sibling);
            *tree = Tree { node_index: self.nodes.insert_value(root), height: tree.height + 1 };
        }
        entry.1
    }

    /// Returns the parent's new entry, if the root of `tree` was split.
    fn insert_with_splits(&mut self, tree: Tree, entry: Entry) -> Option<Entry> {
        let node = &self.nodes[tree.node_index];
        let (index, entry) = match tree.height {
            1 => (node.count_lower_keys(entry.0), entry),
            _ => {
                let index = node.find_child_index(entry.0);
                (index + 1, self.insert_with_splits(tree.get_child(node, index), entry)?)
            }
        };
        let node = &mut self.nodes[tree.node_index];
        if (node.length as usize) < NODE_CAPACITY {
            node.insert_entry(index, entry);
            return None;
        }
        let mut upper = node.split_off();
        match index.checked_sub(node.length as usize) {
            Some(upper_index @ 1..) => upper.insert_entry(upper_index, entry),
            _ => node.insert_entry(index, entry),
        }
        Some((upper.keys[0], self.nodes.insert_value(upper)))
    }

    /// `tree` has `key`.
    #[inline]
    pub fn remove_key(&mut self, tree: &mut Tree, key: u64) {
        if self.remove_from_subtree(*tree, key) {
            *tree = Tree::default();
        }
        while tree.height > 1 && self.nodes[tree.node_index].length == 1 {
            self.nodes.remove_value(tree.node_index);
            *tree = tree.get_child(&self.nodes[tree.node_index], 0);
        }
    }

    /// Returns whether the subtree became empty.
    fn remove_from_subtree(&mut self, tree: Tree, key: u64) -> bool {
        let node = &self.nodes[tree.node_index];
        let index = if tree.height == 1 {
            let index = node.count_lower_keys(key);
            assert_eq!(node.get_keys()[index], key, "the tree has the removed key");
            index
        } else {
            let index = node.find_child_index(key);
            if !self.remove_from_subtree(tree.get_child(node, index), key) {
                return false;
            }
            index
        };
        let node = &mut self.nodes[tree.node_index];
        node.remove_entry(index);
        let is_empty = node.length == 0;
        if is_empty {
            self.nodes.remove_value(tree.node_index);
        }
        is_empty
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn trees_equal_maps_while_they_grow_and_empty() {
        let (mut rng, mut forest) = (ChaCha8Rng::seed_from_u64(1), Forest::default());
        let mut trees = [(); 2].map(|()| (Tree::default(), BTreeMap::<u64, u32>::new()));
        let (mut max_height, mut emptied_count) = (0, 0);
        for step in 0..300_000 {
            let (tree, expected) = &mut trees[rng.random_range(0..2)];
            // The range wraps, so it has 0 and `u64::MAX`.
            let key = rng.random_range(0..20_000_u64).wrapping_sub(10_000);
            if rng.random_bool(if step / 50_000 % 2 == 0 { 0.8 } else { 0.1 }) {
                let value = forest.find_or_insert(tree, key, || step);
                assert_eq!(value, *expected.entry(key).or_insert(step));
            } else if let Some((&key, _)) = expected.range(key..).chain(&*expected).next() {
                expected.remove(&key);
                forest.remove_key(tree, key);
                emptied_count += u32::from(tree.is_empty());
            }
            let copy_entry = |(key, value): (&u64, &u32)| (*key, *value);
            assert_eq!(
                forest.find_ceiling(*tree, key),
                expected.range(key..).next().map(copy_entry)
            );
            let floor = expected.range(..=key).next_back().map(copy_entry);
            assert_eq!(forest.find_floor(*tree, key), floor);
            assert_eq!(tree.is_empty(), expected.is_empty());
            max_height = max_height.max(tree.height);
        }
        assert!(max_height >= 4 && emptied_count > 0, "{max_height} {emptied_count}");
    }
}
