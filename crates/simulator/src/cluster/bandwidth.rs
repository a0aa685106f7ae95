//! Bandwidth limits on a node's uplink and between regions.
//!
//! The connections that have queued frames share a limit equally, as TCP's congestion control makes
//! them do. Each connection is FIFO, so its bytes delay its later frames. A bottleneck can instead
//! have one FIFO queue for all connections, as a router does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_types::SECOND_US;
use bytes::Bytes;

use super::NodeId;
use crate::{
    regions::Region,
    simulation::{Event, Simulation},
};

/// The TLS, TCP and IP headers of a frame.
const FRAME_OVERHEAD_BYTES: u64 = 80;
/// The rate of a bottleneck whose limit has been removed.
const UNLIMITED_BYTES_PER_SECOND: u64 = 1 << 40;

/// A frame passes the bottlenecks in the order of these variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Bottleneck {
    /// Everything that the node sends.
    NodeUplink(NodeId),
    /// Everything that leaves the region.
    RegionUplink(Region),
}

/// The sender and the recipient.
type Connection = (NodeId, NodeId);

/// A processor-sharing queue. Its unit of service is a millionth of a byte.
#[derive(Default)]
pub(crate) struct SharedQueue {
    bytes_per_second: u64,
    /// The service that a connection has received if it has always had a frame, as of `updated_at_us`.
    service: u64,
    updated_at_us: u64,
    /// Whether frames pass in the order of their arrival, whatever their connection.
    pub is_fifo: bool,
    /// Each with the `service` at which it has passed. No queue is empty.
    frames: BTreeMap<Connection, VecDeque<(u64, Bytes)>>,
    /// The `service` at which each connection's first frame has passed.
    completions: BTreeSet<(u64, Connection)>,
    /// The time of the earliest pending `Event::DrainBottleneck`.
    drain_at_us: Option<u64>,
    /// The bytes of all frames that have entered.
    pub offered_bytes: u64,
    pub queued_bytes: u64,
}

impl SharedQueue {
    fn advance_service(&mut self, now_us: u64) {
        let elapsed_us = now_us - std::mem::replace(&mut self.updated_at_us, now_us);
        if !self.frames.is_empty() {
            self.service += elapsed_us * self.bytes_per_second / self.count_shares();
        }
    }

    fn count_shares(&self) -> u64 {
        if self.is_fifo { 1 } else { self.frames.len() as u64 }
    }

    fn push_frame(&mut self, connection: Connection, frame: Bytes) {
        self.offered_bytes += frame.len() as u64;
        self.queued_bytes += frame.len() as u64;
        if self.frames.is_empty() {
            self.service = 0;
        }
        let get_end = |frames: &VecDeque<(u64, Bytes)>| frames.back().map(|it| it.0);
        let previous_end = match self.is_fifo {
            true => self.frames.values().filter_map(get_end).max(),
            false => self.frames.get(&connection).and_then(get_end),
        };
        let cost = (frame.len() as u64 + FRAME_OVERHEAD_BYTES) * SECOND_US;
        let completion = previous_end.unwrap_or(self.service) + cost;
        let frames = self.frames.entry(connection).or_default();
        if frames.is_empty() {
            self.completions.insert((completion, connection));
        }
        frames.push_back((completion, frame));
    }

    fn pop_passed_frame(&mut self) -> Option<(Connection, Bytes)> {
        self.completions.first().filter(|(service, _)| *service <= self.service)?;
        let (_, connection) = self.completions.pop_first()?;
        let frames = self.frames.get_mut(&connection)?;
        let (_, frame) = frames.pop_front()?;
        match frames.front() {
            Some((completion, _)) => _ = self.completions.insert((*completion, connection)),
            None => _ = self.frames.remove(&connection),
        }
        self.queued_bytes -= frame.len() as u64;
        Some((connection, frame))
    }

    fn find_next_completion_us(&self) -> Option<u64> {
        let remaining = self.completions.first()?.0.saturating_sub(self.service);
        let duration_us = (remaining * self.count_shares()).div_ceil(self.bytes_per_second);
        Some(self.updated_at_us + duration_us)
    }

    fn drop_connections(&mut self, is_dropped: impl Fn(&Connection) -> bool) {
        self.completions.retain(|(_, connection)| !is_dropped(connection));
        let dropped = self.frames.extract_if(.., |connection, _| is_dropped(connection));
        self.queued_bytes -= dropped.flat_map(|it| it.1).map(|it| it.1.len() as u64).sum::<u64>();
    }
}

impl Simulation {
    /// `None` removes the limit, and the queued frames then leave at once.
    pub fn set_bandwidth(&mut self, bottleneck: Bottleneck, bytes_per_second: Option<u64>) {
        self.bottlenecks.entry(bottleneck).or_default();
        self.update_queue(bottleneck, |queue| {
            queue.bytes_per_second = bytes_per_second.unwrap_or(UNLIMITED_BYTES_PER_SECOND);
        });
    }

    fn update_queue(&mut self, bottleneck: Bottleneck, update: impl FnOnce(&mut SharedQueue)) {
        let queue = self.bottlenecks.get_mut(&bottleneck).expect("the bottleneck has a queue");
        queue.advance_service(self.events.get_now_us());
        update(queue);
        if let Some(time_us) = queue.find_next_completion_us()
            && queue.drain_at_us.is_none_or(|drain_at_us| time_us < drain_at_us)
        {
            queue.drain_at_us = Some(time_us);
            self.events.schedule_at(time_us, Event::DrainBottleneck(bottleneck));
        }
    }

    /// Passes `frame` to the connection's first bottleneck after `passed`, or else to the recipient's link.
    pub(super) fn forward_frame(
        &mut self,
        passed: Option<Bottleneck>,
        (sender, recipient): Connection,
        frame: &Bytes,
    ) {
        let region = self.nodes[sender].region;
        let path = [
            Some(Bottleneck::NodeUplink(sender)),
            (region != self.nodes[recipient].region).then_some(Bottleneck::RegionUplink(region)),
        ];
        let mut remaining = path.into_iter().filter(|it| *it > passed).flatten();
        match remaining.find(|it| self.bottlenecks.contains_key(it)) {
            Some(bottleneck) => self.update_queue(bottleneck, |queue| {
                queue.push_frame((sender, recipient), frame.clone());
            }),
            None => self.propagate_frame(sender, recipient, frame),
        }
    }

    pub fn drain_bottleneck(&mut self, bottleneck: Bottleneck) {
        let (now_us, mut passed) = (self.get_now_us(), Vec::new());
        self.update_queue(bottleneck, |queue| {
            queue.drain_at_us.take_if(|drain_at_us| *drain_at_us <= now_us);
            passed.extend(std::iter::from_fn(|| queue.pop_passed_frame()));
        });
        for (connection, frame) in passed {
            self.forward_frame(Some(bottleneck), connection, &frame);
        }
    }

    /// Discards the queued frames of the closed connections.
    pub(super) fn drop_queued_frames(&mut self, is_closed: impl Fn(&Connection) -> bool) {
        for bottleneck in Vec::from_iter(self.bottlenecks.keys().copied()) {
            self.update_queue(bottleneck, |queue| queue.drop_connections(&is_closed));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_share_the_rate_and_each_is_fifo() {
        let mut queue = SharedQueue { bytes_per_second: SECOND_US, ..SharedQueue::default() };
        for (recipient, wire_bytes) in [(1, 10_000), (1, 100), (2, 100)] {
            let frame = vec![0; wire_bytes - FRAME_OVERHEAD_BYTES as usize];
            queue.push_frame((0, recipient), frame.into());
        }
        let mut completions = Vec::new();
        while let Some(time_us) = queue.find_next_completion_us() {
            queue.advance_service(time_us);
            completions.push((queue.pop_passed_frame().unwrap().0.1, time_us));
        }
        assert_eq!(completions, [(2, 200), (1, 10_100), (1, 10_200)]);
        assert_eq!(queue.queued_bytes, 0);
    }
}
