//! Derives the address at which others reach one of this node's ports.

use std::net::{IpAddr, SocketAddr};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OwnAddress {
    /// The `host:port` that the operator configured.
    Public(String),
    Listening(SocketAddr),
}

impl OwnAddress {
    /// `listed_address` is the chain's. It supplies the host if the socket has none that others can
    /// use, unless `interface_addresses` show that the node has moved.
    pub(super) fn resolve_address(
        &self,
        listed_address: &str,
        interface_addresses: &[IpAddr],
    ) -> String {
        let socket = match self {
            Self::Public(address) => return address.clone(),
            Self::Listening(socket) => socket,
        };
        let listed_host = listed_address.parse::<SocketAddr>().ok().map(|listed| listed.ip());
        if socket.ip().is_unspecified()
            && let Some(host) = listed_host.and_then(|it| find_new_host(it, interface_addresses))
            && (host.is_ipv4() || socket.is_ipv6())
        {
            return SocketAddr::new(host, socket.port()).to_string();
        }
        let is_listed_on_loopback = listed_host.is_some_and(|host| host.is_loopback());
        let lacks_host =
            socket.ip().is_unspecified() || (socket.ip().is_loopback() && !is_listed_on_loopback);
        match listed_address.rsplit_once(':').filter(|_| lacks_host) {
            Some((host, _)) => format!("{host}:{}", socket.port()),
            None => socket.to_string(),
        }
    }
}

/// Returns the interface address that shares the longest prefix with `listed_host`, unless they are
/// equal. An address of another scope does not count, because it suggests a NAT rather than a move.
fn find_new_host(listed_host: IpAddr, interface_addresses: &[IpAddr]) -> Option<IpAddr> {
    let get_bits = |host| match host {
        IpAddr::V4(host) => u128::from(host.to_bits()),
        IpAddr::V6(host) => host.to_bits(),
    };
    let scope = find_scope(listed_host)?;
    (interface_addresses.iter().copied())
        .filter(|host| find_scope(*host) == Some(scope))
        .min_by_key(|host| get_bits(*host) ^ get_bits(listed_host))
        .filter(|host| *host != listed_host)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum AddressScope {
    PrivateV4 { first_octet: u8 },
    PublicV4,
    PrivateV6,
    PublicV6,
}

/// Returns `None` for a loopback or link-local address.
fn find_scope(host: IpAddr) -> Option<AddressScope> {
    Some(match host {
        _ if host.is_loopback() => return None,
        IpAddr::V4(host) if host.is_link_local() => return None,
        IpAddr::V6(host) if host.is_unicast_link_local() => return None,
        // Carrier-grade NATs use 100.64.0.0/10.
        IpAddr::V4(host) if host.is_private() || matches!(host.octets(), [100, 64..128, ..]) => {
            AddressScope::PrivateV4 { first_octet: host.octets()[0] }
        }
        IpAddr::V4(_) => AddressScope::PublicV4,
        IpAddr::V6(host) if host.is_unique_local() => AddressScope::PrivateV6,
        IpAddr::V6(_) => AddressScope::PublicV6,
    })
}
