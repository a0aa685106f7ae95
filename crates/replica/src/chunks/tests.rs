use bexley_ledger::fixtures::{assemble_batch, create_unlock_receipt};
use bexley_types::{AccountId, AssetId, BatchHeader, Ed25519PublicKey, SECOND_US, decode_value};

use super::{assembler::*, *};
use crate::{Output, tests::Fixture};

const RELAY: NodeKey = Ed25519PublicKey([1; 32]);
const FORGER: NodeKey = Ed25519PublicKey([2; 32]);
const COLUMN_PEER: NodeKey = Ed25519PublicKey([3; 32]);
/// Gives a batch of about 24 KB.
const RECEIPT_COUNT: u64 = 2_400;

/// One node, which is both the origin and the receiving validator.
struct Harness {
    fixture: Fixture,
    assembler: ChunkAssembler,
}

impl Harness {
    fn new(dissemination: Dissemination) -> Self {
        let mut fixture = Fixture::new();
        fixture.create_context().environment.config.dissemination = dissemination;
        let assembler = ChunkAssembler::new(vec![RELAY, FORGER], vec![COLUMN_PEER; 2]);
        Self { fixture, assembler }
    }

    fn create_batch(&self, batch_sequence: u64, receipt_count: u64) -> CertifiedBatch {
        let zeros = vec![0; size_of::<BatchHeader>()];
        let header = BatchHeader::deserialize(&mut &zeros[..]).unwrap();
        let encode_receipt =
            |sequence| create_unlock_receipt(sequence, AccountId(1), AssetId(0), 1).encode();
        let receipts = (0..receipt_count).map(encode_receipt);
        let batch = assemble_batch(BatchHeader { batch_sequence, ..header }, receipts);
        CertifiedBatch { certificate: self.fixture.genesis.matchers.certify_batch(&batch), batch }
    }

    fn create_chunks(&mut self, batch_sequence: u64, receipt_count: u64) -> Vec<BatchChunk> {
        let certified = self.create_batch(batch_sequence, receipt_count);
        split_batch(&self.fixture.create_context(), &certified).unwrap()
    }

    /// Returns the batches that `chunks` complete.
    fn add_chunks(&mut self, sender: NodeKey, chunks: &[BatchChunk]) -> Vec<CertifiedBatch> {
        let context = &mut self.fixture.create_context();
        let add_chunk =
            |chunk: &BatchChunk| self.assembler.add_chunk(context, sender, chunk.clone().into());
        chunks.iter().filter_map(add_chunk).map(|delivery| delivery.certified).collect()
    }

    fn take_messages(&mut self) -> Vec<(Vec<NodeKey>, ChunkMessage)> {
        let decode_output = |output| match output {
            Output::SendFrame { recipients, frame } => match decode_value(&frame) {
                Ok(PeerMessage::BatchChunk(message)) => Some((recipients, message)),
                _ => None,
            },
            _ => None,
        };
        self.fixture.outputs.drain(..).filter_map(decode_output).collect()
    }

    /// Returns the chunks that answer a pull of `chunk_mask`.
    fn pull_chunks(&mut self, batch_sequence: u64, chunk_mask: u64) -> Vec<BatchChunk> {
        let context = &mut self.fixture.create_context();
        let key = (context.environment.node_key, batch_sequence);
        self.assembler.answer_pull(context, COLUMN_PEER, key, chunk_mask);
        let extract_chunk = |(_, message)| match message {
            ChunkMessage::Chunk(chunk) => Some(*chunk),
            ChunkMessage::PullChunks { .. } => None,
        };
        self.take_messages().into_iter().filter_map(extract_chunk).collect()
    }

    fn advance_time(&mut self, duration_us: u64, next_batch_sequence: u64) {
        self.fixture.now = self.fixture.now.add_us(duration_us);
        self.assembler.poll(&mut self.fixture.create_context(), next_batch_sequence);
    }
}

#[test]
fn chunks_of_4_to_8_kib_deliver_the_batch_once_in_any_order() {
    let mut harness = Harness::new(Dissemination::Chunked);
    let mut chunks = harness.create_chunks(0, RECEIPT_COUNT);
    assert!(chunks.len() > 3 && chunks.iter().all(|it| (4096..8192).contains(&it.bytes.len())));
    chunks.reverse();
    assert_eq!(harness.add_chunks(RELAY, &chunks), [harness.create_batch(0, RECEIPT_COUNT)]);
    assert_eq!(harness.add_chunks(RELAY, &chunks), []);
}

#[test]
fn any_original_count_chunks_restore_an_erasure_coded_batch() {
    for receipt_count in [0, 1, 900, RECEIPT_COUNT, 23_000] {
        let chunks = Harness::new(Dissemination::ErasureCoded).create_chunks(0, receipt_count);
        let original_count = usize::from(chunks[0].header.layout.original_count);
        for window in chunks.windows(original_count) {
            let mut harness = Harness::new(Dissemination::Whole);
            assert_eq!(harness.add_chunks(RELAY, &window[1..]), []);
            assert_eq!(harness.add_chunks(RELAY, window), [harness.create_batch(0, receipt_count)]);
        }
    }
}

#[test]
fn only_a_valid_chunk_from_its_origin_is_relayed() {
    let mut harness = Harness::new(Dissemination::Chunked);
    let mut chunks = harness.create_chunks(0, RECEIPT_COUNT);
    let origin = chunks[0].header.origin;
    chunks[1].bytes[0] ^= 1;
    harness.add_chunks(RELAY, &chunks[2..]);
    harness.add_chunks(origin, &chunks[..2]);
    let recipients = Vec::from_iter(harness.take_messages().into_iter().map(|(peers, _)| peers));
    assert_eq!(recipients, [[RELAY, FORGER]]);
}

#[test]
fn forged_chunks_neither_displace_nor_complete_the_genuine_batch() {
    let forgeries: [fn(&mut BatchChunk); 8] = [
        |chunk| chunk.bytes[0] ^= 1,
        |chunk| chunk.bytes.clear(),
        |chunk| chunk.path.leaf_index ^= 1,
        |chunk| chunk.path.leaf_index = u32::MAX,
        |chunk| chunk.signature.0[0] ^= 1,
        |chunk| chunk.header.sent_at.0 += 1,
        |chunk| chunk.header.layout.original_count = 0,
        |chunk| chunk.header.layout.recovery_count = u8::MAX,
    ];
    for (forge_chunk, genuine_count) in forgeries.iter().flat_map(|it| [(it, 0), (it, 2)]) {
        let mut harness = Harness::new(Dissemination::ErasureCoded);
        let chunks = harness.create_chunks(0, RECEIPT_COUNT);
        let mut forged_chunks = chunks.clone();
        forged_chunks.iter_mut().for_each(forge_chunk);
        harness.add_chunks(RELAY, &chunks[..genuine_count]);
        assert_eq!(harness.add_chunks(FORGER, &forged_chunks), []);
        let batches = harness.add_chunks(RELAY, &chunks[genuine_count..]);
        assert_eq!(batches, [harness.create_batch(0, RECEIPT_COUNT)]);
    }
}

#[test]
fn a_sender_of_invalid_chunks_is_ignored_until_it_repays_its_debt() {
    let mut harness = Harness::new(Dissemination::Chunked);
    let chunks = harness.create_chunks(0, 1);
    let forged_chunk = BatchChunk { bytes: Vec::new(), ..chunks[0].clone() };
    harness.add_chunks(FORGER, &vec![forged_chunk; 100]);
    assert_eq!(harness.add_chunks(FORGER, &chunks), []);
    harness.advance_time(SECOND_US, 0);
    assert_eq!(harness.add_chunks(FORGER, &chunks).len(), 1);
}

#[test]
fn a_replayed_older_header_does_not_replace_an_assembly() {
    let mut harness = Harness::new(Dissemination::Chunked);
    let old_chunks = harness.create_chunks(0, 1);
    let certified = harness.create_batch(0, RECEIPT_COUNT);
    let mut context = harness.fixture.create_context();
    context.wall_time.0 += 1;
    let new_chunks = split_batch(&context, &certified).unwrap();
    assert_eq!(harness.add_chunks(RELAY, &old_chunks).len(), 1);
    assert_eq!(harness.add_chunks(RELAY, &new_chunks[..1]), []);
    assert_eq!(harness.add_chunks(FORGER, &old_chunks), []);
    assert_eq!(harness.add_chunks(RELAY, &new_chunks[1..]), [certified]);
}

#[test]
fn a_stalled_assembly_pulls_just_the_chunks_that_it_needs_from_its_column() {
    for dissemination in [Dissemination::Chunked, Dissemination::ErasureCoded] {
        let [mut requester, mut holder] = [dissemination; 2].map(Harness::new);
        let chunks = holder.create_chunks(0, RECEIPT_COUNT);
        holder.add_chunks(RELAY, &chunks);
        requester.add_chunks(RELAY, &chunks[2..chunks[0].header.layout.original_count.into()]);
        requester.advance_time(PULL_DELAY_US - 1, 0);
        assert!(requester.take_messages().is_empty());
        (0..10).for_each(|_| requester.advance_time(PULL_DELAY_US, 0));
        let pulls = requester.take_messages();
        assert_eq!(pulls.len(), MAX_PULL_ATTEMPT_COUNT as usize);
        let (peers, ChunkMessage::PullChunks { chunk_mask, .. }) = &pulls[0] else {
            panic!("expected PullChunks, found {:?}", pulls[0]);
        };
        let pulled_chunks = holder.pull_chunks(0, *chunk_mask);
        assert_eq!((&peers[..], pulled_chunks.len()), (&[COLUMN_PEER][..], 2));
        assert_eq!(requester.add_chunks(COLUMN_PEER, &pulled_chunks).len(), 1);
    }
}

#[test]
fn pull_responses_stop_at_the_byte_budget() {
    let mut harness = Harness::new(Dissemination::Chunked);
    let chunks = harness.create_chunks(0, RECEIPT_COUNT);
    harness.add_chunks(RELAY, &chunks);
    let pulled_chunks = (0..1_000).flat_map(|_| harness.pull_chunks(0, u64::MAX));
    let byte_count: u64 = pulled_chunks.map(|chunk| chunk.bytes.len() as u64).sum();
    assert!((PULLED_BYTES_PER_SECOND / 2..PULLED_BYTES_PER_SECOND).contains(&byte_count));
}

#[test]
fn an_origin_starts_assemblies_at_a_limited_rate() {
    let mut harness = Harness::new(Dissemination::Chunked);
    let chunks: Vec<_> =
        (0..1_000).flat_map(|sequence| harness.create_chunks(sequence, 1)).collect();
    assert_eq!(harness.add_chunks(RELAY, &chunks).len() as u64, ASSEMBLIES_PER_SECOND + 1);
}

#[test]
fn an_origin_keeps_its_oldest_unresolved_assemblies_within_its_memory_limit() {
    let mut harness = Harness::new(Dissemination::Chunked);
    for sequence in (0..200).rev() {
        let chunks = harness.create_chunks(sequence, RECEIPT_COUNT);
        harness.add_chunks(RELAY, &chunks);
    }
    harness.advance_time(0, 1);
    let count_bytes = |sequence| {
        harness.advance_time(SECOND_US, 1);
        harness.pull_chunks(sequence, u64::MAX).iter().map(|chunk| chunk.bytes.len()).sum()
    };
    let byte_counts: Vec<usize> = (0..200).map(count_bytes).collect();
    assert!(byte_counts[0] == 0 && byte_counts[1] > 0 && byte_counts[199] == 0);
    assert!(byte_counts.iter().sum::<usize>() <= MAX_BYTES_PER_ORIGIN);
}
