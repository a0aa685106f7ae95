//! Operating system resources: descriptors, listening sockets and signals.

use std::{
    io::{self, ErrorKind, Write},
    net::{IpAddr, SocketAddr, TcpListener},
};

use bexley_storage::{STORAGE_FAILURE_EXIT_CODE, StorageError};
use nix::{ifaddrs::getifaddrs, net::if_::InterfaceFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{NodeError, NodeHandle};

/// Descriptors that clients cannot take, so that a flood never makes a peer link or a write fail.
const RESERVED_DESCRIPTOR_COUNT: u64 = 8_192;
/// The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;

/// Returns the addresses of the network interfaces that are up.
pub(crate) fn list_interface_addresses() -> Vec<IpAddr> {
    let interfaces = getifaddrs()
        .inspect_err(|error| tracing::warn!(%error, "cannot list the network interfaces"));
    (interfaces.into_iter().flatten())
        .filter(|interface| interface.flags.contains(InterfaceFlags::IFF_UP))
        .filter_map(|interface| {
            let address = interface.address?;
            let ipv4_host = address.as_sockaddr_in().map(|it| it.ip().into());
            ipv4_host.or(address.as_sockaddr_in6().map(|it| it.ip().into()))
        })
        .collect()
}

/// Raises the soft limit to the hard limit, and returns the descriptor count left for clients.
pub(crate) fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the file descriptor limit");
    }
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit - RESERVED_DESCRIPTOR_COUNT.min(limit / 2)).try_into().unwrap_or(usize::MAX)
}

/// Returns a nonblocking listener and its address. `field` names the setting in an error.
pub(crate) fn bind_listener(
    field: &'static str,
    address: SocketAddr,
) -> Result<(TcpListener, SocketAddr), NodeError> {
    let bind = || {
        let listener = TcpListener::bind(address)?;
        rustix::net::listen(&listener, LISTEN_BACKLOG)?;
        listener.set_nonblocking(true)?;
        listener.local_addr().map(|local_address| (listener, local_address))
    };
    bind().map_err(|cause| NodeError::Listen { field, address, cause })
}

/// It must run within a Tokio runtime.
pub(crate) fn stop_on_signals(node: &NodeHandle) -> Result<(), NodeError> {
    // Log rotation sends these to other servers. Tokio keeps a handler after its stream is dropped.
    for kind in [SignalKind::hangup(), SignalKind::user_defined1(), SignalKind::user_defined2()] {
        drop(signal(kind).map_err(NodeError::for_system("handle signals"))?);
    }
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let mut signals = signal(kind).map_err(NodeError::for_system("handle signals"))?;
        let node = node.clone();
        tokio::spawn(async move {
            signals.recv().await;
            tracing::info!(signal = kind.as_raw_value(), "stopping");
            node.stop();
        });
    }
    Ok(())
}

/// Gives a write that fails at startup the exit status of one that fails later.
pub(crate) fn exit_on_write_failure(error: &StorageError) {
    if is_write_failure(error) {
        _ = writeln!(io::stderr(), "fatal storage error: {error}");
        std::process::exit(STORAGE_FAILURE_EXIT_CODE);
    }
}

/// A wrong path or permission is a configuration error.
fn is_write_failure(error: &StorageError) -> bool {
    let StorageError::Io { operation, cause, .. } = error else { return false };
    match cause.kind() {
        ErrorKind::StorageFull
        | ErrorKind::QuotaExceeded
        | ErrorKind::FileTooLarge
        | ErrorKind::ReadOnlyFilesystem => true,
        ErrorKind::PermissionDenied | ErrorKind::NotFound | ErrorKind::NotADirectory => false,
        _ => matches!(*operation, "write" | "sync"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_a_write_failure_and_a_wrong_permission_is_not() {
        for (operation, kind, expected) in [
            ("create", ErrorKind::StorageFull, true),
            ("sync", ErrorKind::Other, true),
            ("write", ErrorKind::PermissionDenied, false),
            ("read", ErrorKind::Other, false),
        ] {
            let error = StorageError::Io { operation, path: "data".into(), cause: kind.into() };
            assert_eq!(is_write_failure(&error), expected, "{error}");
        }
    }
}
