//! The client service. Connections decode and encode on Tokio's threads, and exchange groups of
//! queries and responses with the replica thread.

mod connection;
mod connection_limit;
mod outbox;
mod pacer;
mod reads;
mod router;
mod subscriptions;
mod throttle;

use std::{
    net::IpAddr,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use bexley_network::{ClientAcceptor, get_source};
pub(crate) use outbox::Outbox;
pub(crate) use reads::{PacedSender, ReadLimits};
pub(crate) use router::{Destination, LOCAL_CONNECTION_ID, QueryRouter};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::sleep,
};

use self::throttle::{AddressBacklogs, Throttle};
use crate::context::NodeContext;
pub use connection_limit::{ConnectionLimit, ConnectionPermit};

/// Lets descriptors become free after `accept` fails.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct ClientService {
    context: Arc<NodeContext>,
    acceptor: ClientAcceptor,
    /// The backlog of all outboxes.
    outbox_byte_count: Arc<AtomicUsize>,
    subscription_permits: Arc<Semaphore>,
    address_backlogs: Arc<AddressBacklogs>,
}

/// Accepts up to `max_connection_count` connections at a time, until the runtime stops.
pub(crate) async fn serve_clients(
    context: Arc<NodeContext>,
    listener: TcpListener,
    acceptor: ClientAcceptor,
    max_connection_count: usize,
) {
    let limits = &context.config.limits;
    let connection_limit =
        ConnectionLimit::new(max_connection_count, limits.max_client_connections_per_address);
    let subscription_permits =
        Arc::new(Semaphore::new(limits.max_subscriptions.min(Semaphore::MAX_PERMITS)));
    let (outbox_byte_count, address_backlogs) = Default::default();
    let service = Arc::new(ClientService {
        context,
        acceptor,
        outbox_byte_count,
        subscription_permits,
        address_backlogs,
    });
    for connection_id in LOCAL_CONNECTION_ID + 1.. {
        let (stream, address) = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let source = get_source(address);
        let Some(permit) = connection_limit.acquire_permit(source) else {
            service.context.metrics.record_dropped_client("connection_limit");
            continue;
        };
        let service = Arc::clone(&service);
        tokio::spawn(async move {
            service.serve_stream(stream, connection_id, source).await;
            drop(permit);
        });
    }
}

impl ClientService {
    async fn serve_stream(&self, stream: TcpStream, connection_id: u64, source: IpAddr) {
        let metrics = &self.context.metrics;
        let throttle = Arc::new(Throttle::new(Arc::clone(&self.address_backlogs), source));
        throttle.wait_until_readable().await;
        // Boxed, so that the handshake's state is freed when it ends.
        let Ok((reader, writer)) = Box::pin(self.acceptor.accept(stream)).await else {
            return metrics.record_dropped_client("handshake");
        };
        metrics.client_connections.inc();
        let outcome =
            connection::serve_connection(self, connection_id, throttle, reader, writer).await;
        metrics.client_connections.dec();
        if let Err(reason) = outcome {
            tracing::debug!(connection_id, reason, "dropped a client");
            metrics.record_dropped_client(reason);
        }
    }
}
