//! A running cluster under load, with a client that records everything that it sees.

mod deployment;
mod faults;
mod load;
mod probes;
mod report;
mod restarts;
mod rotation;
mod timing;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail, ensure};
use bexley_audit::{AuditOptions, AuditReport, audit_cluster};
use bexley_client::{Client, ClientOptions, NodeConnection, get_wall_time};
use bexley_cluster::{Cluster, NodeEntry, read_log_tail};
use bexley_node::NodeRole;
use bexley_types::BlockHeight;

use self::load::Load;
pub use self::{
    deployment::Deployment,
    load::{OrderSender, PRICE_TICKS, create_order},
    report::Report,
    restarts::RestartDisk,
};
use crate::history::{History, OrderLog};

/// Only a stalled cluster reaches it, even on a loaded machine.
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Harness {
    pub report: Report,
    pub sender: OrderSender,
    load: RefCell<Option<Load>>,
    history: Arc<Mutex<History>>,
    /// The height before the first order.
    start_height: BlockHeight,
    next_probe_row: Cell<u32>,
    /// The names of the nodes that the scenario has killed or expects to crash.
    stopped_names: RefCell<BTreeSet<String>>,
    pub deployment: Deployment,
}

impl Harness {
    /// Returns once orders of the first `account_count` accounts are settling.
    pub async fn start(
        deployment: Deployment,
        report: Report,
        account_count: u32,
        fills_per_second: u64,
    ) -> Result<Self> {
        let Cluster { manifest, genesis, .. } = &deployment.cluster;
        let options = ClientOptions { operation_timeout: WAIT_TIMEOUT, ..ClientOptions::default() };
        let connect_client = || Client::connect_with_options((**genesis).clone(), options.clone());
        // The load has its own client, so that a probe never waits in its queue.
        let (client, load_client) = tokio::try_join!(connect_client(), connect_client())?;
        let ledger = client.get_ledger().await?;
        let sender = OrderSender {
            client,
            account_seed: manifest.account_seed,
            account_count: account_count.min(manifest.account_count),
            market_count: manifest.market_count,
            origin: genesis.timestamp,
            log: Arc::default(),
        };
        ensure!(
            sender.market_count >= 3 && sender.count_rows() >= 16,
            "the cluster needs 3 markets, and 32 accounts per market"
        );
        let load_sender = OrderSender { client: load_client, ..sender.clone() };
        let harness = Self {
            report,
            load: Some(Load::start(&load_sender, fills_per_second)).into(),
            history: record_blocks(&sender.client),
            sender,
            start_height: ledger.height,
            next_probe_row: Cell::new(0),
            stopped_names: RefCell::default(),
            deployment,
        };
        harness.wait_for_batch(ledger.next_batch_sequence + 1).await?;
        Ok(harness)
    }

    pub fn get_cluster(&self) -> &Cluster {
        &self.deployment.cluster
    }

    pub fn get_client(&self) -> &Client {
        &self.sender.client
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no holder panics")
    }

    pub fn lock_orders(&self) -> MutexGuard<'_, OrderLog> {
        self.sender.log.lock().expect("no holder panics")
    }

    /// Returns the nodes of `role` that are meant to be running.
    pub fn list_nodes(&self, role: NodeRole) -> Vec<&NodeEntry> {
        let nodes = self.get_cluster().list_nodes(role);
        nodes.filter(|node| !self.stopped_names.borrow().contains(&node.name)).collect()
    }

    pub fn open_connection(&self, node: &NodeEntry) -> NodeConnection {
        NodeConnection::open(node.get_endpoint(), *self.get_client().get_chain_id())
    }

    /// Polls `find_value`. It fails at once if a block breaks a rule or a node exits by itself.
    pub async fn wait_for<T>(
        &self,
        condition: &str,
        mut find_value: impl AsyncFnMut() -> Option<T>,
    ) -> Result<T> {
        let start_time = Instant::now();
        for poll_count in 0u32.. {
            if let Some(violation) = &self.lock_history().violation {
                bail!("{violation}");
            }
            let remaining = WAIT_TIMEOUT.saturating_sub(start_time.elapsed());
            match tokio::time::timeout(remaining, find_value()).await {
                Ok(Some(value)) => return Ok(value),
                _ if remaining.is_zero() => break,
                _ if poll_count % 100 == 99 => self.check_processes()?,
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
        bail!("timed out after {WAIT_TIMEOUT:?} waiting for {condition}")
    }

    /// Polls `find_value` on a connection to `node`, which it replaces if it closes. Returns the value
    /// and the connection. A failure names the error of the last poll that ended.
    pub async fn wait_for_node<T>(
        &self,
        node: &NodeEntry,
        condition: &str,
        find_value: impl AsyncFn(&NodeConnection) -> Result<T>,
    ) -> Result<(T, NodeConnection)> {
        let (mut connection, mut last_error) = (self.open_connection(node), None);
        let poll_node = async || {
            if connection.is_closed() {
                connection = self.open_connection(node);
            }
            let result = find_value(&connection).await;
            result.map_err(|error| last_error = Some((Instant::now(), error))).ok()
        };
        let result = self.wait_for(&format!("{} to {condition}", node.name), poll_node).await;
        result.map(|value| (value, connection)).map_err(|error| match last_error {
            Some((time, last)) => anyhow!("{error:#}; {:.1?} earlier: {last:#}", time.elapsed()),
            None => error,
        })
    }

    pub async fn wait_for_history(
        &self,
        condition: &str,
        is_met: impl Fn(&History) -> bool,
    ) -> Result<()> {
        self.wait_for(condition, async || is_met(&self.lock_history()).then_some(())).await
    }

    pub async fn wait_for_blocks(&self, block_count: u64) -> Result<()> {
        let height = BlockHeight(self.lock_history().get_height().0 + block_count);
        self.wait_for_history(&format!("block {height}"), |history| history.get_height() >= height)
            .await
    }

    /// Returns once the ledger has consumed every batch below `end_sequence`.
    pub async fn wait_for_batch(&self, end_sequence: u64) -> Result<()> {
        let is_met = |history: &History| history.get_next_batch_sequence() >= end_sequence;
        self.wait_for_history(&format!("the batches below {end_sequence}"), is_met).await
    }

    fn check_processes(&self) -> Result<()> {
        let nodes = [NodeRole::Matcher, NodeRole::Validator].map(|role| self.list_nodes(role));
        if let Some(node) =
            nodes.into_iter().flatten().find(|node| self.deployment.has_exited(node))
        {
            let log_tail = read_log_tail(&self.get_cluster().get_node_directory(node));
            bail!("{} exited; its log ends with:\n{log_tail}", node.name);
        }
        Ok(())
    }

    /// Stops the load, waits for every outcome, and compares the acks with the final fills.
    pub async fn finish_load(&self) -> Result<()> {
        self.load.take();
        let has_outcomes = async || self.lock_orders().has_outcomes_below(u64::MAX).then_some(());
        self.wait_for("the outcome of every order", has_outcomes).await?;
        let generation = self.get_client().get_ledger().await?.book_generation;
        let is_resolved = |history: &History| self.lock_orders().is_resolved(history, generation);
        self.wait_for_history("every acked fill to be final", is_resolved).await?;
        let (history, orders) = (self.lock_history(), self.lock_orders());
        let counts = orders.check_fills(&history, self.start_height, generation)?;
        let claim = format_args!(
            "each of {} acked orders executed once, and {} without an ack at most once; {} failed \
             for a backlog or a deadline; the fills are final in match order: {} settled, {} expired, {} void",
            orders.acked_count,
            orders.count_unacked_orders(),
            orders.failed_count,
            counts.settled_count,
            counts.expired_count,
            counts.void_count
        );
        self.report.check_claim(counts.settled_count > 0, claim);
        orders.describe_errors().for_each(|line| self.report.print_note(line));
        Ok(())
    }

    pub async fn run_audit(&self, should_rematch: bool) -> Result<AuditReport> {
        let cluster = self.get_cluster().clone();
        let options = AuditOptions { should_rematch, ..AuditOptions::default() };
        tokio::task::spawn_blocking(move || audit_cluster(&cluster, &options)).await?
    }

    /// Ends every scenario.
    pub async fn check_audit(&self, should_rematch: bool) -> Result<()> {
        self.check_processes()?;
        let audit = self.run_audit(should_rematch).await?;
        let has_all = audit.validator_count == self.list_nodes(NodeRole::Validator).len();
        self.report.check_claim(audit.passed && has_all, audit.to_string().trim_end());
        Ok(())
    }
}

/// The task ends with the runtime.
fn record_blocks(client: &Client) -> Arc<Mutex<History>> {
    let history = Arc::<Mutex<History>>::default();
    let (mut blocks, writer) = (client.stream_blocks(BlockHeight(1)), history.clone());
    tokio::spawn(async move {
        loop {
            let block = blocks.recv().await;
            let received_at = get_wall_time();
            writer.lock().expect("no holder panics").record_block(&block, received_at);
        }
    });
    history
}
