//! Decides each node's host, ports and data directory, and writes its keys and configuration.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{self, Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, ensure};
use bexley_node::{
    ChainSettings, GatewaySettings, NodeConfig, NodeRole, PeerEndpoint, keys::KeyDirectory,
};
use bexley_types::{ChainId, Epoch, Member, Tier};
use rayon::prelude::*;

use super::{
    InitOptions, NodeEntry,
    capacity::{
        BlockIntervals, Machine, NodeCounts, RECEIPT_BATCHES_PER_BLOCK, apply_block_interval,
    },
    hosts::{Host, HostAllocator, is_local_host, read_hosts},
    initial_data::INITIAL_DATA_DIRECTORY,
    manifest::{GENESIS_FILE, GENESIS_SNAPSHOT_FILE, METRICS_TOKEN_FILE, get_node_directory},
    ports::{PORTS_PER_NODE, reserve_ports},
};
use crate::operator::{NodeKeys, get_tier};

/// A restart replays up to this many checkpoint intervals.
const MAX_SNAPSHOT_STRIDE: u64 = 4;
const MIN_NODES_PER_SNAPSHOT_PHASE: u64 = 2;

pub struct NodeLayout {
    name: String,
    role: NodeRole,
    /// Whether the genesis header lists the node.
    is_member: bool,
    is_archive: bool,
    host: Host,
    is_local: bool,
    first_port: u16,
    gateway: Option<GatewaySettings>,
    /// The parent of a data directory that is outside the cluster's directory.
    data_root: Option<PathBuf>,
    /// `snapshot_stride` and `snapshot_phase`, for each chain that does not keep the defaults.
    snapshot_schedules: BTreeMap<Tier, (u64, u64)>,
}

pub fn plan_nodes(options: &InitOptions) -> Result<Vec<NodeLayout>> {
    let hosts = options.hosts.as_deref().map_or(Ok(vec![Host::for_loopback()]), read_hosts)?;
    let is_local: BTreeMap<_, _> =
        hosts.par_iter().map(|host| (host.name.clone(), is_local_host(&host.name))).collect();
    let archive_root = options.archive_directory.as_deref().map(path::absolute).transpose()?;
    let base_port = select_base_port(options)?;
    let mut allocator = HostAllocator::new(hosts);
    let mut nodes = Vec::new();
    let matcher_count = options.matchers + options.standby_matchers;
    for (role, prefix, node_count, archive_count) in [
        (NodeRole::Matcher, "matcher", matcher_count, options.archive_matchers),
        (
            NodeRole::Validator,
            "validator",
            options.validators + options.standby_validators,
            options.archive_validators,
        ),
        (NodeRole::Gateway, "gateway", options.gateways, 0),
    ] {
        for index in 0..node_count {
            // Standby `k` replaces validator `k`, as an archive too.
            let standby_index =
                index.checked_sub(options.validators).filter(|_| role == NodeRole::Validator);
            let is_archive = standby_index.unwrap_or(index) < archive_count;
            let name = format!("{prefix}-{index}");
            let host = (allocator.allocate_host(role, is_archive))
                .with_context(|| format!("cannot assign a host to {name}"))?;
            let slot_index = nodes.len() + if role == NodeRole::Gateway { index } else { 0 };
            let first_port = base_port + (slot_index * PORTS_PER_NODE) as u16;
            let gateway = (role == NodeRole::Gateway).then(|| GatewaySettings {
                demo_key_file: options.demo_key_file.clone(),
                ..GatewaySettings::new((host.get_listen_address(), first_port + 3).into())
            });
            nodes.push(NodeLayout {
                name,
                role,
                is_member: role == NodeRole::Validator && standby_index.is_none()
                    || role == NodeRole::Matcher && index < options.matchers,
                is_archive,
                is_local: is_local[&host.name],
                first_port,
                gateway,
                data_root: archive_root
                    .clone()
                    .filter(|_| is_archive)
                    .or(host.data_directory.clone()),
                host,
                snapshot_schedules: BTreeMap::new(),
            });
        }
    }
    stagger_snapshots(&mut nodes, options.accounts);
    Ok(nodes)
}

/// Divides the checkpoints among the nodes of each disk that cannot take all their snapshots.
///
/// A gateway stores every checkpoint, because it serves balance proofs without failover. So does an
/// archive of the order log, which may be the only source of its snapshot after a forced closure.
fn stagger_snapshots(nodes: &mut [NodeLayout], account_count: u32) {
    let mut nodes_by_disk = BTreeMap::<_, Vec<_>>::new();
    for node in nodes.iter_mut().filter(|node| node.role != NodeRole::Gateway) {
        let disk = (node.host.name.clone(), node.data_root.clone());
        nodes_by_disk.entry(disk).or_default().push(node);
    }
    for mut nodes in nodes_by_disk.into_values() {
        let counts = NodeCounts::count_roles(nodes.iter().map(|node| node.role));
        if !counts.needs_staggered_snapshots(account_count) {
            continue;
        }
        for (role, tier) in [
            (NodeRole::Validator, Tier::Settlement),
            (NodeRole::Matcher, Tier::Settlement),
            (NodeRole::Matcher, Tier::OrderLog),
        ] {
            let group: Vec<_> = (nodes.iter_mut())
                .filter(|node| node.role == role && !(node.is_archive && tier == Tier::OrderLog))
                .collect();
            let stride =
                (group.len() as u64 / MIN_NODES_PER_SNAPSHOT_PHASE).clamp(1, MAX_SNAPSHOT_STRIDE);
            for (node, phase) in group.into_iter().zip((0..stride).cycle()) {
                node.snapshot_schedules.insert(tier, (stride, phase));
            }
        }
    }
}

fn select_base_port(options: &InitOptions) -> Result<u16> {
    let (node_count, slot_count) = (options.get_node_count(), options.count_port_slots());
    let Some(base_port) = options.base_port else {
        return Ok(reserve_ports(slot_count)?.base_port);
    };
    let last_port = usize::from(base_port) + slot_count * PORTS_PER_NODE - 1;
    ensure!(
        last_port <= usize::from(u16::MAX),
        "{node_count} nodes need ports {base_port} to {last_port}; lower --base-port"
    );
    Ok(base_port)
}

/// Checks the nodes that run on this machine. `cluster start` checks each other host.
pub fn check_capacity(nodes: &[NodeLayout], options: &InitOptions) -> Result<()> {
    let local_nodes = || nodes.iter().filter(|node| node.is_local);
    NodeCounts::count_roles(local_nodes().map(|node| node.role)).check_machine(
        Machine::detect(),
        options.accounts,
        nodes.len(),
    )?;
    let directory = path::absolute(&options.directory)?;
    let mut roles_by_root = BTreeMap::from([(&directory, Vec::new())]);
    for node in local_nodes() {
        let root = node.data_root.as_ref().unwrap_or(&directory);
        roles_by_root.entry(root).or_default().push(node.role);
    }
    (roles_by_root.into_iter()).try_for_each(|(root, roles)| {
        NodeCounts::count_roles(roles).check_disk(root, options.accounts)
    })
}

/// The most loaded machine sets the intervals. A remote host without `cores=` is assumed to keep up.
pub fn select_block_intervals(nodes: &[NodeLayout], options: &InitOptions) -> BlockIntervals {
    let local_core_count = thread::available_parallelism().ok();
    let mut roles_by_machine = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        let machine = match node.host.core_count {
            None if node.is_local => ("", local_core_count),
            core_count => (node.host.name.as_str(), core_count),
        };
        roles_by_machine.entry(machine).or_default().push(node.role);
    }
    let intervals = (roles_by_machine.into_iter())
        .filter_map(|((_, core_count), roles)| {
            Some(NodeCounts::count_roles(roles).compute_block_intervals(core_count?.get()))
        })
        .fold(BlockIntervals::default(), BlockIntervals::select_slower);
    let settlement_us = options.settlement_interval_ms.map(|ms| ms * 1_000);
    BlockIntervals {
        settlement_us: settlement_us.unwrap_or(intervals.settlement_us),
        order_log_us: options.order_log_interval_ms.map_or(intervals.order_log_us, |ms| ms * 1_000),
        receipt_batch_us: settlement_us
            .map_or(intervals.receipt_batch_us, |us| us / RECEIPT_BATCHES_PER_BLOCK),
    }
}

/// The settings that all nodes share.
pub struct SharedSettings {
    /// Separates clusters under one external data directory.
    chain_name: String,
    settlement: ChainSettings,
    order_log: ChainSettings,
}

impl SharedSettings {
    pub fn new(chain_name: &str, nodes: &[NodeEntry], intervals: BlockIntervals) -> Self {
        let create_settings = |mut settings: ChainSettings, role, interval_us| {
            apply_block_interval(&mut settings, interval_us);
            settings.archives = (nodes.iter().filter(|node| node.role == role && node.is_archive))
                .map(|node| PeerEndpoint {
                    node_key: node.node_key,
                    address: node.peer_address.clone(),
                })
                .collect();
            settings.required_archive_count =
                settings.required_archive_count.min(settings.archives.len());
            settings
        };
        Self {
            chain_name: chain_name.into(),
            settlement: create_settings(
                ChainSettings::for_settlement(),
                NodeRole::Validator,
                intervals.settlement_us,
            ),
            order_log: create_settings(
                ChainSettings::for_order_log(),
                NodeRole::Matcher,
                intervals.order_log_us,
            ),
        }
    }
}

impl NodeLayout {
    /// Returns the node's manifest entry, and its record in the genesis header unless it is a
    /// standby or a gateway.
    pub fn create_keys(
        &self,
        options: &InitOptions,
        registration_id: &ChainId,
    ) -> Result<(NodeEntry, Option<Member>)> {
        let directory = get_node_directory(&options.directory, &self.name);
        // A directory for other hosts may be copied again, which must not replace a live vote log.
        let is_moved = self.data_root.is_some() || options.hosts.is_some();
        let keys = NodeKeys {
            key_directory: KeyDirectory::new(directory.join("keys")),
            data_directory: directory.join(if is_moved { INITIAL_DATA_DIRECTORY } else { "data" }),
        };
        let entry = NodeEntry {
            name: self.name.clone(),
            role: self.role,
            host: self.host.name.clone(),
            region: self.host.region.clone(),
            node_key: keys.ensure_node_key()?,
            peer_address: self.host.format_address(self.first_port),
            client_address: self.host.format_address(self.first_port + 1),
            announced_address: None,
            metrics_address: self.host.format_address(self.first_port + 2),
            is_archive: self.is_archive,
            url: (self.gateway.as_ref()).map(|settings| {
                format!("http://{}", self.host.format_address(settings.http_address.port()))
            }),
        };
        let can_rotate = self.role == NodeRole::Matcher
            || (self.role == NodeRole::Validator && options.standby_validators > 0);
        if can_rotate {
            let epoch_count =
                options.prepared_epochs.unwrap_or(if options.hosts.is_some() { 8 } else { 0 });
            (1..=epoch_count)
                .try_for_each(|epoch| keys.ensure_epoch_key(Epoch(epoch)).map(drop))?;
        }
        if self.role == NodeRole::Validator {
            keys.ensure_epoch_key(Epoch(0))?;
        }
        let create_member = || {
            let addresses = (entry.peer_address.clone(), entry.client_address.clone());
            keys.create_member(registration_id, get_tier(self.role), Epoch(0), addresses)
        };
        let member = self.is_member.then(create_member).transpose()?;
        Ok((entry, member))
    }

    pub fn create_config(&self, shared: &SharedSettings) -> NodeConfig {
        let listen_address = self.host.get_listen_address();
        let get_address = |offset| SocketAddr::new(listen_address, self.first_port + offset);
        let mut config = NodeConfig::new(&self.name, self.role, get_address(0), get_address(1));
        config.metrics_address = Some(get_address(2));
        config.metrics_token_file = Some(Path::new("../..").join(METRICS_TOKEN_FILE));
        config.genesis_file = Path::new("../..").join(GENESIS_FILE);
        config.genesis_snapshot_file = Path::new("../..").join(GENESIS_SNAPSHOT_FILE);
        if let Some(root) = &self.data_root {
            config.data_directory = root.join(&shared.chain_name).join(&self.name);
        }
        config.gateway = self.gateway.clone();
        config.settlement = shared.settlement.clone();
        config.order_log = shared.order_log.clone();
        config.settlement.is_archive = self.is_archive && self.role == NodeRole::Validator;
        config.order_log.is_archive = self.is_archive && self.role == NodeRole::Matcher;
        for (tier, &schedule) in &self.snapshot_schedules {
            let settings = match tier {
                Tier::Settlement => &mut config.settlement,
                Tier::OrderLog => &mut config.order_log,
            };
            (settings.snapshot_stride, settings.snapshot_phase) = schedule;
        }
        config.clock_tolerance_us =
            config.clock_tolerance_us.max(2 * config.settlement.min_view_timeout_us);
        config
    }
}
