//! The node's TOML file. No setting affects safety, and an unknown key is an error.

mod chain;
mod public_access;
mod render;

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    num::{NonZeroU16, NonZeroU32, NonZeroU64},
    path::{Path, PathBuf},
};

use bexley_history::HistorySettings;
use bexley_replica::{OwnAddress, ReplicaConfig, Role};
use bexley_types::{Epoch, MAX_ADDRESS_BYTES};
pub use chain::{ChainSettings, PeerEndpoint};
pub use public_access::{AddressRange, AllowedOrigin};
use serde::{Deserialize, Serialize};

use crate::NodeError;

const CONFIG_VERSION: u16 = 1;

/// `docs/configuration.md` describes each field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    #[serde(default = "get_default_version")]
    pub version: u16,
    pub name: String,
    pub role: NodeRole,
    pub genesis_file: PathBuf,
    pub genesis_snapshot_file: PathBuf,
    pub key_directory: PathBuf,
    pub data_directory: PathBuf,
    pub peer_listen_address: SocketAddr,
    pub client_listen_address: SocketAddr,
    pub public_peer_address: Option<String>,
    pub public_client_address: Option<String>,
    pub metrics_address: Option<SocketAddr>,
    pub metrics_token_file: Option<PathBuf>,
    #[serde(default = "get_default_clock_tolerance_us")]
    pub clock_tolerance_us: u64,
    /// Omitted by default, because release 0.4.0 refuses the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ignored_slow_matcher_count: Option<usize>,
    #[serde(default)]
    pub followers: Vec<PeerEndpoint>,
    #[serde(default)]
    pub log: LogSettings,
    #[serde(default = "ChainSettings::for_settlement")]
    #[serde(deserialize_with = "ChainSettings::deserialize_settlement")]
    pub settlement: ChainSettings,
    #[serde(default = "ChainSettings::for_order_log")]
    #[serde(deserialize_with = "ChainSettings::deserialize_order_log")]
    pub order_log: ChainSettings,
    #[serde(default)]
    pub limits: LimitSettings,
    #[serde(default, skip_serializing_if = "HistorySettings::is_default")]
    pub history: HistorySettings,
    /// Present exactly if `role` is `Gateway`.
    pub gateway: Option<GatewaySettings>,
    /// An argument of one start, so the file cannot hold it.
    #[serde(skip)]
    pub restart_survivor_count: Option<usize>,
    /// The validator epoch to which `restart_survivor_count` applies.
    #[serde(skip)]
    pub restart_epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Validator,
    Matcher,
    /// A follower of both chains that publishes book events.
    Gateway,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    pub format: LogFormat,
    pub level: LogLevel,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
    Trace,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitSettings {
    pub max_client_connections: usize,
    pub max_client_connections_per_address: usize,
    pub max_pending_queries: usize,
    pub max_pending_queries_per_connection: usize,
    pub max_subscriptions: usize,
    pub max_subscriptions_per_connection: usize,
    pub min_available_disk_bytes: u64,
    /// 0 selects a count from the role and the core count.
    pub client_thread_count: usize,
    /// 0 selects the core count, up to 6.
    pub signature_thread_count: usize,
}

impl Default for LimitSettings {
    fn default() -> Self {
        Self {
            max_client_connections: 100_000,
            // Lets one machine open a benchmark's 10,000 connections to one node.
            max_client_connections_per_address: 12_000,
            // About one second of peak load.
            max_pending_queries: 65_536,
            max_pending_queries_per_connection: 16_384,
            max_subscriptions: 250_000,
            max_subscriptions_per_connection: 1_024,
            min_available_disk_bytes: 1 << 30,
            client_thread_count: 0,
            signature_thread_count: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewaySettings {
    pub http_address: SocketAddr,
    #[serde(default = "get_default_max_weight_per_second")]
    pub max_weight_per_second: NonZeroU32,
    #[serde(default = "get_default_max_connections")]
    pub max_http_connections: u32,
    #[serde(default = "get_default_max_connections")]
    pub max_websocket_connections: u32,
    #[serde(default = "get_default_max_connections_per_address")]
    pub max_connections_per_address: u32,
    /// Their reads have no rate limit, and their connections no limit on topics.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relay_addresses: Vec<IpAddr>,
    /// Limits count their requests for the client in `X-Forwarded-For`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trusted_proxies: Vec<AddressRange>,
    /// The origins whose pages may call the REST API.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allowed_origins: Vec<AllowedOrigin>,
    /// 0 retains every fill.
    #[serde(default)]
    pub fill_retention_hours: u32,
    #[serde(default = "get_default_max_order_history_bytes")]
    pub max_order_history_bytes: NonZeroU64,
    /// A secret key that the gateway publishes to every visitor.
    pub demo_key_file: Option<PathBuf>,
}

impl GatewaySettings {
    pub fn new(http_address: SocketAddr) -> Self {
        Self {
            http_address,
            max_weight_per_second: get_default_max_weight_per_second(),
            max_http_connections: get_default_max_connections(),
            max_websocket_connections: get_default_max_connections(),
            max_connections_per_address: get_default_max_connections_per_address(),
            relay_addresses: Vec::new(),
            trusted_proxies: Vec::new(),
            allowed_origins: Vec::new(),
            fill_retention_hours: 0,
            max_order_history_bytes: get_default_max_order_history_bytes(),
            demo_key_file: None,
        }
    }
}

fn get_default_max_order_history_bytes() -> NonZeroU64 {
    const { NonZeroU64::new(16 << 30).unwrap() }
}

fn get_default_max_weight_per_second() -> NonZeroU32 {
    const { NonZeroU32::new(2_000).unwrap() }
}

/// A file without a `version` has the first one.
fn get_default_version() -> u16 {
    1
}

fn get_default_max_connections() -> u32 {
    20_000
}

fn get_default_max_connections_per_address() -> u32 {
    12_000
}

fn get_default_clock_tolerance_us() -> u64 {
    ReplicaConfig::new(Role::Validator).clock_tolerance_us
}

impl NodeConfig {
    /// Returns the defaults, with every path inside the file's own directory.
    pub fn new(
        name: impl Into<String>,
        role: NodeRole,
        peer_listen_address: SocketAddr,
        client_listen_address: SocketAddr,
    ) -> Self {
        Self {
            version: CONFIG_VERSION,
            name: name.into(),
            role,
            genesis_file: "genesis.json".into(),
            genesis_snapshot_file: "genesis.snapshot".into(),
            key_directory: "keys".into(),
            data_directory: "data".into(),
            peer_listen_address,
            client_listen_address,
            public_peer_address: None,
            public_client_address: None,
            metrics_address: None,
            metrics_token_file: None,
            clock_tolerance_us: get_default_clock_tolerance_us(),
            ignored_slow_matcher_count: None,
            followers: Vec::new(),
            log: LogSettings::default(),
            settlement: ChainSettings::for_settlement(),
            order_log: ChainSettings::for_order_log(),
            limits: LimitSettings::default(),
            history: HistorySettings::default(),
            gateway: None,
            restart_survivor_count: None,
            restart_epoch: Epoch(0),
        }
    }

    /// Reads and validates `path`, and resolves relative paths against its directory.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, NodeError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path).map_err(NodeError::for_file("read", path))?;
        let mut config: Self =
            toml::from_str(&text).map_err(|error| NodeError::for_content(path, error))?;
        config.validate()?;
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    /// Prefixes each relative path with `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        self.history.resolve_paths(base_directory);
        let demo_key_file = self.gateway.as_mut().and_then(|table| table.demo_key_file.as_mut());
        let paths = [
            &mut self.genesis_file,
            &mut self.genesis_snapshot_file,
            &mut self.key_directory,
            &mut self.data_directory,
        ];
        for path in paths.into_iter().chain(demo_key_file).chain(&mut self.metrics_token_file) {
            *path = base_directory.join(&*path);
        }
    }

    pub fn validate(&self) -> Result<(), NodeError> {
        self.check_fields().map_err(|reason| NodeError::InvalidConfig { reason })
    }

    fn check_fields(&self) -> Result<(), String> {
        if self.version != CONFIG_VERSION {
            return Err(format!(
                "version is {}, but this build reads {CONFIG_VERSION}",
                self.version
            ));
        }
        if let (Some(address), None) = (self.metrics_address, &self.metrics_token_file)
            && !address.ip().is_loopback()
        {
            return Err(format!(
                "metrics_address {address} is not loopback, so it requires metrics_token_file; \
                 create one with `bexley key create`"
            ));
        }
        if self.gateway.is_some() != (self.role == NodeRole::Gateway) {
            return Err("role = \"gateway\" and the [gateway] table require each other".into());
        }
        check_public_address("public_peer_address", self.public_peer_address.as_deref())?;
        check_public_address("public_client_address", self.public_client_address.as_deref())?;
        self.settlement.check_fields("settlement")?;
        self.order_log.check_fields("order_log")?;
        self.history.check_fields()?;
        let limits = &self.limits;
        check_positive(&[
            ("clock_tolerance_us", self.clock_tolerance_us),
            ("limits.max_client_connections", limits.max_client_connections as u64),
            (
                "limits.max_client_connections_per_address",
                limits.max_client_connections_per_address as u64,
            ),
            ("limits.max_pending_queries", limits.max_pending_queries as u64),
            (
                "limits.max_pending_queries_per_connection",
                limits.max_pending_queries_per_connection as u64,
            ),
        ])
    }

    pub(crate) fn count_client_threads(&self) -> usize {
        match self.limits.client_thread_count {
            0 if self.role == NodeRole::Validator => 1,
            0 => (count_cores() / 2).clamp(1, 3),
            thread_count => thread_count,
        }
    }

    pub(crate) fn count_signature_threads(&self) -> usize {
        match self.limits.signature_thread_count {
            0 => count_cores().min(6),
            thread_count => thread_count,
        }
    }

    pub fn to_replica_config(&self) -> ReplicaConfig {
        let role = if self.role == NodeRole::Validator { Role::Validator } else { Role::Matcher };
        let mut config = ReplicaConfig::new(role);
        self.settlement.apply_to(&mut config.settlement);
        self.order_log.apply_to(&mut config.order_log);
        config.settlement.restart_survivor_count = self.restart_survivor_count;
        config.settlement.restart_epoch = self.restart_epoch;
        config.followers = self.followers.iter().map(Into::into).collect();
        let ports = [
            (&self.public_peer_address, self.peer_listen_address),
            (&self.public_client_address, self.client_listen_address),
        ];
        config.own_addresses = Some(ports.map(|(public, socket)| {
            public.clone().map_or(OwnAddress::Listening(socket), OwnAddress::Public)
        }));
        config.clock_tolerance_us = self.clock_tolerance_us;
        config.ignored_slow_matcher_count = self.ignored_slow_matcher_count.unwrap_or_default();
        config.publishes_book_events = self.role == NodeRole::Gateway;
        config
    }
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn check_public_address(name: &str, address: Option<&str>) -> Result<(), String> {
    let Some(address) = address else { return Ok(()) };
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    let is_wildcard = address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified());
    let is_valid = address.len() <= MAX_ADDRESS_BYTES
        && !(host.is_empty()
            || host.contains(|it: char| it == '/' || it.is_whitespace() || it.is_control())
            || is_wildcard)
        && port.parse::<NonZeroU16>().is_ok();
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "{name} is {address:?}, but must be the host:port that others dial, in at most \
             {MAX_ADDRESS_BYTES} bytes"
        )
    })
}

fn check_positive(fields: &[(&str, u64)]) -> Result<(), String> {
    match fields.iter().find(|(_, value)| *value == 0) {
        Some((name, _)) => Err(format!("{name} is 0, but must be positive")),
        None => Ok(()),
    }
}
