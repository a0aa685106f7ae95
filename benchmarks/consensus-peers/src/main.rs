//! Measures the consensus CPU time per validator and block of Bexley and of commonware Simplex.
//!
//! All validators of a run share one process, one Tokio runtime and one kind of transport. They
//! sign and verify for real, sync a vote log, and agree on empty blocks. See docs/consensus.md.

mod bexley;
mod measurement;
mod peer;
mod peer_network;
mod transport;

use std::{
    num::{NonZeroU32, NonZeroU64, NonZeroUsize},
    path::PathBuf,
    sync::Arc,
};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use commonware_consensus::simplex::scheme::{
    bls12381_multisig as multisig, bls12381_threshold::standard as threshold, ed25519,
};
use commonware_cryptography::bls12381::primitives::variant::{MinPk, MinSig};
use commonware_runtime::{Runner, tokio as runtime};
use measurement::{BlockCost, Progress};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NAMESPACE: &[u8] = b"consensus-peers";

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Implementation {
    Bexley,
    /// BLS multi-signatures with signatures in G1.
    PeerMultisigMinSig,
    /// BLS multi-signatures with public keys in G1.
    PeerMultisigMinPk,
    PeerEd25519,
    /// BLS threshold signatures in G1. They need a dealer or a distributed key generation.
    PeerThreshold,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "100,250,1000", value_parser = clap::value_parser!(u16).range(4..=1_000))]
    validator_counts: Vec<u16>,
    /// Each round runs these in turn.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "bexley,peer-multisig-min-sig,peer-threshold"
    )]
    implementations: Vec<Implementation>,
    #[arg(long, default_value_t = 3)]
    round_count: u32,
    /// Measured blocks per run.
    #[arg(long, default_value = "16")]
    block_count: NonZeroU64,
    #[arg(long, default_value = "8")]
    thread_count: NonZeroUsize,
    /// Consecutive views of one leader of the peer.
    #[arg(long, default_value = "1")]
    peer_term_length: NonZeroU32,
    /// Holds the vote logs. A RAM disk keeps the device driver's CPU time out of the result.
    #[arg(long, default_value = "/dev/shm")]
    temporary_directory: PathBuf,
}

fn measure_run(
    arguments: &Arguments,
    implementation: Implementation,
    validator_count: u16,
) -> Result<BlockCost> {
    let data_directory = tempfile::tempdir_in(&arguments.temporary_directory)?;
    let config = runtime::Config::new()
        .with_worker_threads(arguments.thread_count.get())
        .with_max_blocking_threads(arguments.thread_count.get())
        .with_storage_directory(data_directory.path());
    runtime::Runner::new(config).start(async |context| {
        let progress = &Arc::new(Progress::new(validator_count.into()));
        let (rng, count) = (&mut commonware_utils::test_rng(), validator_count.into());
        let term_length = arguments.peer_term_length;
        match implementation {
            Implementation::Bexley => bexley::start_validators(progress, data_directory.path())?,
            Implementation::PeerMultisigMinSig => {
                let fixture = multisig::fixture::<MinSig, _>(rng, NAMESPACE, count);
                peer::start_validators(&context, progress, fixture, term_length);
            }
            Implementation::PeerMultisigMinPk => {
                let fixture = multisig::fixture::<MinPk, _>(rng, NAMESPACE, count);
                peer::start_validators(&context, progress, fixture, term_length);
            }
            Implementation::PeerEd25519 => {
                let fixture = ed25519::fixture(rng, NAMESPACE, count);
                peer::start_validators(&context, progress, fixture, term_length);
            }
            Implementation::PeerThreshold => {
                let fixture = threshold::fixture::<MinSig, _>(rng, NAMESPACE, count);
                peer::start_validators(&context, progress, fixture, term_length);
            }
        }
        progress.measure_blocks(arguments.block_count.get()).await
    })
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    // The peer holds a file open for each validator and retained view.
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    println!("validators round implementation        cpu_ms  frames    bytes  run_seconds");
    for &validator_count in &arguments.validator_counts {
        for round in 1..=arguments.round_count {
            for &implementation in &arguments.implementations {
                let BlockCost { cpu_ms, frame_count, byte_count, run_duration } =
                    measure_run(&arguments, implementation, validator_count)?;
                let (name, seconds) = (format!("{implementation:?}"), run_duration.as_secs_f64());
                println!(
                    "{validator_count:>10} {round:>5} {name:<20} {cpu_ms:>7.2} {frame_count:>7.1} \
                     {byte_count:>8.0} {seconds:>12.1}"
                );
            }
        }
    }
    Ok(())
}
