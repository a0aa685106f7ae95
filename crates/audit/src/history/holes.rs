//! Reads every archive by itself. A `ChainReader` passes over a hole that another archive fills.

use std::{collections::BTreeMap, thread};

use bexley_types::{BlockHeight, BookGeneration};

use super::{Archive, ChainPayload, is_next_height};

#[derive(Default)]
struct ArchiveScan {
    last_heights: BTreeMap<BookGeneration, BlockHeight>,
    missing_height: Option<BlockHeight>,
}

/// Describes the first block of each archive that is missing after `start_height`, up to `end_height`
/// or its own height. It skips an archive that is syncing or stops answering. Call it outside an
/// async runtime.
pub fn find_holes<P: ChainPayload>(
    archives: &[Archive],
    start_height: BlockHeight,
    end_height: BlockHeight,
) -> Vec<String> {
    let archives: Vec<_> = archives
        .iter()
        .filter(|it| it.is_node && it.is_serving && it.height > start_height)
        .collect();
    let scan = |archive| scan_archive::<P>(archive, start_height, end_height);
    let scans: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> =
            archives.iter().map(|archive| scope.spawn(|| scan(archive))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a scan does not panic")).collect()
    });
    let holes = archives.iter().zip(&scans).filter_map(|(archive, scan)| {
        let height = scan.missing_height.or_else(|| scan.find_short_generation(&scans))?;
        Some(format!("{} lacks {:?} block {height}", archive.name, P::TIER))
    });
    holes.collect()
}

fn scan_archive<P: ChainPayload>(
    archive: &Archive,
    mut height: BlockHeight,
    end_height: BlockHeight,
) -> ArchiveScan {
    let (mut scan, mut has_gap) = (ArchiveScan::default(), false);
    let result = archive.read_blocks::<P>(height.next(), &mut |block| {
        let actual = block.block.get_header().height;
        has_gap = !is_next_height(height, actual);
        if !has_gap {
            height = actual;
            scan.last_heights.insert(BookGeneration::from_log_height(height), height);
        }
        Ok(!has_gap && height < archive.height.min(end_height))
    });
    let is_missing = has_gap || result.is_err_and(|error| archive.is_missing_block(&error));
    ArchiveScan { missing_height: is_missing.then(|| height.next()), ..scan }
}

impl ArchiveScan {
    /// No chain records where a closed generation ends, so only another archive shows a lost end.
    fn find_short_generation(&self, scans: &[Self]) -> Option<BlockHeight> {
        let (last_generation, _) = self.last_heights.last_key_value()?;
        let closed = scans.iter().flat_map(|scan| scan.last_heights.range(..last_generation));
        let missing_heights = closed.filter_map(|(generation, other_height)| {
            let own_height = self.last_heights.get(generation).copied();
            let own_height = own_height.unwrap_or(generation.get_anchor_height());
            (own_height < *other_height).then(|| own_height.next())
        });
        missing_heights.min()
    }
}
