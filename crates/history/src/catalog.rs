//! Which object holds each moved block. The file `history.catalog` has one name on each line, so
//! that an archive knows its blocks at start even while the store is down.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Write},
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
    /// Absent or wrong at their last read. The file still lists them.
    pub damaged_objects: Vec<ObjectName>,
    /// Its last read failed for another reason. The mover checks it next.
    pub suspected_object: Option<ObjectName>,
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

    /// Returns whether `name` holds a block that no listed object does.
    pub fn lacks_blocks_of(&self, name: &ObjectName) -> bool {
        matches!(name.content, Content::Blocks(tier)
            if self.get_tier(tier).heights.gaps(&name.get_keys()).next().is_some())
    }

    /// Returns the object of a random height.
    pub fn choose_object(&self, tier: Tier) -> Option<ObjectName> {
        let TierCatalog { objects, heights } = self.get_tier(tier);
        let height_count = heights.iter().map(|range| range.end - range.start).sum::<u64>();
        let mut offset = rand::random_range(0..height_count.max(1));
        let range = heights.iter().find(|range| {
            offset.checked_sub(range.end - range.start).inspect(|rest| offset = *rest).is_none()
        })?;
        objects.get(&(range.start + offset)).map(|name| **name)
    }

    /// The blocks that are read from `name` become absent, so that the archive fetches them again.
    pub fn mark_damaged(&mut self, name: &ObjectName) {
        let Content::Blocks(tier) = name.content else { return };
        let TierCatalog { objects, heights } = &mut self.tiers[tier as usize];
        let keys = name.get_keys();
        let own_entries = objects.overlapping(&keys).filter(|(_, other)| ***other == *name);
        let ranges: Vec<_> = own_entries.map(|(range, _)| range.clone()).collect();
        self.damaged_objects.extend((!ranges.is_empty()).then_some(*name));
        for range in ranges {
            objects.remove(range.clone());
            heights.remove(range);
        }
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
