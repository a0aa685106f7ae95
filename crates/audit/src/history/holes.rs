//! Reads every archive by itself. A `ChainReader` passes over a hole that another archive fills.

use std::{collections::BTreeMap, thread, time::Duration};

use anyhow::Error;
use bexley_types::{BlockHeight, BookGeneration};

use super::{Archive, ChainPayload, is_next_height};

/// Exceeds the time for which a node refuses to read its store after a failure.
const RETRY_DELAY: Duration = Duration::from_secs(6);

#[derive(Default)]
struct ArchiveScan {
    last_heights: BTreeMap<BookGeneration, BlockHeight>,
    /// The last block that was read.
    height: BlockHeight,
    /// Why the scan ended before its last block.
    failure: Option<ScanFailure>,
}

enum ScanFailure {
    Missing,
    Unreadable(Error),
    /// The node is syncing, or has stopped and its disk is elsewhere.
    Skipped,
}

/// Describes the first block of each archive that is missing or unreadable after `start_height`, up
/// to `end_height` or its own height. It warns of an archive that is syncing or has stopped, and
/// skips it. Call it outside an async runtime.
pub fn find_holes<P: ChainPayload>(
    archives: &[Archive],
    start_height: BlockHeight,
    end_height: BlockHeight,
) -> Vec<String> {
    let archives: Vec<_> = archives
        .iter()
        .filter(|it| it.is_syncing || (it.is_node() && it.is_serving && it.height > start_height))
        .collect();
    let scan = |archive| scan_archive::<P>(archive, start_height, end_height);
    let scans: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> =
            archives.iter().map(|archive| scope.spawn(|| scan(archive))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a scan does not panic")).collect()
    });
    let holes = archives.iter().zip(&scans).filter_map(|(archive, scan)| {
        let (name, tier, height) = (&archive.name, P::TIER, scan.height.next());
        let height = match &scan.failure {
            Some(ScanFailure::Skipped) => {
                eprintln!("warning: {name} is syncing or down, and is not checked from {tier:?} block {height} on");
                return None;
            }
            Some(ScanFailure::Unreadable(error)) => {
                return Some(format!("{name} cannot supply {tier:?} block {height}: {error:#}"));
            }
            Some(ScanFailure::Missing) => height,
            None => scan.find_short_generation(&scans)?,
        };
        Some(format!("{name} lacks {tier:?} block {height}"))
    });
    holes.collect()
}

/// Retries once at each height, because the node can stop, start or move blocks during the scan.
fn scan_archive<P: ChainPayload>(
    archive: &Archive,
    height: BlockHeight,
    end_height: BlockHeight,
) -> ArchiveScan {
    let (end_height, mut failed_height) = (end_height.min(archive.height), None);
    let (mut scan, mut reopened) =
        (ArchiveScan { height, ..ArchiveScan::default() }, Some(archive.clone()));
    while let Some(archive) = reopened.filter(|archive| archive.is_serving) {
        scan.failure = scan.read_blocks::<P>(&archive, end_height).err();
        let is_retry = failed_height.replace(scan.height) == Some(scan.height);
        match scan.failure {
            // A running node's own answer needs no retry.
            Some(ScanFailure::Missing) if !is_retry && !archive.is_answering() => {}
            Some(ScanFailure::Unreadable(_)) if !is_retry => thread::sleep(RETRY_DELAY),
            _ => return scan,
        }
        reopened = archive.reopen(P::TIER).ok();
    }
    ArchiveScan { failure: Some(ScanFailure::Skipped), ..scan }
}

impl ArchiveScan {
    fn read_blocks<P: ChainPayload>(
        &mut self,
        archive: &Archive,
        end_height: BlockHeight,
    ) -> Result<(), ScanFailure> {
        let result = archive.read_blocks::<P>(self.height.next(), &mut |block| {
            let height = block.block.get_header().height;
            if !is_next_height(self.height, height) {
                return Ok(false);
            }
            self.height = height;
            self.last_heights.insert(BookGeneration::from_log_height(height), height);
            Ok(height < end_height)
        });
        match result {
            Ok(()) if self.height >= end_height => Ok(()),
            Err(error) if !archive.is_missing_block(&error) => Err(ScanFailure::Unreadable(error)),
            _ => Err(ScanFailure::Missing),
        }
    }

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
