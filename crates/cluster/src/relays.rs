//! A generated cluster's relays. They have no key and no data, so they are not nodes.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bexley_gateway::relay::{Relay, RelaySettings};
use bexley_node::{LogSettings, NodeRole, init_logging};
use bexley_terminal::output::Output;
use clap::Args;
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, Launcher, NodeEntry, NodeProcess, NodeState, node::exit_on_stdin_close,
    ports::PORTS_PER_NODE, read_log_tail, status::query_gateway_ready,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct RelayCommand {
    #[command(flatten)]
    settings: RelaySettings,
    /// Exit at the end of standard input, so that the relay cannot outlive its parent
    #[arg(long)]
    exit_on_stdin_close: bool,
}

impl RelayCommand {
    /// It returns only with an error. A relay stores nothing, so any signal may end it.
    pub fn run_command(self, output: Output) -> Result<()> {
        if self.exit_on_stdin_close {
            exit_on_stdin_close();
        }
        let _log_guard = init_logging(&LogSettings::default());
        let relay = Relay::start(&self.settings)?;
        let url = format!("http://{}", relay.get_address());
        output.print_result(&serde_json::json!({ "url": url }), format!("Listening on {url}"))?;
        loop {
            std::thread::park();
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayEntry {
    pub name: String,
    /// That of the gateway that it prefers.
    pub host: String,
    pub url: String,
    pub listen_address: SocketAddr,
    /// In the order of failover.
    pub gateway_urls: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RelayReport {
    pub name: String,
    pub host: String,
    /// `None` unless `cluster start` started the process on this machine.
    pub pid: Option<u32>,
    /// `syncing` while it lacks a gateway.
    pub state: NodeState,
    pub url: String,
}

/// The relays are spread over the gateways' hosts, and their ports follow the last gateway's.
pub fn plan_relays(nodes: &[NodeEntry], relay_count: usize) -> Result<Vec<RelayEntry>> {
    let gateways = Vec::from_iter(nodes.iter().filter(|node| node.role == NodeRole::Gateway));
    let urls = Vec::from_iter(gateways.iter().filter_map(|node| node.url.clone()));
    let split_url = |url: &str| {
        let (prefix, port) = url.rsplit_once(':')?;
        Some((prefix.to_owned(), port.parse::<u16>().ok()?))
    };
    let create_entry = |index: usize| {
        let (_, last_port) = split_url(urls.last()?)?;
        let (port, first_index) =
            (last_port + ((index + 1) * PORTS_PER_NODE) as u16, index % urls.len());
        let host = gateways[first_index].host.clone();
        Some(RelayEntry {
            name: format!("relay-{index}"),
            url: format!("{}:{port}", split_url(&urls[first_index])?.0),
            listen_address: (crate::hosts::get_listen_address(&host), port).into(),
            gateway_urls: [&urls[first_index..], &urls[..first_index]].concat(),
            host,
        })
    };
    (0..relay_count).map(create_entry).collect::<Option<_>>().context("--relays needs a gateway")
}

/// Returns the addresses from which `relays` can reach a gateway.
pub fn list_relay_addresses(relays: &[RelayEntry]) -> Result<Vec<IpAddr>> {
    let mut addresses = Vec::new();
    for RelayEntry { host, .. } in relays {
        let resolved = (host.as_str(), 0).to_socket_addrs();
        addresses
            .extend(resolved.with_context(|| format!("cannot resolve {host}"))?.map(|it| it.ip()));
        addresses.extend([IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()]);
    }
    addresses.sort_unstable();
    addresses.dedup();
    Ok(addresses)
}

impl RelayEntry {
    pub fn find_process(&self, cluster: &Cluster) -> Option<NodeProcess> {
        NodeProcess::find(&cluster.get_relay_directory(self))
    }

    /// Returns whether it was not running, once it answers.
    pub fn start_process(
        &self,
        cluster: &Cluster,
        launcher: &Launcher,
        deadline: Instant,
    ) -> Result<bool> {
        let (directory, name) = (cluster.get_relay_directory(self), &self.name);
        fs::create_dir_all(&directory)?;
        // Keeps two commands from starting it twice.
        let lock = fs::File::open(&directory)?;
        lock.lock().with_context(|| format!("cannot lock {}", directory.display()))?;
        if self.find_process(cluster).is_some() {
            return Ok(false);
        }
        let relay_count = cluster.manifest.relays.iter().filter(|it| it.host == self.host).count();
        let thread_count = (std::thread::available_parallelism()?.get() / 2).div_ceil(relay_count);
        let arguments = [
            "relay".into(),
            format!("--gateway={}", self.gateway_urls.join(",")).into(),
            format!("--listen={}", self.listen_address).into(),
            format!("--threads={}", thread_count.max(1)).into(),
        ];
        let process = launcher.spawn_process(&directory, &arguments, false)?;
        while query_gateway_ready(&self.url).is_err() {
            ensure!(!process.has_exited(), "{name} exited:\n{}", read_log_tail(&directory));
            ensure!(Instant::now() < deadline, "{name} does not answer at {}", self.url);
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(true)
    }

    pub fn create_report(&self, cluster: &Cluster) -> RelayReport {
        let pid = self.find_process(cluster).map(|process| process.get_pid());
        let state = match (query_gateway_ready(&self.url), pid) {
            (Ok(true), _) => NodeState::Running,
            (Err(_), None) => NodeState::Down,
            _ => NodeState::Syncing,
        };
        RelayReport {
            name: self.name.clone(),
            host: self.host.clone(),
            pid,
            state,
            url: self.url.clone(),
        }
    }
}
