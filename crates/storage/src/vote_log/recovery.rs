//! Reading the vote log at start.
//!
//! The log runs from `first_segment`, through each `SegmentEnd`, to the first invalid record. That
//! point is a torn tail only if nothing shows that it was synced: no later record of its segment
//! carries a higher synced offset, no later segment has a record, and `synced_position` is not
//! beyond it. Anything else is damage, as is a segment that is missing or truncated.

use std::path::Path;

use super::{
    FIRST_SEGMENT_FILE, SYNCED_POSITION_FILE,
    segment::{MIN_SEGMENT_BYTES, VoteSegment, get_segment_path, parse_segment_name},
};
use crate::{
    StorageError,
    error::{Result, allow_data_loss},
    files::{DiskFile, PAGE_BYTES, list_file_names, remove_path, sync_directory},
    record::{RecordEncoder, RecordKind, read_value, read_value_file, scan_records},
};

pub(super) struct LogScan {
    pub records: Vec<Vec<u8>>,
    pub first_number: u64,
    last_number: u64,
    last_segment: SegmentScan,
}

struct SegmentScan {
    salt: u64,
    /// The end of the valid prefix.
    end_offset: u64,
    has_segment_end: bool,
}

/// Fails with an error for which `is_data_loss` holds if the log is missing or damaged.
pub(super) fn scan_log(directory: &Path) -> Result<LogScan> {
    let first_number = read_value_file(&directory.join(FIRST_SEGMENT_FILE))?;
    let mut records = Vec::new();
    let mut last_number = first_number;
    let last_segment = loop {
        match scan_segment(directory, last_number, &mut records)? {
            SegmentScan { has_segment_end: true, .. } => last_number += 1,
            scan => break scan,
        }
    };
    let position_path = directory.join(SYNCED_POSITION_FILE);
    let synced_position: Option<(u64, u64)> = allow_data_loss(read_value_file(&position_path))?;
    if synced_position > Some((last_number, last_segment.end_offset))
        || has_used_segment_after(directory, last_number)?
    {
        let path = get_segment_path(directory, last_number);
        return Err(StorageError::for_damage(&path, last_segment.end_offset));
    }
    Ok(LogScan { records, first_number, last_number, last_segment })
}

fn scan_segment(directory: &Path, number: u64, records: &mut Vec<Vec<u8>>) -> Result<SegmentScan> {
    let file = DiskFile::open_for_reading(&get_segment_path(directory, number))?;
    let (header, capacity_bytes): (_, u64) = read_value(&file, 0, RecordKind::SegmentStart)?;
    let content = file.read_content()?;
    if header.key != number || (content.len() as u64) < capacity_bytes {
        return Err(StorageError::for_damage(&file.path, content.len() as u64));
    }
    let mut scan =
        SegmentScan { salt: header.salt, end_offset: PAGE_BYTES as u64, has_segment_end: false };
    for record in scan_records(&content, header.salt) {
        if record.offset == scan.end_offset {
            scan.end_offset += record.header.get_record_bytes();
            if record.header.has_kind(RecordKind::Entry) {
                records.push(record.payload.to_vec());
            } else if record.header.has_kind(RecordKind::SegmentEnd) {
                return Ok(SegmentScan { has_segment_end: true, ..scan });
            }
        } else if record.offset > scan.end_offset && record.header.key > scan.end_offset {
            return Err(StorageError::for_damage(&file.path, scan.end_offset));
        }
    }
    Ok(scan)
}

fn list_segment_numbers(directory: &Path) -> Result<Vec<u64>> {
    Ok(list_file_names(directory)?.iter().filter_map(|name| parse_segment_name(name)).collect())
}

/// Only one unused spare may follow the last segment.
fn has_used_segment_after(directory: &Path, last_number: u64) -> Result<bool> {
    let spare_number = last_number + 1;
    match list_segment_numbers(directory)?.into_iter().max() {
        Some(number) if number == spare_number => {
            let spare = scan_segment(directory, spare_number, &mut Vec::new())?;
            Ok(spare.end_offset > PAGE_BYTES as u64)
        }
        number => Ok(number > Some(spare_number)),
    }
}

impl LogScan {
    /// Ends the last segment at its valid prefix, so that the rest of a torn commit can never
    /// join the log, and makes the recovered records durable.
    pub fn start_next_segment(&self, directory: &Path) -> Result<VoteSegment> {
        // The value of `first_segment` must be durable before the segments below it are deleted.
        sync_directory(directory)?;
        for number in list_segment_numbers(directory)? {
            if number < self.first_number {
                remove_path(&get_segment_path(directory, number))?;
            }
        }
        // A killed process may have written the previous `SegmentEnd` without syncing it.
        if self.last_number > self.first_number {
            let path = get_segment_path(directory, self.last_number - 1);
            DiskFile::open_for_writing(&path)?.sync_data()?;
        }
        let segment =
            VoteSegment::create_segment(directory, self.last_number + 1, MIN_SEGMENT_BYTES, drop)?;
        let SegmentScan { salt, end_offset, .. } = self.last_segment;
        let mut record = Vec::new();
        let mut encoder = RecordEncoder { salt, offset: end_offset };
        encoder.append_record(&mut record, RecordKind::SegmentEnd, 0, &[]);
        // Whole pages keep the file's length aligned for its next use.
        record
            .resize((encoder.offset.next_multiple_of(PAGE_BYTES as u64) - end_offset) as usize, 0);
        let file = DiskFile::open_for_writing(&get_segment_path(directory, self.last_number))?;
        file.write_bytes(end_offset, &record)?;
        file.sync_data().map(|()| segment)
    }
}
