//! Links between nodes, as the transport provides them: FIFO, dialed on demand if the address is
//! known, and redialed if persistent. A link can stay open for a while after its path breaks.

use bexley_replica::{ChainMessage, Input, PeerMessage, Role};
use bexley_types::{MILLISECOND_US, NodeKey, SECOND_US, decode_value, encode_value};
use bytes::Bytes;

use super::{NodeId, ProcessEvent};
use crate::{
    faults::Condition,
    simulation::{Event, Simulation},
};

const REDIAL_INTERVAL_US: u64 = 500 * MILLISECOND_US;
/// The one-way delays between regions from a dial to its first frame: the TCP and TLS handshakes take four.
const DIAL_DELAY_COUNT: u64 = 5;
/// Linux adds it to the round trip for a retransmission timeout.
const MIN_RETRANSMISSION_US: u64 = 200 * MILLISECOND_US;
/// The transport's `silence_timeout`.
const SILENCE_TIMEOUT_US: u64 = 5 * SECOND_US;
/// A batch at 60,000 fills a second. The simulator's own are smaller.
const PACKETS_PER_BATCH: u64 = 8;

/// One node's end of a link.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    has_address: bool,
    is_persistent: bool,
    is_open: bool,
    /// The time at which the last input from the peer arrives.
    last_arrival_us: u64,
    next_failure_report_us: u64,
    /// The peer's frames pass it after the node's `Downlink`.
    queue: Downlink,
}

/// The queue that all frames to one node share, or those of one link.
#[derive(Clone, Copy, Default)]
pub(crate) struct Downlink {
    /// `None` is unlimited.
    pub bytes_per_second: Option<u64>,
    /// Its severity is a further limit in bytes per second. The queue drains when it ends.
    pub temporary_limit: Condition,
    pub received_bytes: u64,
    busy_until_us: u64,
}

impl Downlink {
    /// Returns the time at which `frame` has passed the queue.
    fn enqueue_frame(&mut self, now_us: u64, frame: &[u8]) -> u64 {
        let byte_count = frame.len() as u64;
        self.received_bytes += byte_count;
        let duration_us = self.bytes_per_second.map_or(0, |rate| byte_count * SECOND_US / rate);
        let start_us = self.busy_until_us.max(now_us);
        let Condition { severity, until_us } = self.temporary_limit;
        let limited_us = (byte_count * SECOND_US).checked_div(severity).unwrap_or(0);
        self.busy_until_us = (start_us + duration_us).max(until_us.min(start_us + limited_us));
        self.busy_until_us
    }
}

/// Returns `None` unless `frame` holds chunks of a settlement snapshot.
fn keep_first_chunk(frame: &[u8]) -> Option<Bytes> {
    let mut message = decode_value(frame).ok()?;
    let PeerMessage::Settlement(ChainMessage::Chunks { chunks, .. }) = &mut message else {
        return None;
    };
    chunks.truncate(1);
    (!chunks.is_empty()).then(|| encode_value(&message).into())
}

impl Simulation {
    fn get_link(&mut self, node: NodeId, peer: NodeId) -> &mut Link {
        let links = &mut self.nodes[node].links;
        if links.len() <= peer {
            links.resize(peer + 1, Link::default());
        }
        &mut links[peer]
    }

    /// Returns the queue of the frames from `peer` to `node`. A crash of `node` resets it.
    #[cfg(test)]
    pub fn get_link_queue(&mut self, node: NodeId, peer: NodeId) -> &mut Downlink {
        &mut self.get_link(node, peer).queue
    }

    fn list_key_holders(&self, key: &NodeKey) -> impl Iterator<Item = NodeId> + use<> {
        let holders = self.nodes_by_key.get(key).map_or(&[][..], Vec::as_slice);
        [holders.first().copied(), holders.get(1).copied()].into_iter().flatten()
    }

    fn has_path(&self, sender: NodeId, recipient: NodeId) -> bool {
        let (sender, recipient) = (&self.nodes[sender], &self.nodes[recipient]);
        let is_separated = match self.conditions.is_partition_one_way {
            true => sender.partition_side < recipient.partition_side,
            false => sender.partition_side != recipient.partition_side,
        };
        recipient.process.is_some()
            && !(is_separated && self.get_now_us() < self.conditions.partition_until_us)
    }

    fn can_connect(&self, node: NodeId, peer: NodeId) -> bool {
        self.has_path(node, peer) && self.has_path(peer, node)
    }

    /// Each peer exchanges frames with one of two twins, or with both.
    fn is_paired(&self, node: NodeId, peer: NodeId) -> bool {
        self.nodes[node].twin_index.is_none_or(|twin_index| {
            let pairing = self.adversary.twin_pairing.rotate_right(peer as u32 * 5) % 3;
            pairing == twin_index || pairing == 2
        })
    }

    fn get_region_delay_us(&self, node: NodeId, peer: NodeId) -> u64 {
        self.nodes[node].region.get_delay_us(self.nodes[peer].region)
    }

    /// `input` arrives at `node` after everything that `peer` sent before.
    fn deliver_in_order(&mut self, node: NodeId, peer: NodeId, input: Input) {
        let (latency_us, now_us) = (self.scenario.latency_us, self.get_now_us());
        let Condition { severity, until_us } = self.conditions.matcher_latency_us;
        let is_slow = now_us < until_us
            && [node, peer].iter().all(|it| self.nodes[*it].role == Role::Matcher);
        let delay_us = self.random.draw_integer(latency_us / 2..latency_us)
            + self.get_region_delay_us(node, peer)
            + if is_slow { severity } else { 0 }
            + self.conditions.delay_us.draw_value(now_us, &mut self.random);
        let (paused_until_us, interval_us) =
            (self.nodes[node].paused_until_us, self.conditions.backlog_interval_us);
        let is_backlog =
            interval_us > 0 && now_us < paused_until_us && self.nodes[peer].role == Role::Validator;
        let link = self.get_link(node, peer);
        if is_backlog {
            link.last_arrival_us = link.last_arrival_us.max(paused_until_us) + interval_us;
        }
        link.last_arrival_us = link.last_arrival_us.max(now_us + delay_us);
        let arrival_us = link.last_arrival_us;
        self.schedule_process_event(node, arrival_us, ProcessEvent::Input(input.into()));
    }

    fn set_link_state(&mut self, node: NodeId, peer: NodeId, is_connected: bool) {
        self.get_link(node, peer).is_open = is_connected;
        if !is_connected {
            self.drop_queued_frames(|connection| *connection == (node, peer));
        }
        let input = Input::LinkChanged { peer: self.nodes[peer].key, is_connected, source: None };
        self.deliver_in_order(node, peer, input);
    }

    /// Returns whether the link is open afterwards.
    fn dial_peer(&mut self, node: NodeId, peer: NodeId) -> bool {
        let (link, now_us) = (*self.get_link(node, peer), self.get_now_us());
        if link.is_open || !link.has_address {
            return link.is_open;
        }
        let is_connected = self.can_connect(node, peer);
        if is_connected {
            let open_at_us = now_us + DIAL_DELAY_COUNT * self.get_region_delay_us(node, peer);
            for (local, remote) in [(node, peer), (peer, node)] {
                let link = self.get_link(local, remote);
                link.last_arrival_us = link.last_arrival_us.max(open_at_us);
                self.set_link_state(local, remote, true);
            }
        } else if now_us >= link.next_failure_report_us {
            self.get_link(node, peer).next_failure_report_us = now_us + REDIAL_INTERVAL_US;
            self.set_link_state(node, peer, false);
        }
        is_connected
    }

    pub(super) fn add_peer(&mut self, node: NodeId, key: &NodeKey, is_persistent: bool) {
        for peer in self.list_key_holders(key) {
            let link = self.get_link(node, peer);
            (link.has_address, link.is_persistent) = (true, is_persistent);
            if is_persistent {
                self.dial_peer(node, peer);
            }
        }
    }

    /// Returns whether `frame` reaches `recipient`. If that takes a retransmission, the link stalls until then.
    fn retransmit_frame(&mut self, sender: NodeId, recipient: NodeId, frame: &[u8]) -> bool {
        let has_path = self.has_path(sender, recipient);
        let Some(loss_ppm) = self.conditions.packet_loss_ppm else { return has_path };
        let (now_us, delay_us) = (self.get_now_us(), self.get_region_delay_us(sender, recipient));
        let is_batch = matches!(decode_value(frame), Ok(PeerMessage::ReceiptBatch(_)));
        let frame_loss_ppm = loss_ppm * if is_batch { PACKETS_PER_BATCH } else { 1 };
        let blocked_until_us = match has_path {
            false => self.conditions.partition_until_us,
            true if delay_us > 0 && self.random.draw_integer(0..1_000_000) < frame_loss_ppm => {
                now_us + 1
            }
            true => return true,
        };
        let (mut sent_at_us, mut timeout_us) = (now_us, 2 * delay_us + MIN_RETRANSMISSION_US);
        while sent_at_us < blocked_until_us {
            (sent_at_us, timeout_us) = (sent_at_us + timeout_us, 2 * timeout_us);
        }
        let arrives =
            sent_at_us < now_us + SILENCE_TIMEOUT_US && self.nodes[recipient].process.is_some();
        let link = self.get_link(recipient, sender);
        if arrives && link.last_arrival_us < blocked_until_us + delay_us {
            link.last_arrival_us = sent_at_us + delay_us;
        }
        arrives
    }

    pub fn transmit_frame(&mut self, sender: NodeId, recipient_key: &NodeKey, frame: &Bytes) {
        for recipient in self.list_key_holders(recipient_key) {
            if self.dial_peer(sender, recipient) {
                self.forward_frame(None, (sender, recipient), frame);
            }
        }
    }

    /// `frame` has passed the sender's bandwidth limits.
    pub(super) fn propagate_frame(&mut self, sender: NodeId, recipient: NodeId, frame: &Bytes) {
        let now_us = self.get_now_us();
        if !self.retransmit_frame(sender, recipient, frame)
            || !self.is_paired(sender, recipient)
            || !self.is_paired(recipient, sender)
        {
            return;
        }
        let sender_key = self.nodes[sender].key;
        if let Some(delay_us) = self.nodes[recipient].chunk_delay_us
            && let Some(frame) = keep_first_chunk(frame)
        {
            let input = Input::FrameReceived { sender: sender_key, frame };
            let event = ProcessEvent::Input(input.into());
            self.schedule_process_event(recipient, now_us + delay_us, event);
            return;
        }
        let input = Input::FrameReceived { sender: sender_key, frame: frame.clone() };
        if self.conditions.loss_percent.draw_bool(now_us, &mut self.random) {
            self.coverage.record_path("network.frame_lost");
        } else if self.conditions.reordering_percent.draw_bool(now_us, &mut self.random) {
            self.coverage.record_path("network.frame_reordered");
            let arrival_us = now_us
                + self.get_region_delay_us(sender, recipient)
                + self.random.draw_duration(0..400);
            self.schedule_process_event(recipient, arrival_us, ProcessEvent::Input(input.into()));
        } else {
            let dequeued_at_us = self.nodes[recipient].downlink.enqueue_frame(now_us, frame);
            let link = self.get_link(recipient, sender);
            let dequeued_at_us = link.queue.enqueue_frame(dequeued_at_us, frame);
            link.last_arrival_us = link.last_arrival_us.max(dequeued_at_us);
            self.deliver_in_order(recipient, sender, input);
        }
    }

    pub fn refresh_links(&mut self, node: NodeId) {
        for peer in 0..self.nodes.len() {
            for (local, remote) in [(node, peer), (peer, node)] {
                let link = self.nodes[local].links.get(remote).copied().unwrap_or_default();
                if link.is_open && !self.can_connect(local, remote) {
                    self.set_link_state(local, remote, false);
                } else if link.is_persistent {
                    self.dial_peer(local, remote);
                }
            }
        }
    }

    /// After a power loss, the peers notice only later.
    pub(super) fn drop_links(&mut self, node: NodeId, is_power_loss: bool) {
        self.nodes[node].links.clear();
        self.drop_queued_frames(|(sender, recipient)| [*sender, *recipient].contains(&node));
        let delay_us = if is_power_loss { self.random.draw_duration(300..3_000) } else { 0 };
        self.events.schedule_after(delay_us, Event::RefreshLinks(Some(node)));
    }
}
