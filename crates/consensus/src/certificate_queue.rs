//! Received certificates that await verification.
//!
//! The highest is verified first, which makes most of a backlog redundant. An honest relay may
//! forward an invalid certificate, so its sender is throttled for a while instead of banned.

use std::collections::BTreeMap;

use bexley_types::{MILLISECOND_US, MemberIndex, MonotonicTime, SECOND_US, Vote, VoteCertificate};

use crate::MAX_CERTIFICATES_PER_MESSAGE;

const MAX_ENTRIES_PER_SENDER: usize = MAX_CERTIFICATES_PER_MESSAGE + 8;
const THROTTLE_DURATION_US: u64 = 10 * SECOND_US;
/// All throttled senders together get one failed pairing per interval: 8% of a core.
const THROTTLE_INTERVAL_US: u64 = 20 * MILLISECOND_US;

#[derive(Default)]
struct SenderQueue {
    /// In ascending priority.
    certificates: Vec<VoteCertificate>,
    failed_at: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct CertificateQueue {
    /// Holds the senders with a certificate or a recent failure.
    senders: BTreeMap<MemberIndex, SenderQueue>,
    throttled_until: MonotonicTime,
}

fn get_priority(certificate: &VoteCertificate) -> (bool, u64) {
    (matches!(certificate.vote, Vote::Finalize(_)), certificate.vote.get_view().0)
}

impl CertificateQueue {
    /// Above the sender's limit, drops its lowest certificate.
    pub fn push(&mut self, sender: MemberIndex, certificate: VoteCertificate) {
        let certificates = &mut self.senders.entry(sender).or_default().certificates;
        if certificates.contains(&certificate) {
            return;
        }
        let priority = get_priority(&certificate);
        let index = certificates.partition_point(|queued| get_priority(queued) < priority);
        certificates.insert(index, certificate);
        if certificates.len() > MAX_ENTRIES_PER_SENDER {
            certificates.remove(0);
        }
    }

    /// Drops the certificates that fail `is_needed`, and takes the next one to verify. Among
    /// throttled senders, the one that failed longest ago goes first.
    pub fn pop_needed(
        &mut self,
        now: MonotonicTime,
        is_needed: impl Fn(&VoteCertificate) -> bool,
    ) -> Option<(MemberIndex, VoteCertificate)> {
        self.senders.retain(|_, queue| {
            queue.certificates.retain(&is_needed);
            queue.failed_at.take_if(|time| now.get_us_since(*time) > THROTTLE_DURATION_US);
            !queue.certificates.is_empty() || queue.failed_at.is_some()
        });
        let (sender, queue) = (self.senders.iter_mut())
            .filter(|(_, queue)| !queue.certificates.is_empty())
            .filter(|(_, queue)| queue.failed_at.is_none() || now >= self.throttled_until)
            .max_by_key(|(_, queue)| {
                (std::cmp::Reverse(queue.failed_at), queue.certificates.last().map(get_priority))
            })?;
        Some((*sender, queue.certificates.pop()?))
    }

    pub fn record_failure(&mut self, sender: MemberIndex, now: MonotonicTime) {
        self.senders.insert(sender, SenderQueue { certificates: Vec::new(), failed_at: Some(now) });
        self.throttled_until = now.add_us(THROTTLE_INTERVAL_US);
    }

    /// Returns 0 while a sender that is not throttled has a certificate.
    pub fn get_deadline(&self) -> MonotonicTime {
        let queues = self.senders.values().filter(|queue| !queue.certificates.is_empty());
        let deadlines =
            queues.map(|queue| queue.failed_at.map_or(MonotonicTime(0), |_| self.throttled_until));
        deadlines.min().unwrap_or(MonotonicTime::MAX)
    }
}
