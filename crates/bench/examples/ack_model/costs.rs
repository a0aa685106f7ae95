//! The time that each step takes. The replicas report their work through a `CryptoProvider` and through
//! their trace events, so a run does not depend on the speed of the machine that simulates it.

use std::{cell::Cell, fmt::Debug, sync::Arc};

use bexley_crypto::{
    BlsKeySet, BlsSigner, CryptoProvider, Ed25519Check, Ed25519Signer, SecretSeed, SharedCrypto,
};
use bexley_types::{
    BlsPublicKey, BlsShare, BlsSignature, Ed25519PublicKey, SignerBitmap, SigningMessage,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tracing::{
    Level,
    field::{Field, Visit},
};
use tracing_subscriber::{
    Layer,
    filter::filter_fn,
    layer::{Context, SubscriberExt},
    util::SubscriberInitExt,
};

use crate::Options;

const SINGLE_SIGNATURE_US: f64 = 50.0;
const PAIRING_US: f64 = 1_200.0;
const INSPECTION_US: f64 = 0.5;

thread_local! {
    static ACCUMULATED_US: Cell<f64> = const { Cell::new(0.0) };
}

pub fn add_cost(duration_us: f64) {
    ACCUMULATED_US.set(ACCUMULATED_US.get() + duration_us);
}

/// Returns the sum of the costs since the last call.
pub fn take_cost_us() -> f64 {
    ACCUMULATED_US.take()
}

/// Accepts every signature, and adds the cost of its check.
#[derive(Clone)]
pub struct CostedCrypto {
    pub native: SharedCrypto,
    pub signature_us: f64,
}

impl CryptoProvider for CostedCrypto {
    fn create_ed25519_signer(&self, seed: &SecretSeed) -> Arc<dyn Ed25519Signer> {
        self.native.create_ed25519_signer(seed)
    }

    fn is_valid_ed25519_key(&self, _: &Ed25519PublicKey) -> bool {
        true
    }

    fn verify_ed25519(&self, _: &Ed25519Check) -> bool {
        add_cost(SINGLE_SIGNATURE_US);
        true
    }

    fn find_invalid_ed25519(&self, checks: &[Ed25519Check]) -> Vec<usize> {
        add_cost(3.0 * SINGLE_SIGNATURE_US + self.signature_us * checks.len() as f64);
        Vec::new()
    }

    fn create_bls_signer(&self, seed: &SecretSeed) -> Arc<dyn BlsSigner> {
        self.native.create_bls_signer(seed)
    }

    fn verify_possession(&self, _: &BlsPublicKey, _: &SigningMessage, _: &BlsSignature) -> bool {
        true
    }

    fn load_bls_keys(&self, _: &[BlsPublicKey]) -> Option<Arc<dyn BlsKeySet>> {
        Some(Arc::new(self.clone()))
    }

    fn sum_bls_shares(&self, shares: &[BlsShare]) -> Option<BlsShare> {
        self.native.sum_bls_shares(shares)
    }

    fn compress_bls_share(&self, share: &BlsShare) -> Option<BlsSignature> {
        self.native.compress_bls_share(share)
    }
}

impl BlsKeySet for CostedCrypto {
    fn verify_share(&self, _: &SignerBitmap, _: &SigningMessage, _: &BlsShare) -> bool {
        add_cost(PAIRING_US);
        true
    }

    fn verify_signature(&self, _: &SignerBitmap, _: &SigningMessage, _: &BlsSignature) -> bool {
        add_cost(PAIRING_US);
        true
    }
}

#[derive(Clone, Copy)]
struct ExecutionCosts {
    action_us: f64,
}

impl Visit for ExecutionCosts {
    fn record_u64(&mut self, field: &Field, count: u64) {
        match field.name() {
            "executed_count" => add_cost(self.action_us * count as f64),
            "inspected_count" => add_cost(INSPECTION_US * count as f64),
            _ => {}
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}

impl<S: tracing::Subscriber> Layer<S> for ExecutionCosts {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        event.record(&mut { *self });
    }
}

/// Also prints the replicas' warnings.
pub fn subscribe_to_execution(options: &Options) {
    let costs = ExecutionCosts { action_us: options.execution_us };
    let is_execution = filter_fn(|event| event.target().ends_with("matcher::machine"));
    let is_warning = filter_fn(|event| *event.level() <= Level::WARN);
    let warnings = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
    (tracing_subscriber::registry().with(costs.with_filter(is_execution)))
        .with(warnings.with_filter(is_warning))
        .init();
}

pub fn draw_exponential(rng: &mut ChaCha8Rng, mean: f64) -> f64 {
    -mean * (1.0 - rng.random::<f64>()).ln()
}

/// A thread on a virtual core, which its host takes away for random intervals.
#[derive(Clone, Default)]
pub struct Thread {
    pub free_at_us: u64,
    /// Of the current or the next interval without the core.
    stall_start_us: u64,
    stall_end_us: u64,
    pub busy_us: u64,
}

/// What the threads of one machine share.
pub struct Machine {
    pub rng: ChaCha8Rng,
    pub slowdown: f64,
    pub steal_fraction: f64,
    pub mean_stall_us: f64,
}

impl Machine {
    /// Queues `cost_us` of work on `thread` at `start_us`, and returns the time at which it ends.
    pub fn run_work(&mut self, thread: &mut Thread, start_us: u64, cost_us: f64) -> u64 {
        let mut time_us = start_us.max(thread.free_at_us);
        let mut remaining_us = (cost_us * self.slowdown).round() as u64;
        thread.busy_us += remaining_us;
        while self.steal_fraction > 0.0 && time_us + remaining_us >= thread.stall_start_us {
            remaining_us -= thread.stall_start_us.saturating_sub(time_us);
            time_us = time_us.max(thread.stall_end_us);
            let mean_gap_us = self.mean_stall_us * (1.0 / self.steal_fraction - 1.0);
            thread.stall_start_us =
                thread.stall_end_us + draw_exponential(&mut self.rng, mean_gap_us) as u64;
            thread.stall_end_us =
                thread.stall_start_us + draw_exponential(&mut self.rng, self.mean_stall_us) as u64;
        }
        thread.free_at_us = time_us + remaining_us;
        thread.free_at_us
    }
}
