//! Limits connections by their client's address, which a trusted proxy reports for each request.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use axum::http::HeaderMap;
use bexley_api::{ApiError, ApiResult, ErrorCode};
use bexley_network::get_source;
use bexley_node::{AddressRange, ConnectionLimit, ConnectionPermit};
use tokio::sync::Notify;

pub struct ClientGate {
    trusted_proxies: Vec<AddressRange>,
    socket_limit: ConnectionLimit,
    client_limit: ConnectionLimit,
}

pub struct AdmittedSocket {
    address: SocketAddr,
    /// Closes the socket, unless it is upgraded.
    pub close_signal: Notify,
    /// It is `None` for a trusted proxy, whose requests each take one.
    client_permit: Option<ConnectionPermit>,
    _socket_permit: ConnectionPermit,
}

/// A WebSocket keeps it after the upgrade.
pub struct AdmittedRequest {
    /// The IPv4 address or IPv6 /64 that limits count.
    pub source: IpAddr,
    pub socket: Arc<AdmittedSocket>,
    _client_permit: Option<ConnectionPermit>,
}

impl ClientGate {
    /// `socket_limit` must have no limit per address.
    pub fn new(
        trusted_proxies: &[AddressRange],
        socket_limit: ConnectionLimit,
        max_connections_per_address: usize,
    ) -> Self {
        let client_limit =
            ConnectionLimit::without_descriptor_reserve(usize::MAX, max_connections_per_address);
        Self { trusted_proxies: trusted_proxies.into(), socket_limit, client_limit }
    }

    pub fn count_sockets(&self) -> usize {
        self.socket_limit.count_connections()
    }

    fn is_trusted(&self, address: SocketAddr) -> bool {
        self.trusted_proxies.iter().any(|range| range.contains(address.ip()))
    }

    pub fn admit_socket(&self, address: SocketAddr) -> Option<Arc<AdmittedSocket>> {
        let source = get_source(address);
        let client_permit = match self.is_trusted(address) {
            true => None,
            false => Some(self.client_limit.acquire_permit(source)?),
        };
        let _socket_permit = self.socket_limit.acquire_permit(source)?;
        let close_signal = Notify::new();
        Some(Arc::new(AdmittedSocket { address, close_signal, client_permit, _socket_permit }))
    }

    pub fn admit_request(
        &self,
        socket: Arc<AdmittedSocket>,
        headers: &HeaderMap,
    ) -> ApiResult<AdmittedRequest> {
        let source = get_source(self.find_client(socket.address, headers));
        let acquire_permit = || {
            self.client_limit.acquire_permit(source).ok_or_else(|| {
                let message = format!("{source} is at max_connections_per_address");
                ApiError::new(ErrorCode::RateLimited, message)
            })
        };
        let _client_permit = socket.client_permit.is_none().then(acquire_permit).transpose()?;
        Ok(AdmittedRequest { source, socket, _client_permit })
    }

    /// Each proxy appends its peer's address, so the entries before the last untrusted one are the
    /// client's own text. A proxy that appends no address counts as the client.
    fn find_client(&self, mut address: SocketAddr, headers: &HeaderMap) -> SocketAddr {
        let lines = headers.get_all("x-forwarded-for").into_iter();
        let mut entries = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
        while self.is_trusted(address)
            && let Some(previous) = entries.next_back().and_then(parse_entry)
        {
            address = previous;
        }
        address
    }
}

/// Some proxies write the port too.
fn parse_entry(entry: &[u8]) -> Option<SocketAddr> {
    let text = str::from_utf8(entry).ok()?.trim();
    text.parse::<IpAddr>().map(|address| (address, 0).into()).or_else(|_| text.parse()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_client_is_the_last_address_that_is_not_a_trusted_proxy() {
        let proxies = ["10.0.0.0/24", "2001:db8::1"].map(|text| text.parse().unwrap());
        let gate = ClientGate::new(&proxies, ConnectionLimit::without_descriptor_reserve(1, 1), 1);
        for (peer, lines, expected) in [
            ("192.0.2.1", &["192.0.2.9"][..], "192.0.2.1"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("10.0.0.1", &["192.0.2.9"], "192.0.2.9"),
            ("::ffff:10.0.0.1", &["192.0.2.9:4711"], "192.0.2.9"),
            ("10.0.0.1", &["192.0.2.8, 192.0.2.9"], "192.0.2.9"),
            ("10.0.0.1", &["10.0.0.3", "\u{e9}, 192.0.2.9,10.0.0.2"], "192.0.2.9"),
            ("10.0.0.1", &["192.0.2.8, unknown"], "10.0.0.1"),
            ("2001:db8::1", &["192.0.2.8, [2001:db8::2]:80"], "2001:db8::2"),
        ] {
            let create_header = |line: &&str| {
                ("x-forwarded-for".parse().unwrap(), line.as_bytes().try_into().unwrap())
            };
            let headers = HeaderMap::from_iter(lines.iter().map(create_header));
            let client = gate.find_client(SocketAddr::new(peer.parse().unwrap(), 1), &headers);
            assert_eq!(client.ip().to_string(), expected, "{peer} with {lines:?}");
        }
    }
}
