//! A persistent ordered map that also finds the entries of a key range by their weights.
//!
//! It is a treap whose nodes hold their subtree's least weight. Each operation takes logarithmic time,
//! and a clone constant time. The ranks are keyed hashes of a counter, and no result depends on them.

use std::{hash::BuildHasher, ops::RangeInclusive, sync::Arc};

use foldhash::quality::RandomState;

type Link<Key, Value> = Option<Arc<Node<Key, Value>>>;

#[derive(Clone)]
struct Node<Key, Value> {
    key: Key,
    value: Value,
    weight: u64,
    /// Of the whole subtree.
    min_weight: u64,
    /// No child has a higher one.
    rank: u32,
    /// The lower keys, and the higher ones.
    children: [Link<Key, Value>; 2],
}

#[derive(Clone)]
pub struct MinimumTree<Key, Value> {
    root: Link<Key, Value>,
    hasher: RandomState,
    insertion_count: u64,
}

impl<Key, Value> Default for MinimumTree<Key, Value> {
    fn default() -> Self {
        Self { root: None, hasher: RandomState::default(), insertion_count: 0 }
    }
}

impl<Key: Copy + Ord, Value: Copy> MinimumTree<Key, Value> {
    /// Replaces the entry that has `key`, if there is one.
    pub fn insert_entry(&mut self, key: Key, value: Value, weight: u64) {
        self.insertion_count += 1;
        let rank = self.hasher.hash_one(self.insertion_count) as u32;
        let node = Node { key, value, weight, min_weight: weight, rank, children: [None, None] };
        insert_node(&mut self.root, node);
    }

    pub fn remove_key(&mut self, key: Key) {
        remove_node(&mut self.root, key);
    }

    /// Yields by ascending key.
    pub fn iter_range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, Value)> {
        let (mut ancestors, mut link) = (Vec::new(), &self.root);
        std::iter::from_fn(move || {
            while let Some(node) = link {
                let is_below = node.key < *keys.start();
                ancestors.extend((!is_below).then_some(node));
                link = &node.children[usize::from(is_below)];
            }
            let node = ancestors.pop().filter(|node| node.key <= *keys.end())?;
            link = &node.children[1];
            Some((node.key, node.value))
        })
    }

    /// Returns the first entry in `keys` whose weight is at most `max_weight`.
    pub fn find_first(&self, keys: &RangeInclusive<Key>, max_weight: u64) -> Option<(Key, Value)> {
        find_first_node(&self.root, keys, max_weight).map(|node| (node.key, node.value))
    }

    pub fn find_min_weight(&self, keys: &RangeInclusive<Key>) -> Option<u64> {
        find_subtree_min_weight(&self.root, Some(*keys.start()), Some(*keys.end()))
    }
}

impl<Key, Value> Node<Key, Value> {
    fn update_min_weight(&mut self) {
        let child_weights = self.children.iter().flatten().map(|child| child.min_weight);
        self.min_weight = child_weights.fold(self.weight, u64::min);
    }
}

fn insert_node<Key: Copy + Ord, Value: Copy>(link: &mut Link<Key, Value>, new: Node<Key, Value>) {
    let Some(node) = link.as_mut().map(Arc::make_mut) else {
        *link = Some(Arc::new(new));
        return;
    };
    if new.key == node.key {
        (node.value, node.weight) = (new.value, new.weight);
        return node.update_min_weight();
    }
    let (index, rank) = (usize::from(new.key > node.key), node.rank);
    insert_node(&mut node.children[index], new);
    let Some(mut child) = node.children[index].take_if(|child| child.rank > rank) else {
        return node.update_min_weight();
    };
    // A rotation makes the child the parent.
    let parent = Arc::make_mut(&mut child);
    node.children[index] = parent.children[1 - index].take();
    node.update_min_weight();
    parent.children[1 - index] = link.take();
    parent.update_min_weight();
    *link = Some(child);
}

fn remove_node<Key: Copy + Ord, Value: Copy>(link: &mut Link<Key, Value>, key: Key) {
    let Some(node) = link.as_mut().map(Arc::make_mut) else { return };
    if key == node.key {
        *link = join_subtrees(std::mem::take(&mut node.children));
    } else {
        remove_node(&mut node.children[usize::from(key > node.key)], key);
        node.update_min_weight();
    }
}

/// Each key of the first subtree is below each key of the second.
fn join_subtrees<Key: Copy, Value: Copy>(mut subtrees: [Link<Key, Value>; 2]) -> Link<Key, Value> {
    let ranks = subtrees.each_ref().map(|link| link.as_ref().map(|node| node.rank));
    let index = usize::from(ranks[1] > ranks[0]);
    let mut root = subtrees[index].take()?;
    if subtrees[1 - index].is_some() {
        let node = Arc::make_mut(&mut root);
        subtrees[index] = node.children[1 - index].take();
        node.children[1 - index] = join_subtrees(subtrees);
        node.update_min_weight();
    }
    Some(root)
}

fn find_first_node<'a, Key: Ord, Value>(
    link: &'a Link<Key, Value>,
    keys: &RangeInclusive<Key>,
    max_weight: u64,
) -> Option<&'a Node<Key, Value>> {
    let node = link.as_deref().filter(|node| node.min_weight <= max_weight)?;
    let search_child = |index: usize| find_first_node(&node.children[index], keys, max_weight);
    match keys.contains(&node.key) {
        true => (search_child(0).or((node.weight <= max_weight).then_some(node)))
            .or_else(|| search_child(1)),
        false => search_child(usize::from(node.key < *keys.start())),
    }
}

/// A bound of `None` excludes no key of the subtree.
fn find_subtree_min_weight<Key: Copy + Ord, Value>(
    link: &Link<Key, Value>,
    min_key: Option<Key>,
    max_key: Option<Key>,
) -> Option<u64> {
    let Node { key, weight, min_weight, children: [lower, higher], .. } = link.as_deref()?;
    match (min_key, max_key) {
        (None, None) => Some(*min_weight),
        (Some(bound), _) if *key < bound => find_subtree_min_weight(higher, min_key, max_key),
        (_, Some(bound)) if *key > bound => find_subtree_min_weight(lower, min_key, max_key),
        _ => {
            let lower_weight = find_subtree_min_weight(lower, min_key, None);
            let higher_weight = find_subtree_min_weight(higher, None, max_key);
            [lower_weight, Some(*weight), higher_weight].into_iter().flatten().min()
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::MinimumTree;

    #[test]
    fn searches_equal_linear_ones_also_in_an_earlier_clone() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let mut current = (MinimumTree::default(), BTreeMap::new());
        let mut earlier = current.clone();
        for value in 0..20_000 {
            let (key, weight) = (rng.random_range(0..300u32), rng.random_range(0..100));
            if rng.random_bool(0.6) {
                current.0.insert_entry(key, value, weight);
                current.1.insert(key, (value, weight));
            } else {
                current.0.remove_key(key);
                current.1.remove(&key);
            }
            if value % 50 == 0 {
                earlier = current.clone();
            }
            let (min_key, max_weight) = (rng.random_range(0..300), rng.random_range(0..20));
            let keys = min_key..=min_key + rng.random_range(0..60);
            for (tree, map) in [&current, &earlier] {
                let iter_entries = || map.range(keys.clone()).map(|(key, it)| ((*key, it.0), it.1));
                assert!(tree.iter_range(keys.clone()).eq(iter_entries().map(|it| it.0)));
                assert_eq!(tree.find_min_weight(&keys), iter_entries().map(|it| it.1).min());
                let expected = iter_entries().find(|it| it.1 <= max_weight).map(|it| it.0);
                assert_eq!(tree.find_first(&keys, max_weight), expected);
            }
        }
    }
}
