//! Spreads accounts over SDK clients, and counts the connections that carry requests.
//!
//! An account always uses one client, so its requests keep their order. The clients share one
//! verifier and one view of the ledger, and each has its own connection to every matcher.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use bexley_client::{AttemptEvent, AttemptKind, AttemptObserver, Client, ClientOptions};
use bexley_cluster::Cluster;
use bexley_types::{AccountId, NodeKey};

/// Paces the TLS handshakes, so that none outlasts the SDK's `silence_timeout`.
const DIAL_INTERVAL: Duration = Duration::from_millis(4);

pub struct ClientPool {
    clients: Vec<Client>,
    usage: Arc<ConnectionUsage>,
}

struct ConnectionUsage {
    matcher_count: usize,
    /// For each client, the matchers that have answered one of its requests.
    matcher_keys: Vec<Mutex<Vec<NodeKey>>>,
}

impl ConnectionUsage {
    /// The SDK picks a matcher by the remainder, so the quotient keeps every connection in use.
    fn compute_client_index(&self, account: AccountId) -> usize {
        account.0 as usize / self.matcher_count % self.matcher_keys.len()
    }

    fn record_attempt(&self, AttemptEvent { request, matcher, kind }: AttemptEvent<'_>) {
        if let AttemptKind::Answered(_) = kind {
            let index = self.compute_client_index(request.request.account);
            let mut keys = self.matcher_keys[index].lock().expect("no holder panics");
            if !keys.contains(matcher) {
                keys.push(*matcher);
            }
        }
    }
}

pub async fn connect_client(cluster: &Cluster, options: ClientOptions) -> Result<Client> {
    let client = cluster.open_anchor().connect_client(options).await;
    client.context("see `bexley cluster status`")
}

impl ClientPool {
    pub async fn connect(
        cluster: &Cluster,
        client_count: usize,
        observer: Option<AttemptObserver>,
    ) -> Result<Self> {
        let usage = Arc::new(ConnectionUsage {
            matcher_count: cluster.genesis.matchers.members.len(),
            matcher_keys: (0..client_count).map(|_| Mutex::default()).collect(),
        });
        let observed_usage = usage.clone();
        let options = ClientOptions {
            // An open-loop client must not refuse requests itself; the timeout bounds its queue.
            max_pending_request_count: usize::MAX,
            attempt_observer: Some(Arc::new(move |event| {
                observed_usage.record_attempt(event);
                observer.iter().for_each(|observe| observe(event));
            })),
            ..ClientOptions::default()
        };
        let mut clients = vec![connect_client(cluster, options).await?];
        while clients.len() < client_count {
            clients.push(clients[0].clone_with_new_connections());
            tokio::time::sleep(DIAL_INTERVAL).await;
        }
        Ok(Self { clients, usage })
    }

    pub fn get_first_client(&self) -> &Client {
        &self.clients[0]
    }

    pub fn count_clients(&self) -> usize {
        self.clients.len()
    }

    /// Also returns its index.
    pub fn select_client(&self, account: AccountId) -> (usize, &Client) {
        let index = self.usage.compute_client_index(account);
        (index, &self.clients[index])
    }

    pub fn count_used_connections(&self) -> u64 {
        let lists = self.usage.matcher_keys.iter();
        lists.map(|keys| keys.lock().expect("no holder panics").len() as u64).sum()
    }
}
