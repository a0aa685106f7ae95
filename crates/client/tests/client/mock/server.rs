//! The sockets of the mock nodes.

use std::collections::BTreeMap;

use bexley_ledger::fixtures::derive_fixture_seed;
use bexley_network::{ClientAcceptor, FrameWriter, NetworkError};
use bexley_types::{
    RequestAck, Tier,
    client_protocol::{Call, ClientFrame, Query, Response, ServerFrame, Subscription},
    decode_value, encode_value,
};
use tokio::net::{TcpListener, TcpStream};

use super::{FALSE_HEIGHT, Fault, MockCluster};

pub async fn accept_clients(
    cluster: MockCluster,
    node: usize,
    tier: Tier,
    index: usize,
    listener: TcpListener,
) {
    let seed = derive_fixture_seed(&format!("{tier:?}"), index as u64);
    let chain_id = cluster.read(|state| state.chain.genesis.chain_id);
    while let Ok((stream, _)) = listener.accept().await {
        let (cluster, acceptor) = (cluster.clone(), ClientAcceptor::new(&seed, chain_id));
        tokio::spawn(async move { serve_client(cluster, node, acceptor, stream).await.ok() });
    }
}

fn queue_response(writer: &mut FrameWriter, call_id: u64, response: Response) {
    writer.queue_frame(&encode_value(&ServerFrame { call_id, response }));
}

async fn serve_client(
    cluster: MockCluster,
    node: usize,
    acceptor: ClientAcceptor,
    stream: TcpStream,
) -> Result<(), NetworkError> {
    let (mut reader, mut writer) = acceptor.accept(stream).await?;
    cluster.state.lock().connection_count += 1;
    let mut changes = cluster.changes.subscribe();
    // Each subscription, with the number of items that it has passed.
    let mut subscriptions = BTreeMap::<u64, (Subscription, usize)>::new();
    let mut deferred_queries = Vec::new();
    loop {
        changes.mark_unchanged();
        let fault = cluster.read(|state| state.faults[node]);
        if fault == Fault::Down {
            return Ok(());
        }
        if fault != Fault::DefersRequests {
            for (call_id, query) in deferred_queries.drain(..) {
                let response = cluster.state.lock().answer_query(node, query);
                response.into_iter().for_each(|item| queue_response(&mut writer, call_id, item));
            }
        }
        if fault != Fault::Paused && !reader.has_buffered_frame() {
            for (call_id, (subscription, item_count)) in &mut subscriptions {
                let items = cluster.state.lock().list_items(node, subscription, item_count);
                items.into_iter().for_each(|item| queue_response(&mut writer, *call_id, item));
            }
            if fault == Fault::Slow {
                tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            }
            writer.flush().await?;
        }
        let frame = tokio::select! {
            biased;
            _ = changes.changed() => continue,
            frame = reader.read_frame(), if fault != Fault::Paused => frame?,
        };
        let ClientFrame { call_id, call } = decode_value(&frame.ok_or(NetworkError::Closed)?)?;
        match call {
            Call::Query(query @ Query::SubmitRequest(_)) if fault == Fault::DefersRequests => {
                deferred_queries.push((call_id, query));
                cluster.state.lock().deferred_request_count += 1;
            }
            Call::Query(query) => {
                let changes_chain = matches!(query, Query::SubmitTransaction(_));
                let response = cluster.state.lock().answer_query(node, query);
                response.into_iter().for_each(|item| queue_response(&mut writer, call_id, item));
                for call_id in (1..8).filter(|_| fault == Fault::SendsUnsolicitedAcks) {
                    let ack = RequestAck { log_height: FALSE_HEIGHT, results: Vec::new() };
                    queue_response(&mut writer, call_id, Response::Request(Ok(ack)));
                }
                cluster.changes.send_if_modified(|()| changes_chain);
            }
            Call::Subscribe(subscription) => drop(subscriptions.insert(call_id, (subscription, 0))),
            Call::Unsubscribe => {
                subscriptions.remove(&call_id);
                cluster.state.lock().unsubscribe_count += 1;
            }
        }
    }
}
