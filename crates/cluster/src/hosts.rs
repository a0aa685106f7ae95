//! The hosts file, and the assignment of nodes to hosts.
//!
//! ```text
//! # NAME [KEY=VALUE ...]
//! node[0-11]    matchers=1
//! node[12-136]  validators=8 cores=2 region=frankfurt
//! archive[0-6]  archive-validators=1 data-directory=/mnt/history
//! ```
//!
//! A count is the most nodes of that kind that each host takes. Nodes go to the hosts in rotation,
//! so a host failure removes as few of a kind as possible.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result, bail, ensure};
use bexley_node::NodeRole;
use bexley_terminal::files::read_text;
use bexley_types::RegionName;

const MAX_RANGE_LENGTH: u32 = 10_000;
const MAX_HOST_NAME_BYTES: usize = 240;
/// The keys of `Host::slot_counts`, in order.
const SLOT_KEYS: [&str; 5] =
    ["matchers", "archive-matchers", "validators", "archive-validators", "gateways"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Host {
    /// A DNS name or an IP address that every node and client can reach.
    pub name: String,
    /// The parent of this host's data directories.
    pub data_directory: Option<PathBuf>,
    pub core_count: Option<NonZeroUsize>,
    pub region: Option<RegionName>,
    /// `None` if the line has no count, so that the host takes the nodes that fit nowhere else.
    slot_counts: Option<[usize; SLOT_KEYS.len()]>,
}

pub fn get_listen_address(host_name: &str) -> IpAddr {
    match host_name.parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => address,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host_name == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

impl Host {
    pub fn for_loopback() -> Self {
        Self { name: Ipv4Addr::LOCALHOST.to_string(), ..Self::default() }
    }

    pub fn format_address(&self, port: u16) -> String {
        let name = &self.name;
        if name.contains(':') { format!("[{name}]:{port}") } else { format!("{name}:{port}") }
    }

    /// A loopback host listens on loopback only. Any other listens on every interface, because
    /// its name may resolve to a translated address.
    pub fn get_listen_address(&self) -> IpAddr {
        get_listen_address(&self.name)
    }

    fn apply_setting(&mut self, key: &str, value: &str) -> Result<()> {
        if let Some(index) = SLOT_KEYS.iter().position(|slot_key| *slot_key == key) {
            self.slot_counts.get_or_insert_default()[index] = parse_count(key, value)?;
        } else if key == "cores" {
            self.core_count = Some(parse_count(key, value)?);
        } else if key == "region" {
            self.region = Some(value.parse()?);
        } else if key == "data-directory" {
            ensure!(value.starts_with('/'), "data-directory {value:?} is not an absolute path");
            self.data_directory = Some(value.into());
        } else {
            bail!(
                "unknown key {key:?}; expected {}, cores, region or data-directory",
                SLOT_KEYS.join(", ")
            );
        }
        Ok(())
    }
}

/// Returns whether `host_name` resolves to an address of this machine.
pub fn is_local_host(host_name: &str) -> bool {
    let mut addresses = (host_name, 0).to_socket_addrs().into_iter().flatten();
    addresses.any(|address| UdpSocket::bind(address).is_ok())
}

pub fn read_hosts(path: &Path) -> Result<Vec<Host>> {
    parse_hosts(&read_text(path)?).with_context(|| format!("{} is malformed", path.display()))
}

pub fn parse_hosts(text: &str) -> Result<Vec<Host>> {
    let (mut hosts, mut names) = (Vec::new(), BTreeSet::new());
    for (index, line) in text.replace("\r\n", "\n").split(['\n', '\r']).enumerate() {
        let line_number = index + 1;
        for host in parse_line(line).with_context(|| format!("line {line_number}"))? {
            let is_new = names.insert(host.name.to_ascii_lowercase());
            ensure!(is_new, "line {line_number}: host {} is listed twice", host.name);
            hosts.push(host);
        }
    }
    ensure!(!hosts.is_empty(), "it lists no host");
    Ok(hosts)
}

fn parse_line(line: &str) -> Result<Vec<Host>> {
    let words = shlex::split(line).context("a quotation mark is not closed")?;
    let Some((pattern, settings)) = words.split_first() else { return Ok(Vec::new()) };
    let (mut template, mut keys) = (Host::default(), BTreeSet::new());
    for setting in settings {
        let (key, value) = (setting.split_once('='))
            .with_context(|| format!("expected KEY=VALUE without spaces, found {setting:?}"))?;
        ensure!(keys.insert(key), "key {key:?} is set twice");
        template.apply_setting(key, value)?;
    }
    let create_host = |name: String| {
        let is_dns_name = (1..=MAX_HOST_NAME_BYTES).contains(&name.len())
            && name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        let is_valid = is_dns_name || name.parse::<IpAddr>().is_ok();
        ensure!(is_valid, "{name:?} is not a host name or an IP address without a port");
        Ok(Host { name, ..template.clone() })
    };
    expand_range(pattern)?.into_iter().map(create_host).collect()
}

/// Expands `node[08-10]` to `node08`, `node09` and `node10`.
fn expand_range(pattern: &str) -> Result<Vec<String>> {
    let Some((prefix, rest)) = pattern.split_once('[') else { return Ok(vec![pattern.into()]) };
    let expand = || {
        let (range, suffix) = rest.split_once(']')?;
        let (first_text, last_text) = range.split_once('-')?;
        let (first, last): (u32, u32) = (first_text.parse().ok()?, last_text.parse().ok()?);
        let width = first_text.len();
        (last.checked_sub(first)? < MAX_RANGE_LENGTH).then(|| {
            (first..=last).map(|index| format!("{prefix}{index:0width$}{suffix}")).collect()
        })
    };
    expand().with_context(|| {
        format!("{pattern:?} is not NAME[FIRST-LAST] with 1 to {MAX_RANGE_LENGTH} hosts")
    })
}

fn parse_count<T: FromStr>(key: &str, value: &str) -> Result<T> {
    value.parse().ok().with_context(|| format!("{key} is {value:?}, which is not a valid count"))
}

/// Hands out the hosts' slots.
pub struct HostAllocator {
    hosts: Vec<Host>,
    /// Where the search continues, for each slot key and then for the hosts without counts.
    next_indexes: [usize; SLOT_KEYS.len() + 1],
}

impl HostAllocator {
    pub fn new(hosts: Vec<Host>) -> Self {
        Self { hosts, next_indexes: Default::default() }
    }

    /// An archive takes an archive slot if one is free, and an ordinary slot otherwise. A gateway
    /// without a slot runs on the first host.
    pub fn allocate_host(&mut self, role: NodeRole, is_archive: bool) -> Result<Host> {
        let kind = match role {
            NodeRole::Matcher => 0,
            NodeRole::Validator => 2,
            NodeRole::Gateway => 4,
        };
        let mut kinds = is_archive.then_some(kind + 1).into_iter().chain([kind, SLOT_KEYS.len()]);
        let host = kinds.find_map(|kind| self.take_slot(kind));
        host.or_else(|| (role == NodeRole::Gateway).then(|| self.hosts[0].clone())).with_context(
            || format!("the hosts file has no free slot; raise its `{}=` counts", SLOT_KEYS[kind]),
        )
    }

    fn take_slot(&mut self, kind: usize) -> Option<Host> {
        let has_slot = |host: &Host| match host.slot_counts {
            Some(counts) => counts.get(kind).is_some_and(|count| *count > 0),
            None => kind == SLOT_KEYS.len(),
        };
        let first_index = self.next_indexes[kind];
        let mut indexes = (first_index..self.hosts.len()).chain(0..first_index);
        let index = indexes.find(|index| has_slot(&self.hosts[*index]))?;
        self.next_indexes[kind] = index + 1;
        if let Some(counts) = &mut self.hosts[index].slot_counts {
            counts[kind] -= 1;
        }
        Some(self.hosts[index].clone())
    }
}
