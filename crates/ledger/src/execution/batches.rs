//! Admission of a block's batches. It ends before any receipt is applied.
//!
//! The batches extend the ledger's header chain, and each is allowed by its epoch. A certificate
//! covers its run's earlier headers through that chain, so a block needs one pairing per epoch.

use bexley_types::{BatchRun, Payload, ReceiptBatch};

use crate::{BlockError, Ledger, SignatureVerifier};

impl Ledger {
    pub(super) fn admit_batches(
        &mut self,
        runs: &[BatchRun],
        batches: &[ReceiptBatch],
        mut verifier: Option<&mut SignatureVerifier>,
    ) -> Result<(), BlockError> {
        for (index, batch) in batches.iter().enumerate() {
            let (header, digest) = (batch.get_header(), batch.get_digest());
            let to_block_error = |error| BlockError::InvalidBatch { index, error };
            self.check_batch_header(header, &digest).map_err(to_block_error)?;
            self.globals.replay_record.consume_batch(header, digest).map_err(to_block_error)?;
        }
        let groups =
            batches.chunk_by(|left, right| left.get_header().epoch == right.get_header().epoch);
        if groups.clone().count() != runs.len() {
            return Err(BlockError::InvalidBatchRuns);
        }
        for (index, (run, group)) in runs.iter().zip(groups).enumerate() {
            let last_batch = &group[group.len() - 1];
            let epoch = last_batch.get_header().epoch;
            let view =
                self.globals.epoch_registry.get_epoch(epoch).expect("the header was checked");
            let set = &view.matcher_set;
            if run.epoch != epoch
                || run.batch_count as usize != group.len()
                || run.matcher_set_digest != set.compute_digest()
            {
                return Err(BlockError::InvalidBatchRuns);
            }
            if let Some(verifier) = verifier.as_deref_mut()
                && !verifier.verify_batch_certificate(
                    set,
                    &last_batch.get_digest(),
                    &run.certificate,
                )
            {
                return Err(BlockError::InvalidCertificate { index, epoch });
            }
        }
        Ok(())
    }
}
