//! Finds free TCP ports for a cluster on this machine.
//!
//! Ports are handed out in blocks. A process reserves a block by binding its first port for UDP,
//! which no node uses, so the kernel arbitrates and releases the block when the process ends.

use std::{
    hash::{BuildHasher, RandomState},
    net::{Ipv4Addr, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};

/// A node listens for peers, clients and metrics.
pub const PORTS_PER_NODE: usize = 3;
/// Below every common ephemeral range, so that no outgoing connection takes a node's port.
const CANDIDATE_PORTS: Range<usize> = 4_096..16_384;
/// Small clusters stay below this port while they can, so that 1,000 nodes still find a range.
const SMALL_CLUSTER_END_PORT: usize = 10_240;
const MAX_SMALL_CLUSTER_PORT_COUNT: usize = 512;
const BLOCK_PORT_COUNT: usize = 64;

/// No other reservation overlaps this one until it is dropped.
#[derive(Debug)]
pub struct PortReservation {
    pub base_port: u16,
    _block_locks: Vec<UdpSocket>,
}

/// A small cluster gets a random range, so clusters that are generated one after another and
/// started later rarely overlap. A large one gets the highest free range.
pub fn reserve_ports(node_count: usize) -> Result<PortReservation> {
    let port_count = node_count * PORTS_PER_NODE;
    let mut base_ports: Vec<_> = (CANDIDATE_PORTS.step_by(BLOCK_PORT_COUNT))
        .filter(|base_port| base_port + port_count <= CANDIDATE_PORTS.end)
        .collect();
    let hasher = RandomState::new();
    if port_count <= MAX_SMALL_CLUSTER_PORT_COUNT {
        base_ports.sort_by_key(|port| (*port >= SMALL_CLUSTER_END_PORT, hasher.hash_one(port)));
    } else {
        base_ports.reverse();
    }
    let reserve_at = |base_port| reserve_range(base_port as u16..(base_port + port_count) as u16);
    base_ports.into_iter().find_map(reserve_at).with_context(|| {
        format!(
            "no {port_count} consecutive ports in {CANDIDATE_PORTS:?} are free; set --base-port"
        )
    })
}

fn reserve_range(mut ports: Range<u16>) -> Option<PortReservation> {
    let base_port = ports.start;
    let lock_block = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let _block_locks =
        ports.clone().step_by(BLOCK_PORT_COUNT).map(lock_block).collect::<Option<_>>()?;
    let is_free = ports.all(is_port_free);
    is_free.then_some(PortReservation { base_port, _block_locks })
}

/// Binds without listening: a listener that a concurrently spawned child inherits until its
/// `exec` would block the node that owns the port.
fn is_port_free(port: u16) -> bool {
    let bind_port = || {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::UNSPECIFIED, port).into())
    };
    bind_port().is_ok()
}
