//! The floods. Each ignores every refusal, and runs on threads of its own until it is dropped.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use bexley_client::{NodeConnection, Trader};
use bexley_node::NodeRole;
use bexley_types::{
    AccountId, Action, BlockHeight, MAX_ACTIONS_PER_REQUEST, RequestBatch, SignedRequest,
    client_protocol::{Query, Response, Subscription},
};
use futures_util::future::join_all;
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::{
    runtime::{Builder, Runtime},
    time::{interval, sleep},
};

use super::{accounts::Accounts, cores::FLOOD_CORE_COUNT, http::GatewayClient};
use crate::{harness::Harness, node::control::FaultCommand};

const IN_FLIGHT_COUNT: usize = 64;
/// Bounds this process's sockets.
const MAX_UNREAD_CALL_COUNT: usize = 2_000;
/// Keeps a loop whose connection has closed from spinning.
const ERROR_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct FloodCounts {
    pub call_count: AtomicU64,
    /// The work of the acked requests, or the final transactions.
    pub accepted_count: AtomicU64,
}

pub struct Flood<'a> {
    harness: &'a Harness,
    pub counts: Arc<FloodCounts>,
    runtime: Option<Runtime>,
}

impl Drop for Flood<'_> {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl FloodCounts {
    async fn send_query(&self, connection: &NodeConnection, query: Query) -> Option<Response> {
        self.call_count.fetch_add(1, Relaxed);
        let response = connection.query(query).await.ok();
        if connection.is_closed() {
            sleep(ERROR_DELAY).await;
        }
        response
    }

    async fn send_request(&self, connection: &NodeConnection, signed: SignedRequest) {
        let work = signed.request.estimate_work();
        if let Some(Response::Request(Ok(_))) =
            self.send_query(connection, Query::SubmitRequest(signed)).await
        {
            self.accepted_count.fetch_add(work.into(), Relaxed);
        }
    }
}

impl<'a> Flood<'a> {
    pub fn new(harness: &'a Harness, cores: CpuSet) -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(FLOOD_CORE_COUNT)
            .on_thread_start(move || sched_setaffinity(None, &cores).expect("the cores exist"))
            .enable_all()
            .build()?;
        Ok(Self { harness, counts: Arc::default(), runtime: Some(runtime) })
    }

    fn get_runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("only `drop` takes it")
    }

    fn open_connections(&self, role: NodeRole) -> Vec<NodeConnection> {
        let _guard = self.get_runtime().enter();
        let nodes = self.harness.list_nodes(role).into_iter();
        nodes.map(|node| self.harness.open_connection(node)).collect()
    }

    fn spawn_loop(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.get_runtime().spawn(task);
    }

    /// Keeps `in_flight_count` requests in flight on each matcher.
    pub fn send_requests(&self, trader: Trader, actions: &[Action], in_flight_count: usize) {
        let trader = Arc::new(trader);
        for connection in self.open_connections(NodeRole::Matcher) {
            for _ in 0..in_flight_count {
                let (counts, connection) = (self.counts.clone(), connection.clone());
                let (trader, actions) = (trader.clone(), actions.to_vec());
                self.spawn_loop(async move {
                    loop {
                        counts
                            .send_request(&connection, trader.sign_actions(actions.clone()))
                            .await;
                    }
                });
            }
        }
    }

    pub fn send_full_requests(&self, trader: Trader, action: Action) {
        self.send_requests(trader, &[action; MAX_ACTIONS_PER_REQUEST], IN_FLIGHT_COUNT);
    }

    /// Spawns `call(index)` `rate` times a second, whatever the earlier calls do.
    fn spawn_at_rate<F>(&self, rate: u32, call: impl Fn(usize) -> F + Send + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.spawn_loop(async move {
            let mut ticks = interval(Duration::from_secs(1) / rate);
            for index in 0.. {
                ticks.tick().await;
                tokio::spawn(call(index));
            }
        });
    }

    pub fn send_at_rate(&self, trader: Trader, action: Action, rate: u32) {
        let (counts, connections) = (self.counts.clone(), self.open_connections(NodeRole::Matcher));
        self.spawn_at_rate(rate, move |index| {
            let (counts, signed) = (counts.clone(), trader.sign_actions(vec![action]));
            let connection = connections[index % connections.len()].clone();
            async move { counts.send_request(&connection, signed).await }
        });
    }

    /// Makes the last matcher send `rate` batches a second, each of `request_count` full requests.
    pub fn bypass_admission(
        &self,
        trader: Trader,
        action: Action,
        request_count: usize,
        rate: u32,
    ) {
        let connection =
            self.open_connections(NodeRole::Matcher).pop().expect("there are matchers");
        let members = &self.harness.get_cluster().genesis.matchers.members;
        let recipients: Vec<_> = (members.iter().map(|member| member.node_key))
            .filter(|node_key| *node_key != connection.get_endpoint().node_key)
            .collect();
        let counts = self.counts.clone();
        self.spawn_at_rate(rate, move |_| {
            let sign_request = |_| trader.sign_actions(vec![action; MAX_ACTIONS_PER_REQUEST]);
            let requests = (0..request_count).map(sign_request).collect();
            let batch = RequestBatch::new(rand::random(), requests);
            let query = FaultCommand::SendRequests(batch, recipients.clone()).to_query();
            let (counts, connection) = (counts.clone(), connection.clone());
            async move { _ = counts.send_query(&connection, query).await }
        });
    }

    /// Keeps `in_flight_count` copies of `query` in flight on each matcher.
    pub fn repeat_query(&self, query: &Query, in_flight_count: usize) {
        for connection in self.open_connections(NodeRole::Matcher) {
            for _ in 0..in_flight_count {
                let (counts, connection, query) =
                    (self.counts.clone(), connection.clone(), query.clone());
                self.spawn_loop(async move {
                    loop {
                        counts.send_query(&connection, query.clone()).await;
                    }
                });
            }
        }
    }

    /// Keeps `connection_count` connections to each matcher, and replaces each after one answer.
    pub fn repeat_after_reconnecting(&self, query: &Query, connection_count: usize) {
        let chain_id = self.harness.get_cluster().genesis.compute_chain_id();
        for first_connection in self.open_connections(NodeRole::Matcher) {
            for _ in 0..connection_count {
                let (counts, query) = (self.counts.clone(), query.clone());
                let endpoint = first_connection.get_endpoint().clone();
                self.spawn_loop(async move {
                    loop {
                        let connection = NodeConnection::open(endpoint.clone(), chain_id);
                        counts.send_query(&connection, query.clone()).await;
                    }
                });
            }
        }
    }

    /// Uses a connection of its own to a random matcher.
    pub fn send_once(&self, trader: Trader, action: Action) {
        let matchers = self.harness.list_nodes(NodeRole::Matcher);
        let _guard = self.get_runtime().enter();
        let connection =
            self.harness.open_connection(matchers[rand::random_range(..matchers.len())]);
        let counts = self.counts.clone();
        self.spawn_loop(async move {
            counts.send_request(&connection, trader.sign_actions(vec![action])).await;
        });
    }

    /// Each subscriber has a connection of its own, and reads the order log from its start.
    pub fn subscribe_to_history(&self, subscriber_count: usize) {
        let _guard = self.get_runtime().enter();
        let archive = self.harness.list_nodes(NodeRole::Matcher)[0];
        for _ in 0..subscriber_count {
            let (counts, connection) = (self.counts.clone(), self.harness.open_connection(archive));
            self.spawn_loop(async move {
                let subscription = Subscription::OrderLog { from_height: BlockHeight(1) };
                loop {
                    counts.call_count.fetch_add(1, Relaxed);
                    if let Ok(mut blocks) = connection.subscribe(subscription.clone()).await {
                        while blocks.recv().await.is_ok() {}
                    }
                    sleep(ERROR_DELAY).await;
                }
            });
        }
    }

    /// Sends `in_flight_count` consecutive nonces at a time to one validator.
    pub fn send_transfers(&self, accounts: &Accounts, account: AccountId, in_flight_count: u64) {
        let validators = self.harness.list_nodes(NodeRole::Validator);
        let _guard = self.get_runtime().enter();
        let connection =
            self.harness.open_connection(validators[rand::random_range(..validators.len())]);
        let (counts, accounts) = (self.counts.clone(), accounts.clone());
        self.spawn_loop(async move {
            let mut next_nonce = 0;
            loop {
                let queries = (next_nonce..next_nonce + in_flight_count).map(|nonce| {
                    let transaction = Box::new(accounts.sign_transfer(account, nonce));
                    counts.send_query(&connection, Query::SubmitTransaction(transaction))
                });
                let is_final = |response: &_| {
                    matches!(response, Some(Response::Transaction { outcome: Ok(_), .. }))
                };
                let final_count =
                    join_all(queries).await.into_iter().filter(is_final).count() as u64;
                counts.accepted_count.fetch_add(final_count, Relaxed);
                next_nonce += final_count;
            }
        });
    }

    pub fn send_through_gateway(
        &self,
        gateway: GatewayClient,
        trader: Trader,
        actions: Vec<Action>,
        rate: u32,
    ) {
        let counts = self.counts.clone();
        self.spawn_at_rate(rate, move |_| {
            counts.call_count.fetch_add(1, Relaxed);
            let signed = trader.sign_actions(actions.clone());
            async move { _ = gateway.submit_request(&signed).await }
        });
    }

    pub fn read_from_gateway(&self, gateway: GatewayClient, target: String, rate: u32) {
        let counts = self.counts.clone();
        self.spawn_at_rate(rate, move |_| {
            counts.call_count.fetch_add(1, Relaxed);
            let target = target.clone();
            async move { _ = gateway.complete_call(&target, "").await }
        });
    }

    pub fn leave_responses_unread(&self, gateway: GatewayClient, target: String, rate: u32) {
        let counts = self.counts.clone();
        self.spawn_loop(async move {
            let (mut ticks, mut streams) =
                (interval(Duration::from_secs(1) / rate), VecDeque::new());
            loop {
                ticks.tick().await;
                counts.call_count.fetch_add(1, Relaxed);
                streams.push_front(gateway.start_call(&target, "").await);
                streams.truncate(MAX_UNREAD_CALL_COUNT);
            }
        });
    }
}
