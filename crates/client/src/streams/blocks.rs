//! Reads settlement blocks, or one market's extracts, at consecutive heights.

use std::{collections::BTreeSet, sync::Arc};

use bexley_types::{
    BlockExtract, BlockHeader, BlockHeight, BlockTransactions, Epoch, FinalHeader, MarketId,
    MatcherSet, SettlementBlock,
    client_protocol::{Response, Subscription},
};
use tokio::sync::watch;

use super::{EventStream, outage::OutageSender, subscriber::Subscriber};
use crate::{Client, ClientError, VerificationError, Verifier, error::match_response};

const BLOCK_QUEUE_CAPACITY: usize = 16;
/// The genesis block is implicit.
pub const FIRST_HEIGHT: BlockHeight = BlockHeight(1);

/// A block with all, none or one market's part of its batches.
pub trait ChainItem: Send + Sync + 'static {
    /// Returns the subscription of a reader without a market.
    fn create_subscription(from_height: BlockHeight) -> Subscription {
        Subscription::Blocks { from_height }
    }

    fn parse_response(response: Response) -> Result<Arc<Self>, ClientError>;
    fn get_header(&self) -> &BlockHeader;
    fn verify_finality(
        &self,
        verifier: &Verifier,
        sets: &[MatcherSet],
    ) -> Result<(), VerificationError>;
}

impl ChainItem for SettlementBlock {
    fn parse_response(response: Response) -> Result<Arc<Self>, ClientError> {
        match_response!(response, Response::Block(block) => block)
    }

    fn get_header(&self) -> &BlockHeader {
        self.block.get_header()
    }

    fn verify_finality(
        &self,
        verifier: &Verifier,
        sets: &[MatcherSet],
    ) -> Result<(), VerificationError> {
        verifier.verify_block(self, sets)
    }
}

impl ChainItem for BlockTransactions {
    fn create_subscription(from_height: BlockHeight) -> Subscription {
        Subscription::Transactions { from_height }
    }

    fn parse_response(response: Response) -> Result<Arc<Self>, ClientError> {
        match response {
            // From a node of wire version 2.
            Response::Block(block) => Ok(Arc::new((&*block).into())),
            response => match_response!(response, Response::BlockTransactions(block) => block),
        }
    }

    fn get_header(&self) -> &BlockHeader {
        self.block.get_header()
    }

    fn verify_finality(
        &self,
        verifier: &Verifier,
        _: &[MatcherSet],
    ) -> Result<(), VerificationError> {
        let (header, proof) = (self.get_header().clone(), self.proof.clone());
        verifier.verify_settlement_header(&FinalHeader { header, proof })
    }
}

impl ChainItem for BlockExtract {
    fn parse_response(response: Response) -> Result<Arc<Self>, ClientError> {
        match_response!(response, Response::BlockExtract(extract) => extract)
    }

    fn get_header(&self) -> &BlockHeader {
        &self.header
    }

    fn verify_finality(
        &self,
        verifier: &Verifier,
        sets: &[MatcherSet],
    ) -> Result<(), VerificationError> {
        verifier.verify_block_extract(self, sets)
    }
}

pub struct ChainReader {
    client: Client,
    subscriber: Subscriber,
    /// `None` selects the item type's own subscription.
    market: Option<MarketId>,
    next_height: BlockHeight,
    /// Gets the height of each item that is read.
    pub progress: Option<watch::Sender<BlockHeight>>,
}

impl ChainReader {
    pub fn new(client: Client, market: Option<MarketId>, from_height: BlockHeight) -> Self {
        let subscriber = Subscriber::new(client.directory.clone());
        Self {
            client,
            subscriber,
            market,
            next_height: from_height.max(FIRST_HEIGHT),
            progress: None,
        }
    }

    /// Readers with different indexes start at different nodes.
    pub fn set_first_node(&mut self, index: usize) {
        self.subscriber.set_node_index(index);
    }

    pub fn set_outage_sender(&mut self, sender: OutageSender) {
        self.subscriber.outage.sender = sender;
    }

    pub fn seek_height(&mut self, height: BlockHeight) {
        self.subscriber.unsubscribe();
        self.next_height = height.max(FIRST_HEIGHT);
    }

    pub async fn fail_over(&mut self, reason: &str) {
        self.subscriber.fail_over(&reason).await;
    }

    pub async fn read_verified<T: ChainItem>(&mut self) -> Arc<T> {
        self.read_item(true).await
    }

    /// Checks only the height, for a search whose result is verified later.
    pub async fn read_unverified(&mut self) -> Arc<BlockExtract> {
        self.read_item(false).await
    }

    async fn read_item<T: ChainItem>(&mut self, is_verified: bool) -> Arc<T> {
        let from_height = self.next_height;
        let subscription = match self.market {
            Some(market) => Subscription::MarketBlocks { market, from_height },
            None => T::create_subscription(from_height),
        };
        loop {
            let response = self.subscriber.receive_response(&subscription).await;
            match self.check_response::<T>(response, is_verified).await {
                Ok(item) => {
                    self.subscriber.record_progress();
                    if is_verified {
                        self.subscriber.record_verified_block(item.get_header());
                    }
                    if let Some(progress) = &self.progress {
                        progress.send_replace(from_height);
                    }
                    self.next_height = BlockHeight(from_height.0.saturating_add(1));
                    return item;
                }
                Err(error) => {
                    tracing::warn!(%error, %from_height, "discarding a node's block");
                    self.subscriber.fail_over(&error).await;
                }
            }
        }
    }

    async fn check_response<T: ChainItem>(
        &self,
        response: Response,
        is_verified: bool,
    ) -> Result<Arc<T>, ClientError> {
        let item = T::parse_response(response)?;
        if item.get_header().height != self.next_height {
            return Err(ClientError::UnexpectedResponse { expected: "the next height" });
        }
        // An item that is not verified now may be later, without its node.
        let node = self.subscriber.get_node();
        self.client.directory.follow_validators(node, item.get_header().epoch).await?;
        if is_verified {
            self.client.verify_item(&item).await?;
        }
        Ok(item)
    }
}

impl Client {
    /// Streams every verified settlement block from `from_height`, or from height 1.
    pub fn stream_blocks(&self, from_height: BlockHeight) -> EventStream<Arc<SettlementBlock>> {
        self.stream_items(from_height)
    }

    /// Like [`Self::stream_blocks`], but downloads no receipt batches.
    pub(crate) fn stream_transactions(
        &self,
        from_height: BlockHeight,
    ) -> EventStream<Arc<BlockTransactions>> {
        self.stream_items(from_height)
    }

    fn stream_items<T: ChainItem>(&self, from_height: BlockHeight) -> EventStream<Arc<T>> {
        let mut reader = ChainReader::new(self.clone(), None, from_height);
        EventStream::spawn(BLOCK_QUEUE_CAPACITY, |sender| async move {
            while sender.send(reader.read_verified().await).await.is_ok() {}
        })
    }

    /// Returns the set of `epoch`, if a final header has proven it.
    pub(super) fn find_matcher_set(&self, epoch: Epoch) -> Option<MatcherSet> {
        let ledger = self.directory.get_cached_ledger();
        let genesis_set = std::iter::once(&self.get_genesis().matchers);
        let mut sets = genesis_set.chain(ledger.epochs.iter().map(|view| &view.matcher_set));
        sets.find(|set| set.epoch == epoch).cloned()
    }

    async fn verify_item<T: ChainItem>(&self, item: &Arc<T>) -> Result<(), ClientError> {
        let header = item.get_header();
        let mut result = self.verify_with_cached_sets(item.clone()).await;
        if let Err(VerificationError::UnknownMatcherSet { .. }) = result {
            // This error follows the finality check, so the ledger at this height has the set.
            self.directory.settlement_height.raise_to(header.height);
            self.directory.read_ledger().await?;
            result = self.verify_with_cached_sets(item.clone()).await;
        }
        result?;
        self.directory.settlement_height.raise_to(header.height);
        let known_epoch = self.get_matcher_set().epoch;
        if header.as_settlement().is_some_and(|content| content.matcher_epoch > known_epoch) {
            self.directory.refresh_signal.notify_one();
        }
        Ok(())
    }

    async fn verify_with_cached_sets(
        &self,
        item: Arc<impl ChainItem>,
    ) -> Result<(), VerificationError> {
        let runs = item.get_header().as_settlement().map_or(&[][..], |block| &block.batch_runs);
        let epochs: BTreeSet<_> = runs.iter().map(|run| run.epoch).collect();
        let sets: Vec<_> = epochs.into_iter().filter_map(|e| self.find_matcher_set(e)).collect();
        self.run_verifier(move |verifier| item.verify_finality(verifier, &sets)).await
    }
}
