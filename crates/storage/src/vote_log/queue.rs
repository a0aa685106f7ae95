//! The hand-off from the replica's thread to the committer. An append wakes no thread, unless
//! enough has accumulated to be worth writing ahead of the sync.

use parking_lot::{Condvar, Mutex};

use crate::record::get_record_bytes;

const WRITE_AHEAD_BYTES: usize = 256 << 10;
/// About four seconds of a matcher's highest rate.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// Everything requested since the committer last looked.
#[derive(Default)]
pub(super) struct CommitGroup {
    pub records: Vec<Vec<u8>>,
    pub record_bytes: usize,
    pub needs_sync: bool,
    pub compacted_record_count: Option<u64>,
    pub is_last: bool,
}

#[derive(Default)]
pub(crate) struct VoteQueue {
    group: Mutex<CommitGroup>,
    has_work: Condvar,
    has_capacity: Condvar,
}

impl VoteQueue {
    pub fn push_record(&self, record: Vec<u8>) {
        let mut group = self.group.lock();
        self.has_capacity.wait_while(&mut group, |group| group.record_bytes >= MAX_QUEUED_BYTES);
        group.record_bytes += get_record_bytes(record.len());
        group.records.push(record);
        if group.record_bytes >= WRITE_AHEAD_BYTES {
            self.has_work.notify_one();
        }
    }

    pub fn request_sync(&self, compacted_record_count: Option<u64>) {
        let mut group = self.group.lock();
        group.needs_sync = true;
        group.compacted_record_count = group.compacted_record_count.max(compacted_record_count);
        drop(group);
        self.has_work.notify_one();
    }

    pub fn close_queue(&self) {
        let mut group = self.group.lock();
        (group.is_last, group.needs_sync) = (true, true);
        self.has_work.notify_one();
    }

    pub(super) fn wait_for_group(&self) -> CommitGroup {
        let mut group = self.group.lock();
        self.has_work.wait_while(&mut group, |group| {
            !group.needs_sync && group.record_bytes < WRITE_AHEAD_BYTES
        });
        self.has_capacity.notify_all();
        std::mem::take(&mut *group)
    }
}
