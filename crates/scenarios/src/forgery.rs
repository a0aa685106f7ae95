//! Builds batches and certificates that honest matchers never produce.

use std::sync::Arc;

use anyhow::{Context, Result};
use bexley_cluster::{Cluster, operator::NodeKeys};
use bexley_crypto::{BlsSigner, CryptoProvider, NativeCrypto, SecretSeed};
use bexley_types::{
    AggregateCertificate, BatchBody, BatchHeader, CertifiedBatch, Digest, MatcherSet, MemberIndex,
    Payload, Receipt, ReceiptBatch, ReceiptBody, SignerBitmap, compute_quorum_size,
    create_batch_message,
};

/// A secret key for each member of a matcher set, and the set digest that they sign.
#[derive(Clone)]
pub struct SetKeys {
    pub set_digest: Digest,
    pub signers: Vec<Arc<dyn BlsSigner>>,
}

impl SetKeys {
    /// Reads the members' real keys from the cluster's directory.
    pub fn load(cluster: &Cluster, set: &MatcherSet) -> Result<Self> {
        let load_signer = |node_key| {
            let node = cluster.manifest.nodes.iter().find(|node| node.node_key == node_key);
            let node = node.with_context(|| format!("no node has node_key {node_key}"))?;
            let keys = NodeKeys::for_config(&cluster.load_node_config(node)?).key_directory;
            let seed = keys.read_epoch_seed(set.epoch)?;
            let seed = seed.with_context(|| format!("{} lacks key {}", node.name, set.epoch))?;
            Ok(NativeCrypto.create_bls_signer(&seed))
        };
        let signers = set.members.iter().map(|member| load_signer(member.node_key));
        Ok(Self { set_digest: set.compute_digest(), signers: signers.collect::<Result<_>>()? })
    }

    /// Returns as many keys that no set has registered.
    pub fn create_outsiders(&self) -> Self {
        let create_signer = |_| NativeCrypto.create_bls_signer(&SecretSeed(rand::random()));
        Self { signers: self.signers.iter().map(create_signer).collect(), ..*self }
    }

    pub fn get_quorum_size(&self) -> usize {
        compute_quorum_size(self.signers.len())
    }

    /// Sums one share per entry of `signer_indexes`. The bitmap claims as many members, from 0.
    pub fn certify_with(
        &self,
        batch: &ReceiptBatch,
        signer_indexes: impl IntoIterator<Item = usize>,
    ) -> CertifiedBatch {
        let chain_id = &batch.get_header().chain_id;
        let message = create_batch_message(chain_id, &self.set_digest, &batch.get_digest());
        let sign_message = |index: usize| self.signers[index].sign_message(&message);
        let shares: Vec<_> = signer_indexes.into_iter().map(sign_message).collect();
        let mut signers = SignerBitmap::new(self.signers.len());
        (0..shares.len() as u16).for_each(|index| signers.insert(MemberIndex(index)));
        let sum = NativeCrypto.sum_bls_shares(&shares);
        let signature = sum.and_then(|sum| NativeCrypto.compress_bls_share(&sum));
        let signature = signature.expect("the shares are on the curve");
        CertifiedBatch {
            batch: batch.clone(),
            certificate: AggregateCertificate { signers, signature },
        }
    }

    pub fn certify_with_all(&self, batch: &ReceiptBatch) -> CertifiedBatch {
        self.certify_with(batch, 0..self.signers.len())
    }
}

pub fn build_batch<R: AsRef<[u8]>>(
    header: BatchHeader,
    receipts: impl IntoIterator<Item = R>,
) -> ReceiptBatch {
    let mut body = BatchBody::default();
    for receipt in receipts {
        assert!(body.try_append(receipt.as_ref()), "the receipts exceed MAX_BATCH_BODY_BYTES");
    }
    ReceiptBatch::new(header, body)
}

/// Returns a well-formed batch whose first receipt has another amount. An empty batch, which
/// renews the lease, gets another deadline.
pub fn change_amount(batch: &ReceiptBatch) -> ReceiptBatch {
    let mut receipts: Vec<_> = batch.get_body().iter().map(<[u8]>::to_vec).collect();
    if receipts.is_empty() {
        return change_header(batch, |header| header.deadline = header.deadline.add_us(1));
    }
    let mut receipt = Receipt::decode(&receipts[0]).expect("matchers encode valid receipts");
    match &mut receipt.body {
        ReceiptBody::Fills { fills, .. } => fills[0].price_ticks ^= 1,
        ReceiptBody::Unlock { atoms, .. } | ReceiptBody::Move { atoms, .. } => *atoms ^= 1,
        ReceiptBody::Safeguard { account, .. } => account.0 ^= 1,
    }
    receipts[0] = receipt.encode();
    build_batch(*batch.get_header(), receipts)
}

pub fn change_header(batch: &ReceiptBatch, change: impl FnOnce(&mut BatchHeader)) -> ReceiptBatch {
    let mut header = *batch.get_header();
    change(&mut header);
    ReceiptBatch::new(header, batch.get_body().clone())
}
