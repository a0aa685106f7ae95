//! Submits ledger transactions beside the trace: transfers of one atom between test accounts.
//!
//! The senders take turns, so each has one transaction pending and the load stays open-loop.
//! Latency runs from a transfer's scheduled time, even if its sender was still waiting then.

use std::{
    collections::BTreeMap,
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, ClientError, ClientOptions, sign_owner_command};
use bexley_cluster::{Cluster, accounts::QUOTE_ASSET};
use bexley_crypto::{CryptoProvider, Ed25519Signer, NativeCrypto, derive_test_seed};
use bexley_types::{
    AccountId, Amount, OwnerCommand, OwnerOperation, SECOND_US, client_protocol::AccountSelector,
};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::{
    task::JoinSet,
    time::{sleep_until, timeout_at},
};

use super::{
    BenchOptions,
    connections::connect_client,
    distribution::{Distribution, Percentiles},
    measurements::RunSettings,
    recorder::format_variant_name,
};

/// Each client submits to one validator at a time.
const RATE_PER_CLIENT: u32 = 100;
const MAX_CLIENT_COUNT: u32 = 16;
/// A client's validator can be 200 ms away.
const CONCURRENT_READ_COUNT: usize = 8_192;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TransferMeasurements {
    final_count: u64,
    error_counts: BTreeMap<String, u64>,
    /// Of the transfers that were scheduled after the warm-up.
    finality: Distribution,
}

#[derive(Debug, Serialize)]
pub struct TransferReport {
    pub count: u64,
    pub final_count: u64,
    pub failure_count: u64,
    pub error_counts: BTreeMap<String, u64>,
    pub transactions_per_s: f64,
    pub final_ms: Percentiles,
}

impl TransferMeasurements {
    pub fn merge(mut self, other: Self) -> Self {
        self.final_count += other.final_count;
        for (name, count) in other.error_counts {
            *self.error_counts.entry(name).or_default() += count;
        }
        self.finality.merge(&other.finality);
        self
    }

    pub fn create_report(&self, measured_us: u64) -> TransferReport {
        let failure_count = self.error_counts.values().sum();
        TransferReport {
            count: self.final_count + failure_count,
            final_count: self.final_count,
            failure_count,
            error_counts: self.error_counts.clone(),
            transactions_per_s: self.finality.count_samples() as f64 * 1e6
                / measured_us.max(1) as f64,
            final_ms: self.finality.compute_percentiles(),
        }
    }
}

impl fmt::Display for TransferReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, final_count, failure_count, transactions_per_s, error_counts, .. } = self;
        write!(
            formatter,
            "{count} ledger transactions: {final_count} final, {failure_count} failed; \
             {transactions_per_s:.0}/s"
        )?;
        error_counts.iter().try_for_each(|(name, count)| write!(formatter, "; {count} x {name}"))
    }
}

pub struct TransferLoad {
    transfers_per_second: u64,
    senders: Vec<TransferSender>,
}

struct TransferSender {
    client: Client,
    signer: Arc<dyn Ed25519Signer>,
    account: AccountId,
    recipient: AccountId,
    /// `None` while a transfer is pending, and after one that was sent has failed.
    next_nonce: Option<u64>,
}

impl TransferLoad {
    /// Reads the nonces of enough senders that none is reused within the timeout.
    pub async fn prepare(cluster: &Cluster, options: &BenchOptions, rate: u32) -> Result<Self> {
        let connect = |_| connect_client(cluster, ClientOptions::default());
        let client_count = rate.div_ceil(RATE_PER_CLIENT).min(MAX_CLIENT_COUNT);
        let clients = try_join_all((0..client_count).map(connect)).await?;
        let (shard, manifest) = (options.shard.unwrap_or_default(), &cluster.manifest);
        let accounts = (0..manifest.account_count).map(AccountId);
        let accounts = accounts.filter(|account| shard.contains(*account));
        let accounts = accounts.take((rate * options.timeout_seconds) as usize);
        let senders: Vec<_> = stream::iter(accounts.zip(clients.iter().cycle()))
            .map(async |(account, client)| {
                let seed = derive_test_seed(manifest.account_seed, account);
                anyhow::Ok(TransferSender {
                    client: client.clone(),
                    signer: NativeCrypto.create_ed25519_signer(&seed),
                    account,
                    recipient: AccountId((account.0 + 1) % manifest.account_count),
                    next_nonce: Some(read_nonce(client, account).await?),
                })
            })
            .buffer_unordered(CONCURRENT_READ_COUNT)
            .try_collect()
            .await
            .context("cannot read the nonces for --transactions-per-second")?;
        ensure!(!senders.is_empty(), "shard {shard} has no account to send transactions from");
        Ok(Self { transfers_per_second: rate.into(), senders })
    }

    /// Returns once every transfer that is scheduled up to `duration_us` has an outcome.
    pub async fn send_transfers(
        self,
        start: Instant,
        settings: RunSettings,
        duration_us: u64,
    ) -> TransferMeasurements {
        let (rate, sender_count) = (self.transfers_per_second, self.senders.len());
        let tasks = self.senders.into_iter().zip(0..).map(|(sender, first_index)| {
            let indexes = (first_index..).step_by(sender_count);
            let times_us = indexes.map(move |index: u64| index * SECOND_US / rate);
            let times_us = times_us.take_while(move |time_us| *time_us <= duration_us);
            sender.send_at_times(start, settings, times_us)
        });
        let parts = JoinSet::from_iter(tasks).join_all().await;
        parts.into_iter().fold(TransferMeasurements::default(), TransferMeasurements::merge)
    }
}

async fn read_nonce(client: &Client, account: AccountId) -> Result<u64, ClientError> {
    let view = client.get_account(AccountSelector::Id(account)).await?;
    Ok(view.map_or(0, |view| view.next_nonce))
}

impl TransferSender {
    async fn send_at_times(
        mut self,
        start: Instant,
        settings: RunSettings,
        times_us: impl Iterator<Item = u64>,
    ) -> TransferMeasurements {
        let mut measurements = TransferMeasurements::default();
        for time_us in times_us {
            let scheduled_at = start + Duration::from_micros(time_us);
            let deadline = scheduled_at + Duration::from_micros(settings.timeout_us);
            sleep_until(scheduled_at.into()).await;
            let error_name = match timeout_at(deadline.into(), Box::pin(self.send_transfer())).await
            {
                Ok(Ok(())) => None,
                Ok(Err(ClientError::TransactionFailed { error, .. })) => {
                    Some(format_variant_name(&error))
                }
                Ok(Err(error)) => Some(format_variant_name(&error)),
                Err(_) => Some("Timeout".to_owned()),
            };
            if time_us >= settings.warmup_us {
                let latency_us = scheduled_at.elapsed().as_micros() as u64;
                measurements.finality.record_latency(error_name.is_none().then_some(latency_us));
            }
            match error_name {
                None => measurements.final_count += 1,
                Some(name) => *measurements.error_counts.entry(name).or_default() += 1,
            }
        }
        measurements
    }

    async fn send_transfer(&mut self) -> Result<(), ClientError> {
        let (account, recipient, client) = (self.account, self.recipient, &self.client);
        let nonce = match self.next_nonce.take() {
            Some(nonce) => nonce,
            None => read_nonce(client, account).await?,
        };
        let operation =
            OwnerOperation::Transfer { recipient, asset: QUOTE_ASSET, amount: Amount(1) };
        let command = OwnerCommand::new(account, nonce, operation);
        let transaction = sign_owner_command(&*self.signer, client.get_chain_id(), command);
        let result = client.submit_transaction(transaction).await;
        self.next_nonce = match result {
            Ok(_) => Some(nonce + 1),
            // Nothing was sent.
            Err(ClientError::Unavailable { .. }) => Some(nonce),
            Err(_) => None,
        };
        result.map(drop)
    }
}
