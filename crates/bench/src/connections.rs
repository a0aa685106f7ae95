//! Spreads accounts over SDK clients, and counts the connections that carry requests.
//!
//! An account always uses one client, so its requests keep their order. The clients share one
//! verifier and one view of the ledger, and each has its own connection to every matcher.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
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
    /// See `assign_clients`.
    client_indexes: Vec<u16>,
    /// For each client, the matchers that have answered one of its requests.
    matcher_keys: Vec<Mutex<Vec<NodeKey>>>,
}

/// Returns the client of each `matcher_count` consecutive accounts, which use all its connections. The
/// busiest group goes first, to the client with the fewest rows, because one client has one task.
fn assign_clients(
    account_row_counts: &[u32],
    matcher_count: usize,
    client_count: usize,
) -> Vec<u16> {
    let sum_rows = |group: &[u32]| group.iter().copied().map(u64::from).sum::<u64>();
    let mut groups: Vec<_> =
        account_row_counts.chunks(matcher_count).map(sum_rows).enumerate().collect();
    groups.sort_by_key(|(_, row_count)| Reverse(*row_count));
    let mut loads: BinaryHeap<_> =
        (0..client_count as u16).map(|index| Reverse((0, index))).collect();
    let mut client_indexes = vec![0; groups.len()];
    for (group_index, row_count) in groups {
        let mut least = loads.peek_mut().expect("client_count is positive");
        let Reverse((load, client_index)) = &mut *least;
        (*load, client_indexes[group_index]) = (*load + row_count, *client_index);
    }
    client_indexes
}

impl ConnectionUsage {
    fn get_client_index(&self, account: AccountId) -> usize {
        self.client_indexes[account.0 as usize / self.matcher_count].into()
    }

    fn record_attempt(&self, AttemptEvent { request, matcher, kind }: AttemptEvent<'_>) {
        if let AttemptKind::Answered(_) = kind {
            let index = self.get_client_index(request.request.account);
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
        account_row_counts: &[u32],
        observer: Option<AttemptObserver>,
    ) -> Result<Self> {
        let matcher_count = cluster.genesis.matchers.members.len();
        let usage = Arc::new(ConnectionUsage {
            matcher_count,
            client_indexes: assign_clients(account_row_counts, matcher_count, client_count),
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
        let index = self.usage.get_client_index(account);
        (index, &self.clients[index])
    }

    pub fn count_used_connections(&self) -> u64 {
        let lists = self.usage.matcher_keys.iter();
        lists.map(|keys| keys.lock().expect("no holder panics").len() as u64).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_account_gets_a_client_with_few_others() {
        assert_eq!(assign_clients(&[1, 1, 2, 1, 9, 0, 3, 1, 1], 2, 2), [1, 1, 0, 1, 0]);
    }
}
