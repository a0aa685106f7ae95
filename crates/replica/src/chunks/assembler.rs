//! A validator's side: verifies, relays, pulls and joins chunks.
//!
//! Each origin has its own assembly per `batch_sequence` and its own memory limit, and only a later
//! header that it signed replaces an assembly. A complete assembly stays until the ledger resolves
//! its batch, to answer pulls and to recognize duplicates.

use std::collections::BTreeMap;

use bexley_crypto::Ed25519Check;
use bexley_types::{CertifiedBatch, MILLISECOND_US, MonotonicTime, NodeKey, decode_value};

use super::{BatchChunk, ChunkHeader, ChunkMessage, send_chunk};
use crate::{BatchDelivery, PeerMessage, budget::Budget, context::Context};

/// Above this, the origin loses its last assembly. Matchers resend whole batches.
pub(super) const MAX_BYTES_PER_ORIGIN: usize = 2 << 20;
const CHUNK_OVERHEAD_BYTES: usize = 512;
const INVALID_CHUNKS_PER_SECOND: u64 = 4;
/// Per origin. Each costs one signature check and at most one decoding.
pub(super) const ASSEMBLIES_PER_SECOND: u64 = 250;
/// Per origin: five times the chunks of 240,000 actions/s.
const RELAYED_BYTES_PER_SECOND: u64 = 32 << 20;
/// Per requester: the batches of the peak load.
pub(super) const PULLED_BYTES_PER_SECOND: u64 = 2 << 20;
/// An incomplete assembly pulls after this time without a new chunk.
pub(super) const PULL_DELAY_US: u64 = 15 * MILLISECOND_US;
/// After these, the fetch of a proposal's payloads is the fallback.
pub(super) const MAX_PULL_ATTEMPT_COUNT: u32 = 3;
const MAX_PENDING_PULL_COUNT: usize = 256;

/// The origin and the `batch_sequence`.
type AssemblyKey = (NodeKey, u64);

struct Assembly {
    header: ChunkHeader,
    chunks: BTreeMap<usize, BatchChunk>,
}

impl Assembly {
    fn count_missing_chunks(&self) -> usize {
        usize::from(self.header.layout.original_count).saturating_sub(self.chunks.len())
    }

    fn decode_batch(&self) -> Option<CertifiedBatch> {
        let chunks = self.chunks.iter().map(|(index, chunk)| (*index, &chunk.bytes[..])).collect();
        let certified: CertifiedBatch =
            decode_value(&self.header.layout.decode_chunks(&chunks)?).ok()?;
        let sequence = certified.batch.get_header().batch_sequence;
        (sequence == self.header.batch_sequence).then_some(certified)
    }
}

/// Returns the memory of an assembly with all of its chunks.
fn count_reserved_bytes(header: &ChunkHeader) -> usize {
    header.layout.count_chunks() * (header.layout.count_chunk_bytes() + CHUNK_OVERHEAD_BYTES)
}

#[derive(Default)]
struct OriginAssemblies {
    by_sequence: BTreeMap<u64, Assembly>,
    reserved_bytes: usize,
}

impl OriginAssemblies {
    fn insert_assembly(&mut self, header: ChunkHeader) {
        self.remove_assembly(header.batch_sequence);
        self.reserved_bytes += count_reserved_bytes(&header);
        self.by_sequence
            .insert(header.batch_sequence, Assembly { header, chunks: BTreeMap::new() });
        while self.reserved_bytes > MAX_BYTES_PER_ORIGIN {
            self.remove_assembly(*self.by_sequence.keys().next_back().expect("bytes are reserved"));
        }
    }

    fn remove_assembly(&mut self, sequence: u64) {
        if let Some(assembly) = self.by_sequence.remove(&sequence) {
            self.reserved_bytes -= count_reserved_bytes(&assembly.header);
        }
    }
}

struct Pull {
    due_at: MonotonicTime,
    attempt_count: u32,
}

pub(crate) struct ChunkAssembler {
    row: Vec<NodeKey>,
    /// Other rows have other relays, so the column holds the chunks that this row lacks.
    pull_peers: Vec<NodeKey>,
    origins: BTreeMap<NodeKey, OriginAssemblies>,
    pulls: BTreeMap<AssemblyKey, Pull>,
    invalid_chunks: Budget<NodeKey>,
    started_assemblies: Budget<NodeKey>,
    relayed_bytes: Budget<NodeKey>,
    pulled_bytes: Budget<NodeKey>,
}

impl ChunkAssembler {
    /// `row` and `column` include this validator.
    pub fn new(row: Vec<NodeKey>, column: Vec<NodeKey>) -> Self {
        Self {
            pull_peers: if column.len() > 1 { column } else { row.clone() },
            row,
            origins: BTreeMap::new(),
            pulls: BTreeMap::new(),
            invalid_chunks: Budget::new(INVALID_CHUNKS_PER_SECOND),
            started_assemblies: Budget::new(ASSEMBLIES_PER_SECOND),
            relayed_bytes: Budget::new(RELAYED_BYTES_PER_SECOND),
            pulled_bytes: Budget::new(PULLED_BYTES_PER_SECOND),
        }
    }

    /// Returns the batch that `chunk` completes. The caller checks that its origin is a matcher.
    pub fn add_chunk(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        chunk: Box<BatchChunk>,
    ) -> Option<BatchDelivery> {
        let ChunkHeader { origin, batch_sequence, sent_at, .. } = chunk.header;
        let (key, index) = ((origin, batch_sequence), chunk.path.leaf_index as usize);
        if !self.admit_chunk(context, sender, &chunk) {
            return None;
        }
        if sender == origin && self.relayed_bytes.has_allowance(context.now, &origin) {
            let byte_count = chunk.bytes.len() + CHUNK_OVERHEAD_BYTES;
            self.relayed_bytes.charge_sender(context.now, origin, byte_count);
            send_chunk(context, self.row.iter().copied(), chunk.clone());
        }
        let assembly = self.origins.get_mut(&origin)?.by_sequence.get_mut(&batch_sequence)?;
        if assembly.chunks.contains_key(&index) {
            return None;
        }
        let missing_count = assembly.count_missing_chunks();
        assembly.chunks.insert(index, *chunk);
        self.pulls.remove(&key);
        if missing_count > 1 && self.pulls.len() < MAX_PENDING_PULL_COUNT {
            let due_at = context.now.add_us(PULL_DELAY_US);
            self.pulls.insert(key, Pull { due_at, attempt_count: 0 });
        }
        let certified = (missing_count == 1).then(|| assembly.decode_batch())??;
        context.increment_counter("batches_assembled_total", 1);
        Some(BatchDelivery { certified, origin, should_relay: false, sent_at })
    }

    fn find_assembly(&self, (origin, sequence): &AssemblyKey) -> Option<&Assembly> {
        self.origins.get(origin)?.by_sequence.get(sequence)
    }

    /// Returns whether the origin signed `chunk`, and starts an assembly for a new header.
    fn admit_chunk(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        chunk: &BatchChunk,
    ) -> bool {
        let header = chunk.header;
        let known = self.find_assembly(&(header.origin, header.batch_sequence));
        let known = known.and_then(|assembly| assembly.chunks.values().next());
        let is_known =
            known.is_some_and(|known| (known.header, known.signature) == (header, chunk.signature));
        let is_stale = known.is_some_and(|known| known.header.sent_at >= header.sent_at);
        let can_start =
            !is_stale && self.started_assemblies.has_allowance(context.now, &header.origin);
        if !(is_known || can_start) || !self.invalid_chunks.has_allowance(context.now, &sender) {
            return false;
        }
        if !chunk.matches_header() || !(is_known || has_valid_signature(context, chunk)) {
            context.increment_counter("chunks_refused_total", 1);
            self.invalid_chunks.charge_sender(context.now, sender, 1);
            return false;
        }
        if !is_known {
            self.started_assemblies.charge_sender(context.now, header.origin, 1);
            self.origins.entry(header.origin).or_default().insert_assembly(header);
        }
        true
    }

    pub fn answer_pull(
        &mut self,
        context: &mut Context<'_>,
        requester: NodeKey,
        (origin, sequence): AssemblyKey,
        chunk_mask: u64,
    ) {
        let assemblies = self.origins.get(&origin);
        let Some(assembly) = assemblies.and_then(|all| all.by_sequence.get(&sequence)) else {
            return;
        };
        // The requester holds the chunks outside `chunk_mask`, and needs only enough to decode.
        let layout = assembly.header.layout;
        let is_requested = |index: &usize| (chunk_mask >> index) & 1 == 1;
        let requested_count = (0..layout.count_chunks()).filter(is_requested).count();
        let requested = assembly.chunks.iter().filter(|(index, _)| is_requested(index));
        for (_, chunk) in
            requested.take(requested_count.saturating_sub(layout.recovery_count.into()))
        {
            if !self.pulled_bytes.has_allowance(context.now, &requester) {
                return;
            }
            let byte_count = chunk.bytes.len() + CHUNK_OVERHEAD_BYTES;
            self.pulled_bytes.charge_sender(context.now, requester, byte_count);
            send_chunk(context, [requester], Box::new(chunk.clone()));
        }
    }

    /// Discards the assemblies below `next_batch_sequence`, and sends the pulls that are due.
    pub fn poll(&mut self, context: &mut Context<'_>, next_batch_sequence: u64) {
        self.origins.retain(|_, assemblies| {
            while let Some((&sequence, _)) =
                assemblies.by_sequence.range(..next_batch_sequence).next()
            {
                assemblies.remove_assembly(sequence);
            }
            !assemblies.by_sequence.is_empty()
        });
        let mut pulls = std::mem::take(&mut self.pulls);
        pulls.retain(|key, pull| {
            let Some(assembly) = self.find_assembly(key) else { return false };
            if context.take_interval(&mut pull.due_at, PULL_DELAY_US) {
                pull.attempt_count += 1;
                self.send_pull(context, assembly);
            }
            pull.attempt_count < MAX_PULL_ATTEMPT_COUNT
        });
        self.pulls = pulls;
    }

    fn send_pull(&self, context: &mut Context<'_>, assembly: &Assembly) {
        let ChunkHeader { origin, batch_sequence, .. } = assembly.header;
        let chunk_mask = assembly.chunks.keys().fold(u64::MAX, |mask, index| mask & !(1 << index));
        let request = ChunkMessage::PullChunks { batch_sequence, origin, chunk_mask };
        let peer = context.environment.choose_peer(&self.pull_peers);
        context.increment_counter("chunk_pulls_total", 1);
        context.send_message(peer, &PeerMessage::BatchChunk(request));
    }
}

fn has_valid_signature(context: &Context<'_>, chunk: &BatchChunk) -> bool {
    context.environment.crypto.verify_ed25519(&Ed25519Check {
        public_key: chunk.header.origin,
        message: chunk.header.create_signing_message(&context.environment.chain_id),
        signature: chunk.signature,
    })
}
