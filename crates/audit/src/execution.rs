//! Re-executes the chain with the ledger, which checks each header's outcomes and state digest,
//! and recomputes each published checkpoint root.

use std::collections::BTreeMap;

use bexley_ledger::{Ledger, SignatureVerifier};
use bexley_types::{
    BlockHeader, BlockHeight, Checkpoint, Digest, SettlementBlock, SettlementContent, Transaction,
};

use super::{
    Check, Violation,
    chain::BlockChecker,
    history::{LedgerState, compute_checkpoint_root},
    report::require,
};
use crate::crypto::create_crypto;

pub struct ExecutionChecker {
    ledger: Ledger,
    verifier: SignatureVerifier,
    /// From the height of `published` on.
    checkpoint_roots: BTreeMap<BlockHeight, Digest>,
    published: Option<Checkpoint>,
    checkpoint_count: u64,
    /// The first known height whose rules record open withdrawals.
    first_recording_height: Option<BlockHeight>,
}

fn get_recording_height(ledger: &Ledger) -> Option<BlockHeight> {
    ledger.get_protocol_config().records_open_withdrawals.then(|| ledger.get_height())
}

impl ExecutionChecker {
    /// `root` is that of `state`.
    pub fn new(LedgerState { header, ledger }: LedgerState, root: Digest) -> Self {
        Self {
            verifier: SignatureVerifier::new(create_crypto(), *ledger.get_chain_id()),
            first_recording_height: get_recording_height(&ledger),
            ledger,
            checkpoint_roots: [(header.height, root)].into(),
            published: header.checkpoints.published,
            checkpoint_count: 0,
        }
    }

    /// Returns `None` unless the last block starts a checkpoint.
    pub fn get_last_root(&self) -> Option<Digest> {
        self.checkpoint_roots.get(&self.ledger.get_height()).copied()
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn get_checkpoint_count(&self) -> u64 {
        self.checkpoint_count
    }

    pub fn get_first_recording_height(&self) -> Option<BlockHeight> {
        self.first_recording_height
    }

    fn check_checkpoints(&mut self, header: &BlockHeader) -> Result<(), Violation> {
        if header.checkpoints.started_height == header.height {
            self.checkpoint_roots
                .insert(header.height, compute_checkpoint_root(header, &self.ledger));
        }
        let Some(Checkpoint { height, root }) = header.checkpoints.published else { return Ok(()) };
        if header.checkpoints.published == self.published {
            return Ok(());
        }
        self.checkpoint_roots.retain(|other, _| *other >= height);
        let expected = self.checkpoint_roots.get(&height);
        require!(
            expected == Some(&root),
            Checkpoint,
            "height {height} has root {root}, not {expected:?}"
        );
        self.checkpoint_count += 1;
        self.published = header.checkpoints.published;
        Ok(())
    }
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
        self.first_recording_height =
            self.first_recording_height.or(get_recording_height(&self.ledger));
        self.check_checkpoints(block.block.get_header())
    }
}
