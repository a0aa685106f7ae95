//! Audits the settlement chain in ranges between stored checkpoints, several at a time.
//!
//! A range starts from an untrusted snapshot. The previous range ends with the same checkpoint's
//! root, which authenticates that snapshot.

use std::{num::NonZero, thread};

use anyhow::Result;
use bexley_crypto::ValidatorHistory;
use bexley_terminal::progress::create_progress_bar;
use bexley_types::{BlockHeight, Epoch, ReceiptBatch};
use indicatif::ProgressBar;

use crate::{
    Check, Violation,
    chain::{ChainAuditor, RangeResult, Recording},
    history::{ChainReader, CheckpointSource, LedgerState, find_holes},
    process_chunks,
};

struct RangeAuditor<'a> {
    source: &'a CheckpointSource<'a>,
    recording: &'a Recording,
    anchor: &'a ValidatorHistory,
    progress: ProgressBar,
}

/// Audits from `start` to the highest archive's last block. Memory holds `job_count` ledgers.
pub fn audit_ranges(
    source: &CheckpointSource<'_>,
    start: LedgerState,
    recording: &Recording,
    anchor: &ValidatorHistory,
    job_count: NonZero<usize>,
) -> Result<RangeResult> {
    let (start_height, end_height) = (start.header.height, source.archives[0].height);
    let mut heights = source.list_stored_heights();
    heights.retain(|height| (start_height.next()..end_height).contains(height));
    let heights = [&[start_height][..], &heights, &[end_height]].concat();
    let message = "Auditing the settlement chain";
    let progress = create_progress_bar(message, end_height.0 - start_height.0);
    let (auditor, ranges) =
        (RangeAuditor { source, recording, anchor, progress }, heights.windows(2));
    let (mut start, mut total) = (Some(start), None::<RangeResult>);
    for group in ranges.collect::<Vec<_>>().chunks(job_count.get()) {
        let results: Vec<_> = thread::scope(|scope| {
            let start_thread = |range: &&[BlockHeight]| {
                let (auditor, start, heights) = (&auditor, start.take(), (range[0], range[1]));
                scope.spawn(move || auditor.audit_range(start, heights))
            };
            let threads: Vec<_> = group.iter().map(start_thread).collect();
            threads.into_iter().map(|it| it.join().expect("an audit does not panic")).collect()
        });
        for result in results {
            match &mut total {
                Some(total) => total.append_range(result?),
                None => total = Some(result?),
            }
        }
    }
    Ok(total.expect("there is a range"))
}

impl RangeAuditor<'_> {
    fn audit_range(
        &self,
        start: Option<LedgerState>,
        (start_height, end_height): (BlockHeight, BlockHeight),
    ) -> Result<RangeResult> {
        let archives = &self.source.archives;
        // A read makes a running archive repair the block, so this precedes the other reads.
        let holes = find_holes::<ReceiptBatch>(archives, start_height, end_height);
        let start = start.map_or_else(|| self.source.restore_state(start_height, None), Ok)?;
        let mut auditor =
            ChainAuditor::new(start, self.recording, self.anchor.get_handovers(Epoch(0)))?;
        let blocks = ChainReader::open_range(archives, start_height, end_height);
        let read_result = process_chunks(blocks, |chunk| {
            auditor.check_blocks(chunk);
            self.progress.inc(chunk.len() as u64);
            true
        });
        let mut result = auditor.finish();
        result.report.add_violations(read_result.err());
        result
            .report
            .add_violations(holes.into_iter().map(|it| Violation::new(Check::History, it)));
        Ok(result)
    }
}
