//! Executes the final order log, which defines the genuine batches and each request's result.

use std::collections::BTreeMap;

use bexley_crypto::Ed25519Check;
use bexley_ledger::{Ledger, fixtures::TestGenesis};
use bexley_matching::MatchingEngine;
use bexley_types::{
    AccountId, BlockHeader, BlockHeight, BookGeneration, Digest, Epoch, EpochSeal, LogPayload,
    OrderLogBlock, Payload, ReceiptBatch, Request, RequestAck, RequestResult, SignedRequest,
};

use super::{
    lease::{LeaseChecker, LeaseTerms},
    sessions::SessionChecker,
};
use crate::{
    Coverage,
    report::{CheckResult, create_violation, require},
};

#[derive(Default)]
pub(crate) struct OrderLogChecker {
    pub lease: LeaseChecker,
    /// A closed epoch's log can go on while the next generation's starts.
    engines: BTreeMap<BookGeneration, MatchingEngine>,
    batches: BTreeMap<Digest, (BlockHeight, ReceiptBatch)>,
    first_results: BTreeMap<(AccountId, u64), RequestAck>,
    /// The block that ends each epoch's log.
    last_blocks: BTreeMap<Epoch, (BlockHeight, Digest)>,
}

impl OrderLogChecker {
    pub fn start_generation(&mut self, ledger: Ledger, anchor: &BlockHeader) {
        self.engines.insert(ledger.get_book_generation(), MatchingEngine::new(ledger, anchor));
    }

    /// Returns the height of the block that closed the batch `digest`.
    pub fn find_closing_height(&self, digest: &Digest) -> Option<BlockHeight> {
        self.batches.get(digest).map(|(height, _)| *height)
    }

    pub fn iter_batches(&self) -> impl ExactSizeIterator<Item = &ReceiptBatch> {
        self.batches.values().map(|(_, batch)| batch)
    }

    pub fn find_result(&self, request: &Request) -> Option<&RequestAck> {
        self.first_results.get(&(request.account, request.request_id))
    }

    pub fn check_block(
        &mut self,
        genesis: &TestGenesis,
        finalized: &OrderLogBlock,
        sessions: &mut SessionChecker,
        coverage: &mut Coverage,
    ) -> CheckResult {
        let header = finalized.block.get_header();
        let (height, epoch) = (header.height, header.epoch);
        require!(
            !self.last_blocks.contains_key(&epoch),
            Finality,
            "order log block {height} follows the end of epoch {epoch}"
        );
        if header.ends_epoch() {
            self.last_blocks.insert(epoch, (height, finalized.block.get_digest()));
        }
        let engine = self.engines.get_mut(&BookGeneration::from_log_height(height));
        let engine = engine.expect("the block descends from an anchor");
        let lease_terms = LeaseTerms::from_ledger(engine.get_ledger());
        let result =
            engine.execute_block(&finalized.block, &finalized.payloads).map_err(|error| {
                create_violation!(Agreement, "the reference engine refuses block {height}: {error}")
            })?;
        self.lease.check_log_block(header, lease_terms, &result.list_results(), coverage)?;
        self.batches.extend(
            result.closed_batches.into_iter().map(|batch| (batch.get_digest(), (height, batch))),
        );
        for (payload, results) in finalized.payloads.iter().zip(result.results) {
            let LogPayload::Requests(batch) = payload else { continue };
            for (signed, result) in batch.get_requests().iter().zip(results.to_vec()) {
                if let (Ok(ack), None) = (&result, self.find_result(&signed.request)) {
                    sessions.check_execution(&signed.request, ack, coverage)?;
                }
                self.check_request(genesis, signed, result, coverage)?;
            }
        }
        let generation = BookGeneration::from_log_height(height);
        sessions.check_books(generation, &self.engines[&generation])
    }

    fn check_request(
        &mut self,
        genesis: &TestGenesis,
        SignedRequest { request, signature }: &SignedRequest,
        result: RequestResult,
        coverage: &mut Coverage,
    ) -> CheckResult {
        let message = request.create_signing_message(&genesis.chain_id);
        let check = Ed25519Check { public_key: request.public_key, message, signature: *signature };
        require!(
            genesis.crypto.verify_ed25519(&check),
            Certification,
            "the order log holds {request:?} with an invalid signature"
        );
        let Ok(ack) = result else { return Ok(()) };
        let key = (request.account, request.request_id);
        if let Some(first) = self.first_results.insert(key, ack.clone()) {
            coverage.record_path("client.retry_in_log");
            require!(first == ack, Retries, "request {key:?} gets {first:?} and then {ack:?}");
        }
        Ok(())
    }

    pub fn check_seal(&self, seal: &EpochSeal) -> CheckResult {
        let last_block = (seal.final_log_height, seal.final_log_digest);
        let is_genuine = self.last_blocks.get(&seal.epoch) == Some(&last_block)
            && seal.unresolved_digests.iter().all(|digest| self.batches.contains_key(digest));
        require!(is_genuine, Certification, "{seal:?} does not follow from the order log");
        Ok(())
    }
}
