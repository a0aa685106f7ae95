//! Which object holds each moved block. The file `history.catalog` has one name on each line, so
//! that an archive knows its blocks at start even while the store is down.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufRead, BufReader, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use bexley_types::Tier;
use rangemap::{RangeMap, RangeSet};

use crate::{
    HistoryError,
    error::Result,
    name::{Content, ObjectName},
};

#[derive(Default)]
pub(crate) struct TierCatalog {
    pub objects: RangeMap<u64, Arc<ObjectName>>,
    /// The keys of `objects`, merged.
    pub heights: RangeSet<u64>,
}

#[derive(Default)]
pub(crate) struct Catalog {
    tiers: [TierCatalog; 2],
    /// Absent or partly wrong at their last read. The file still lists them.
    pub damaged_objects: Vec<ObjectName>,
    /// The mover checks these next: a read failed, or an earlier process found damage.
    pub suspected_objects: Vec<ObjectName>,
    /// The objects of a command's listing that share heights with another one, each with its keys
    /// that are known to be damaged.
    overlapping_objects: HashMap<ObjectName, RangeSet<u64>>,
}

pub(crate) fn get_catalog_path(data_directory: &Path) -> PathBuf {
    data_directory.join("history.catalog")
}

impl Catalog {
    /// Skips the lines that are damaged, or that `is_valid` refuses.
    pub fn load(path: &Path, is_valid: impl Fn(&ObjectName) -> bool) -> Result<Self> {
        let mut catalog = Self::default();
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(catalog),
            file => file.map_err(HistoryError::for_file("open", path))?,
        };
        for line in BufReader::new(file).split(b'\n') {
            let line = line.map_err(HistoryError::for_file("read", path))?;
            let name = str::from_utf8(&line).ok().and_then(ObjectName::parse);
            name.filter(&is_valid).into_iter().for_each(|name| catalog.insert_object(name));
        }
        Ok(catalog)
    }

    pub fn get_tier(&self, tier: Tier) -> &TierCatalog {
        &self.tiers[tier as usize]
    }

    /// It takes precedence over the other objects with its heights.
    pub fn insert_object(&mut self, name: ObjectName) {
        if let Content::Blocks(tier) = name.content {
            let catalog = &mut self.tiers[tier as usize];
            catalog.objects.insert(name.get_keys(), Arc::new(name));
            catalog.heights.insert(name.get_keys());
        }
    }

    /// Like `insert_object`, for a listing, which does not show which object replaces which.
    pub fn insert_listed_object(&mut self, name: ObjectName) {
        let Content::Blocks(tier) = name.content else { return };
        for (_, other) in self.tiers[tier as usize].objects.overlapping(name.get_keys()) {
            self.overlapping_objects.extend([name, **other].map(|it| (it, RangeSet::new())));
        }
        self.insert_object(name);
    }

    /// Returns the objects from which to read `height`, in the order of precedence.
    pub fn list_objects_at(&self, tier: Tier, height: u64) -> Vec<ObjectName> {
        let first = self.get_tier(tier).objects.get(&height).map(|name| **name);
        let others = self.overlapping_objects.keys().copied().filter(|name| {
            name.content == Content::Blocks(tier)
                && name.get_keys().contains(&height)
                && Some(*name) != first
        });
        first.into_iter().chain(others).collect()
    }

    /// Returns whether `name` holds a block that no listed object does.
    pub fn lacks_blocks_of(&self, name: &ObjectName) -> bool {
        matches!(name.content, Content::Blocks(tier)
            if self.get_tier(tier).heights.gaps(&name.get_keys()).next().is_some())
    }

    /// Returns the first run of heights from `height` on that one object supplies, or else the lowest.
    pub fn find_next_object(&self, tier: Tier, height: u64) -> Option<(Range<u64>, ObjectName)> {
        let objects = &self.get_tier(tier).objects;
        let next = objects.overlapping(height..u64::MAX).next().or(objects.first_range_value());
        next.map(|(heights, name)| (heights.clone(), **name))
    }

    pub fn mark_suspected(&mut self, name: ObjectName) {
        if !self.suspected_objects.contains(&name) {
            self.suspected_objects.push(name);
        }
    }

    /// The blocks of `keys` that are read from `name` become absent, so that the archive fetches
    /// them again. A command reads them from an overlapping object instead.
    pub fn mark_damaged(&mut self, name: &ObjectName, keys: &Range<u64>) {
        let Content::Blocks(tier) = name.content else { return };
        self.overlapping_objects.entry(*name).and_modify(|it| it.insert(keys.clone()));
        let TierCatalog { objects, heights } = &mut self.tiers[tier as usize];
        let own_entries = objects.overlapping(keys).filter(|(_, other)| ***other == *name);
        let ranges: Vec<_> =
            own_entries.map(|(it, _)| it.start.max(keys.start)..it.end.min(keys.end)).collect();
        if !ranges.is_empty() && !self.damaged_objects.contains(name) {
            self.damaged_objects.push(*name);
        }
        for range in ranges {
            objects.remove(range.clone());
            heights.remove(range.clone());
            for (other, damaged_keys) in &self.overlapping_objects {
                let keys = other.get_keys();
                let keys = keys.start.max(range.start)..keys.end.min(range.end);
                if other.content == name.content && !keys.is_empty() {
                    for keys in damaged_keys.gaps(&keys) {
                        objects.insert(keys.clone(), Arc::new(*other));
                        heights.insert(keys);
                    }
                }
            }
        }
    }

    /// Hides the `damaged_keys` of `name`, and lists its other blocks unless another object has them.
    /// Returns the names to append to the file: none, or `name` and then those that keep precedence.
    pub fn record_check(
        &mut self,
        name: ObjectName,
        damaged_keys: &RangeSet<u64>,
    ) -> Vec<ObjectName> {
        let Content::Blocks(tier) = name.content else { return Vec::new() };
        let mut names = Vec::new();
        damaged_keys.iter().for_each(|keys| self.mark_damaged(&name, keys));
        let TierCatalog { objects, heights } = &mut self.tiers[tier as usize];
        for keys in (&*heights | damaged_keys).gaps(&name.get_keys()) {
            objects.insert(keys.clone(), Arc::new(name));
            heights.insert(keys);
            names = vec![name];
        }
        if !names.is_empty() {
            let others = objects.overlapping(name.get_keys()).map(|(_, other)| **other);
            names.extend(others.filter(|other| *other != name));
        }
        names
    }
}

/// Each append starts a line, so a torn one damages no other.
pub(crate) fn append_names(path: &Path, names: &[ObjectName]) -> Result<()> {
    let text: String = names.iter().map(|name| format!("\n{name}")).collect();
    let append_text = || {
        let mut file = File::options().create(true).append(true).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_data()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    append_text().map_err(HistoryError::for_file("append to", path))
}

#[cfg(test)]
mod tests {
    use bexley_types::Digest;

    use super::*;

    const TIER: Tier = Tier::Settlement;

    fn create_name(keys: Range<u64>) -> ObjectName {
        ObjectName {
            content: Content::Blocks(TIER),
            first_key: keys.start,
            end_key: keys.end,
            index_bytes: 0,
            index_digest: Digest::ZERO,
            tag: Default::default(),
        }
    }

    #[test]
    fn a_command_lists_a_block_until_every_copy_of_it_is_damaged() {
        let mut catalog = Catalog::default();
        let [first_repair, original, second_repair] = [1..5, 1..11, 9..11].map(create_name);
        for name in [first_repair, original, second_repair] {
            catalog.insert_listed_object(name);
        }
        catalog.mark_damaged(&original, &(1..5));
        catalog.mark_damaged(&second_repair, &(9..11));
        assert_eq!(Vec::from_iter(catalog.get_tier(TIER).heights.iter()), [&(1..11)]);
        catalog.mark_damaged(&first_repair, &(1..5));
        catalog.mark_damaged(&original, &(9..11));
        assert_eq!(Vec::from_iter(catalog.get_tier(TIER).heights.iter()), [&(5..9)]);
    }
}
