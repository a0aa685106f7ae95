//! Signs requests ahead of schedule, in parallel, in order and with bounded memory.

use std::{
    sync::{Arc, mpsc},
    thread,
};

use anyhow::Result;
use bexley_client::{Client, Delivery, Session, sign_request};
use bexley_cluster::{Cluster, capacity::Machine};
use bexley_crypto::{Ed25519Signer, NativeCrypto, derive_test_seed};
use bexley_terminal::progress::create_spinner;
use bexley_types::{AccountId, ChainId, Request, SignedRequest};
use rayon::prelude::*;

use super::{
    measurements::RunSettings,
    plan::{PlannedRequest, RequestPlanner},
};

const CHUNK_REQUEST_COUNT: usize = 256;
const QUEUED_REQUEST_BYTES: u64 = 400;
/// Signed requests take at most this part of the machine's memory.
const MEMORY_DIVISOR: u64 = 8;
/// On a slow core.
const SIGNING_COST_US: u64 = 30;
/// Until the queue is full, signing takes every core, also those that nodes on this machine need.
const SIGNING_NICE_INCREMENT: i32 = 19;

fn get_max_queued_request_count() -> u64 {
    Machine::detect().memory_bytes / MEMORY_DIVISOR / QUEUED_REQUEST_BYTES
}

/// Returns the time that it takes to fill the queue, so that signing does not compete with the run.
pub fn estimate_signing_time_us(row_count: u64) -> u64 {
    let cost_us = SIGNING_COST_US.div_ceil(rayon::current_num_threads() as u64);
    row_count.min(get_max_queued_request_count()) * cost_us
}

pub struct AccountKeys {
    chain_id: ChainId,
    /// Indexed by `AccountId`.
    signers: Vec<Option<Arc<dyn Ed25519Signer>>>,
}

impl AccountKeys {
    /// Deriving a key costs as much as a signature, so it happens before the run.
    pub fn derive(cluster: &Cluster, account_row_counts: &[u32]) -> Self {
        let _spinner = create_spinner("Deriving account keys");
        let (crypto, seed) = (NativeCrypto::new_shared(), cluster.manifest.account_seed);
        let derive_signer = |(index, row_count): (usize, &u32)| {
            (*row_count > 0).then(|| {
                crypto.create_ed25519_signer(&derive_test_seed(seed, AccountId(index as u32)))
            })
        };
        let signers = account_row_counts.par_iter().enumerate().map(derive_signer).collect();
        Self { chain_id: cluster.genesis.compute_chain_id(), signers }
    }

    /// Overwrites `request.public_key`.
    pub fn sign_request(&self, mut request: Request) -> SignedRequest {
        let signer =
            self.signers[request.account.0 as usize].as_deref().expect("the account is active");
        request.public_key = signer.get_public_key();
        sign_request(signer, &self.chain_id, request)
    }
}

type SignedChunk = Vec<(PlannedRequest, SignedRequest)>;

/// Yields the planner's requests with their signatures, in order.
pub fn sign_requests(
    mut planner: RequestPlanner,
    keys: Arc<AccountKeys>,
    settings: RunSettings,
    client: &Client,
) -> impl Iterator<Item = Result<SignedChunk>> + use<> {
    let book_generation = client.get_book_generation();
    let mut session =
        client.has_sessions().then(|| Session::new(client.get_session_id(), Delivery::Presigned));
    let (sender, chunks) =
        mpsc::sync_channel(get_max_queued_request_count() as usize / CHUNK_REQUEST_COUNT);
    thread::spawn(move || {
        let pool = rayon::ThreadPoolBuilder::new()
            .start_handler(|_| _ = rustix::process::nice(SIGNING_NICE_INCREMENT))
            .build()
            .expect("the signing threads start");
        // A random start keeps the IDs of different runs apart.
        let mut next_request_id = rand::random::<u64>() >> 1;
        loop {
            let requests = planner.plan_requests(CHUNK_REQUEST_COUNT);
            let request_count = requests.as_ref().map_or(0, Vec::len);
            let create_request = |planned: PlannedRequest| {
                let planned_at = settings.start_time.add_us(planned.rows[0].time_us);
                next_request_id += 1;
                // With room for the session header.
                let mut actions = Vec::with_capacity(planned.rows.len() + 1);
                actions.extend(planned.rows.iter().map(|row| row.action));
                let mut request = Request {
                    book_generation,
                    account: planned.rows[0].account,
                    public_key: bexley_types::Ed25519PublicKey([0; 32]),
                    request_id: next_request_id,
                    expires_at: planned_at.add_us(settings.timeout_us),
                    actions,
                };
                if let Some(session) = &mut session {
                    session.add_header(&mut request, false, planned_at);
                }
                (planned, request)
            };
            let requests =
                requests.map(|list| list.into_iter().map(create_request).collect::<Vec<_>>());
            let ((chunk_sender, chunk), keys) = (mpsc::sync_channel(1), keys.clone());
            pool.spawn_fifo(move || {
                let sign = |(planned, request)| (planned, keys.sign_request(request));
                chunk_sender.send(requests.map(|list| list.into_iter().map(sign).collect())).ok();
            });
            if sender.send(chunk).is_err() || request_count == 0 {
                return;
            }
        }
    });
    chunks.into_iter().map(|chunk| chunk.recv().expect("each signing job sends its result"))
}
