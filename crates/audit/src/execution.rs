//! Re-executes the chain with the ledger, which checks each header's outcomes and state digest,
//! and recomputes each published checkpoint root.

use std::collections::BTreeMap;

use bexley_crypto::NativeCrypto;
use bexley_ledger::{Ledger, SignatureVerifier};
use bexley_types::{
    BlockHeader, BlockHeight, Checkpoint, Digest, SettlementBlock, SettlementContent, Transaction,
    encode_value,
    merkle::{MerkleTree, hash_leaf},
};

use super::{Check, Violation, chain::BlockChecker, report::require};

pub struct ExecutionChecker {
    ledger: Ledger,
    verifier: SignatureVerifier,
    checkpoint_roots: BTreeMap<BlockHeight, Digest>,
    published_height: BlockHeight,
    checkpoint_count: u64,
}

impl ExecutionChecker {
    pub fn new(ledger: Ledger) -> Self {
        Self {
            verifier: SignatureVerifier::new(NativeCrypto::new_shared(), *ledger.get_chain_id()),
            checkpoint_roots: [(BlockHeight(0), ledger.get_genesis().state_root)].into(),
            ledger,
            published_height: BlockHeight(0),
            checkpoint_count: 0,
        }
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn get_checkpoint_count(&self) -> u64 {
        self.checkpoint_count
    }

    fn check_checkpoints(&mut self, header: &BlockHeader) -> Result<(), Violation> {
        if header.checkpoints.started_height == header.height {
            self.checkpoint_roots
                .insert(header.height, compute_checkpoint_root(header, &self.ledger));
        }
        let Some(Checkpoint { height, root }) = header.checkpoints.published else { return Ok(()) };
        let expected = self.checkpoint_roots.get(&height);
        require!(
            expected == Some(&root),
            Checkpoint,
            "height {height} has root {root}, not {expected:?}"
        );
        self.checkpoint_count += u64::from(height > self.published_height);
        self.published_height = height;
        Ok(())
    }
}

pub fn compute_checkpoint_root(header: &BlockHeader, ledger: &Ledger) -> Digest {
    let chunks = std::iter::once(encode_value(header)).chain(ledger.clone().into_chunks());
    MerkleTree::new(chunks.map(|chunk| hash_leaf(&chunk)).collect()).get_root()
}

impl BlockChecker for ExecutionChecker {
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        _: &SettlementContent,
    ) -> Result<(), Violation> {
        for (index, executed) in block.block.get_transactions().iter().enumerate() {
            // `EpochChecker` verifies seals, which depend on the block's earlier transactions.
            if !matches!(executed.transaction, Transaction::Seal { .. }) {
                (self.verifier.verify_transaction(&self.ledger, &executed.transaction)).map_err(
                    |error| {
                        Violation::new(Check::Execution, format!("transaction {index}: {error}"))
                    },
                )?;
            }
        }
        self.ledger
            .apply_finalized_block(block)
            .map_err(|error| Violation::new(Check::Execution, error))?;
        self.check_checkpoints(block.block.get_header())
    }
}
