//! The transactions that wide-area leaders have sent ahead of their proposals, and the compact form of a
//! block that refers to them. It only encodes: a decoded block has its header's `transactions_digest`.
//! See `journal/transaction-bundles.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bexley_consensus::{Broadcast, Hop, Message, Proposal};
use bexley_types::{
    Block, BlockHeader, Digest, Ed25519Signature, ExecutedTransaction, HashDomain, MILLISECOND_US,
    MonotonicTime, NodeKey, SECOND_US, Transaction, TransactionOutcome, hash_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::list_limits::decode_short_list;

/// About 18 KB of transfers, every 25 ms at 5,000 a second. More frames would cost more than they save.
pub(crate) const MIN_BUNDLE_LENGTH: usize = 128;
/// The range of a `transaction_index`.
pub(crate) const MAX_BUNDLE_LENGTH: usize = 256;
/// It fits a keyed payment, and bounds what a reference expands to.
const MAX_TRANSACTION_BYTES: usize = 320;
const LIFETIME_US: u64 = 2 * SECOND_US;
/// A proposal refers only to a newer bundle, so that it outlasts the proposal's transit.
const MAX_REFERRED_AGE_US: u64 = LIFETIME_US / 2;
/// Another leader's bundle took other relays, so a proposal could overtake a newer one.
const MIN_FOREIGN_AGE_US: u64 = 20 * MILLISECOND_US;
const MAX_TRANSACTIONS_PER_SENDER: usize = 16_384;
/// More than a pipeline holds.
const MAX_ENCODING_COUNT: usize = 8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CompactTransaction {
    Inline(Box<Transaction>),
    /// `bundle_index` is into `bundle_ids`.
    Bundled {
        bundle_index: u8,
        transaction_index: u8,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactBody {
    #[borsh(deserialize_with = "decode_short_list")]
    bundle_ids: Vec<Digest>,
    #[borsh(deserialize_with = "decode_short_list")]
    transactions: Vec<(CompactTransaction, TransactionOutcome)>,
}

impl CompactBody {
    pub(crate) fn count_transactions(&self) -> usize {
        self.transactions.len()
    }
}

/// A `Message::Broadcast` of a proposal.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactProposal {
    pub hop: Hop,
    pub header: BlockHeader,
    pub signature: Ed25519Signature,
    pub body: Arc<CompactBody>,
}

impl CompactProposal {
    pub(crate) fn create_message(self, block: Block) -> Message {
        let content = Broadcast::Proposal(Proposal { block, signature: self.signature });
        Message::Broadcast { hop: self.hop, content }
    }
}

/// Returns `None` for a transaction that no bundle may hold.
pub(crate) fn find_bundled_signature(transaction: &Transaction) -> Option<&Ed25519Signature> {
    let (Transaction::Deposit { signature, .. }
    | Transaction::Owner { signature, .. }
    | Transaction::Issuer { signature, .. }
    | Transaction::Keyed { signature, .. }) = transaction
    else {
        return None;
    };
    Some(signature)
}

pub(crate) fn can_bundle(transaction: &Transaction) -> bool {
    find_bundled_signature(transaction).is_some()
        && borsh::object_length(transaction).is_ok_and(|it| it <= MAX_TRANSACTION_BYTES)
}

struct Bundle {
    id: Digest,
    sender: NodeKey,
    stored_at: MonotonicTime,
    transactions: Arc<[Transaction]>,
}

#[derive(Default)]
pub(crate) struct BundleStore {
    /// Oldest first.
    bundles: VecDeque<Bundle>,
    /// By block digest, so that a relay forwards a block as it came.
    encodings: VecDeque<(Digest, Arc<CompactBody>)>,
}

impl BundleStore {
    /// Returns `false` if the bundle is malformed or known, or if `sender` has too many.
    pub fn insert_bundle(
        &mut self,
        now: MonotonicTime,
        sender: NodeKey,
        transactions: &Arc<[Transaction]>,
    ) -> bool {
        self.expire_bundles(now);
        let stored = self.bundles.iter().filter(|it| it.sender == sender);
        if !(MIN_BUNDLE_LENGTH..=MAX_BUNDLE_LENGTH).contains(&transactions.len())
            || stored.map(|it| it.transactions.len()).sum::<usize>() >= MAX_TRANSACTIONS_PER_SENDER
            || !transactions.iter().all(can_bundle)
        {
            return false;
        }
        let id = hash_value(HashDomain::TransactionList, &transactions[..]);
        let is_new = self.find_bundle(&id).is_none();
        let transactions = transactions.clone();
        self.bundles.extend(is_new.then_some(Bundle { id, sender, stored_at: now, transactions }));
        is_new
    }

    pub fn expire_bundles(&mut self, now: MonotonicTime) {
        while self.bundles.pop_front_if(|it| now.get_us_since(it.stored_at) > LIFETIME_US).is_some()
        {
        }
    }

    fn find_bundle(&self, id: &Digest) -> Option<&Bundle> {
        self.bundles.iter().rfind(|bundle| bundle.id == *id)
    }

    /// Returns `None` if a bundle is missing, or the result is not the block of `proposal.header`.
    pub fn decode_block(&mut self, proposal: &CompactProposal) -> Option<Block> {
        let CompactBody { bundle_ids, transactions } = &*proposal.body;
        let bundles: Vec<_> =
            bundle_ids.iter().map(|id| self.find_bundle(id)).collect::<Option<_>>()?;
        let decode_transaction = |(compact, outcome): &(_, TransactionOutcome)| {
            let transaction = match *compact {
                CompactTransaction::Inline(ref transaction) => transaction,
                CompactTransaction::Bundled { bundle_index, transaction_index } => {
                    let bundle = bundles.get(usize::from(bundle_index))?;
                    bundle.transactions.get(usize::from(transaction_index))?
                }
            };
            Some(ExecutedTransaction { transaction: transaction.clone(), outcome: outcome.clone() })
        };
        let executed = transactions.iter().map(decode_transaction).collect::<Option<_>>()?;
        let block = Block::from_parts(proposal.header.clone(), executed).ok()?;
        self.record_encoding(block.get_digest(), proposal.body.clone());
        Some(block)
    }

    fn record_encoding(&mut self, digest: Digest, body: Arc<CompactBody>) {
        self.encodings.truncate(MAX_ENCODING_COUNT - 1);
        self.encodings.push_front((digest, body));
    }

    /// Encodes `block`, which this node proposes, if any of its transactions is in a bundle.
    pub fn encode_own_block(&mut self, now: MonotonicTime, own_key: NodeKey, block: &Block) {
        let executed = block.get_transactions();
        let mut indexes: BTreeMap<_, _> = (executed.iter().enumerate())
            .filter_map(|(index, it)| Some((&find_bundled_signature(&it.transaction)?.0, index)))
            .collect();
        let (mut bundle_ids, mut references) = (Vec::new(), vec![None; executed.len()]);
        for bundle in self.bundles.iter().rev() {
            let age_us = now.get_us_since(bundle.stored_at);
            let Ok(bundle_index) = u8::try_from(bundle_ids.len()) else { break };
            if indexes.is_empty() || age_us > MAX_REFERRED_AGE_US {
                break;
            } else if bundle.sender != own_key && age_us < MIN_FOREIGN_AGE_US {
                continue;
            }
            let remaining_count = indexes.len();
            for (transaction, transaction_index) in bundle.transactions.iter().zip(0..=u8::MAX) {
                if let Some(signature) = find_bundled_signature(transaction)
                    && let Some(&index) = indexes.get(&signature.0)
                    && executed[index].transaction == *transaction
                {
                    indexes.remove(&signature.0);
                    references[index] =
                        Some(CompactTransaction::Bundled { bundle_index, transaction_index });
                }
            }
            bundle_ids.extend((indexes.len() < remaining_count).then_some(bundle.id));
        }
        if !bundle_ids.is_empty() {
            let encode_transaction = |(reference, it): (Option<_>, &ExecutedTransaction)| {
                let create_inline = || CompactTransaction::Inline(Box::new(it.transaction.clone()));
                (reference.unwrap_or_else(create_inline), it.outcome.clone())
            };
            let transactions =
                references.into_iter().zip(executed).map(encode_transaction).collect();
            self.record_encoding(
                block.get_digest(),
                Arc::new(CompactBody { bundle_ids, transactions }),
            );
        }
    }

    /// A leader's repeats take other hops, and carry the whole block.
    pub fn find_compact_form(&self, message: &Message) -> Option<CompactProposal> {
        let Message::Broadcast {
            hop: hop @ (Hop::ToRegionalRelay(_) | Hop::FromRelay),
            content: Broadcast::Proposal(Proposal { block, signature }),
        } = message
        else {
            return None;
        };
        let (_, body) = self.encodings.iter().find(|(digest, _)| *digest == block.get_digest())?;
        let (hop, header) = (hop.clone(), block.get_header().clone());
        Some(CompactProposal { hop, header, signature: *signature, body: body.clone() })
    }
}
