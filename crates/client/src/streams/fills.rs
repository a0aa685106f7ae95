//! Feeds a [`FillTracker`] from two subscriptions. The final blocks alone give every event except
//! `Void`; the certified receipts make `Certified` arrive earlier.

use std::{sync::Arc, time::Duration};

use bexley_types::{
    BlockExtract, BlockHeight, CertifiedExtract, FillId, MarketId, Tier,
    client_protocol::{Query, Response, Subscription},
};
use tokio::{
    sync::{Mutex, mpsc, watch},
    time::{sleep, timeout},
};

use super::{
    EventStream, FillEvent,
    blocks::{ChainReader, FIRST_HEIGHT},
    extracts::extract_market,
    fill_tracker::{FillTracker, MissingReceipt},
    outage::OutageSender,
    subscriber::Subscriber,
};
use crate::{Client, ClientError, error::match_response, verification::iter_final_receipts};

const EVENT_QUEUE_CAPACITY: usize = 4_096;
/// The backward search doubles its window from this many blocks.
const FIRST_WINDOW_LENGTH: u64 = 64;

/// Where a fill stream starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct FillCursor {
    /// The first fill to deliver. It names the market.
    pub next_fill: FillId,
    /// A height at or before the block of `next_fill`. Without it, the stream searches backward
    /// from the newest block. One that is too high is corrected at the market's next fill.
    pub height_hint: Option<BlockHeight>,
}

impl FillEvent {
    /// Returns the cursor that resumes after this event, if it is final. A `Void` fill has none.
    pub fn get_resume_cursor(&self) -> Option<FillCursor> {
        let height = self.height.filter(|_| self.status != super::FillStatus::Void)?;
        Some(FillCursor { next_fill: self.get_next_fill_id(), height_hint: Some(height) })
    }
}

/// Reads a market's verified extracts, and rewinds when a receipt is missing.
pub(super) struct MarketReader {
    reader: ChainReader,
    start_height: BlockHeight,
    read_timeout: Duration,
}

impl MarketReader {
    pub async fn open(
        client: &Client,
        cursor: FillCursor,
        progress: Option<watch::Sender<BlockHeight>>,
        outages: OutageSender,
    ) -> Self {
        let newest_height = client.directory.settlement_height.get();
        let start_height = cursor.height_hint.unwrap_or(newest_height);
        let mut reader =
            ChainReader::new(client.clone(), Some(cursor.next_fill.market), start_height);
        reader.progress = progress;
        reader.set_outage_sender(outages);
        let read_timeout = client.directory.options.attempt_timeout;
        let mut market_reader = Self { reader, start_height, read_timeout };
        if cursor.height_hint.is_none() {
            market_reader.search_backward(cursor.next_fill).await;
        }
        market_reader
    }

    pub async fn read_block(&mut self) -> Arc<BlockExtract> {
        self.reader.read_verified().await
    }

    /// Restarts on another node, at a height before the missing receipt.
    pub async fn rewind(&mut self, next_fill: FillId, anchor_height: Option<BlockHeight>) {
        self.reader.fail_over("a receipt is missing").await;
        match anchor_height {
            Some(height) => self.reader.seek_height(height),
            None => self.search_backward(next_fill).await,
        }
    }

    /// Seeks the last block before `start_height` with a receipt at or before `fill`, or else the
    /// market's first receipt. The search is unverified: a wrong result causes a `rewind`.
    async fn search_backward(&mut self, fill: FillId) {
        let (mut end, mut window_length) = (self.start_height.0, FIRST_WINDOW_LENGTH);
        let mut is_found = false;
        'windows: while end > FIRST_HEIGHT.0 && !is_found {
            let start = end.saturating_sub(window_length).max(FIRST_HEIGHT.0);
            self.reader.seek_height(BlockHeight(start));
            let timeout_duration = if end - start > 1 { self.read_timeout } else { Duration::MAX };
            for height in (start..end).map(BlockHeight) {
                let Ok(block) = timeout(timeout_duration, self.reader.read_unverified()).await
                else {
                    // The window may start at unavailable blocks, and still have the fill above them.
                    window_length = 1;
                    self.reader.fail_over("a block did not arrive").await;
                    continue 'windows;
                };
                match find_first_fill(&block) {
                    Some(first) if first <= fill => (self.start_height, is_found) = (height, true),
                    Some(_) => self.start_height = self.start_height.min(height),
                    None => {}
                }
            }
            (end, window_length) = (start, window_length.saturating_mul(2));
        }
        self.reader.seek_height(self.start_height);
    }
}

fn find_first_fill(block: &BlockExtract) -> Option<FillId> {
    iter_final_receipts(block).find_map(|found| {
        let (fill_sequence, _) = found.receipt.iter_fills().next()?;
        let (book_generation, market) = (found.batch.book_generation, found.receipt.market);
        Some(FillId { book_generation, market, fill_sequence })
    })
}

struct FillFeed {
    client: Client,
    cursor: FillCursor,
    /// Held while events are sent, which keeps them in order.
    tracker: Mutex<FillTracker>,
    sender: mpsc::Sender<FillEvent>,
    /// Signals each applied block.
    progress: watch::Sender<()>,
}

impl FillFeed {
    async fn update_tracker<T>(&self, update: impl FnOnce(&mut FillTracker) -> T) -> T {
        let mut tracker = self.tracker.lock().await;
        let result = update(&mut tracker);
        for event in tracker.events.drain(..) {
            self.sender.send(event).await.ok();
        }
        result
    }

    async fn follow_blocks(&self, outages: OutageSender) {
        let mut reader = MarketReader::open(&self.client, self.cursor, None, outages).await;
        loop {
            let block = reader.read_block().await;
            let apply = |tracker: &mut FillTracker| {
                (tracker.apply_block(&block), tracker.get_next_final_fill(), tracker.anchor_height)
            };
            match self.update_tracker(apply).await {
                (Ok(()), ..) => self.progress.send_replace(()),
                (Err(MissingReceipt), next_fill, anchor) => reader.rewind(next_fill, anchor).await,
            }
        }
    }

    /// While the market is silent, no gap can expose an omitted receipt, so this asks the matchers.
    async fn check_silent_market(&self) {
        let interval = self.client.directory.options.ledger_refresh_interval;
        loop {
            let next_fill = self.tracker.lock().await.get_next_final_fill();
            sleep(interval).await;
            if self.tracker.lock().await.get_next_final_fill() == next_fill
                && let Some((matched, settlement_height)) =
                    self.client.read_next_matched_fill(next_fill.market).await
            {
                self.tracker.lock().await.record_matcher_position(matched, settlement_height);
                if matched.fill_sequence > 1 && matched > next_fill {
                    sleep(interval).await;
                    let height = self.client.get_next_height();
                    self.tracker.lock().await.expected_position = Some((matched, height));
                }
            }
        }
    }

    /// The next generation's matchers do not know the last fill of a closed one, so this reads whole
    /// blocks. It delays no other event, and ends early at the market's next fill.
    async fn check_closed_generations(&self) {
        let mut progress = self.progress.subscribe();
        let find_height = async || self.tracker.lock().await.find_unchecked_height();
        while progress.changed().await.is_ok() {
            let Some(from_height) = find_height().await else { continue };
            let mut blocks = self.client.stream_blocks(from_height);
            while find_height().await.is_some() {
                let block = tokio::select! {
                    block = blocks.recv() => extract_market(&block, self.cursor.next_fill.market),
                    _ = progress.changed() => continue,
                };
                if self.update_tracker(|tracker| tracker.apply_whole_block(&block)).await.is_err() {
                    break;
                }
            }
        }
    }

    async fn follow_certified_batches(&self) {
        let subscription = Subscription::CertifiedReceipts { market: self.cursor.next_fill.market };
        let mut subscriber = Subscriber::new(self.client.directory.clone());
        let mut progress = self.progress.subscribe();
        loop {
            let response = subscriber.receive_response(&subscription).await;
            match self.verify_certified_extract(response).await {
                Ok(None) => {}
                Ok(Some(extract)) => {
                    subscriber.record_progress();
                    let batch = &extract.batch;
                    while !self.update_tracker(|tracker| tracker.apply_certified_batch(batch)).await
                    {
                        progress.changed().await.ok();
                    }
                }
                Err(error) => subscriber.fail_over(&error).await,
            }
        }
    }

    /// Returns `None` for a retired epoch, whose keys can certify batches that its seal does not
    /// list. The final blocks report that epoch's remaining fills.
    async fn verify_certified_extract(
        &self,
        response: Response,
    ) -> Result<Option<Arc<CertifiedExtract>>, ClientError> {
        let extract = match_response!(response, Response::CertifiedExtract(extract) => extract)?;
        let (epoch, set) = (extract.batch.header.epoch, self.client.get_matcher_set());
        if epoch < set.epoch {
            return Ok(None);
        }
        if epoch > set.epoch {
            self.client.directory.refresh_signal.notify_one();
            return Err(ClientError::NotFound(format!("the matcher set of epoch {epoch}")));
        }
        let verification = self.client.run_verifier(move |verifier| {
            verifier.verify_certified_extract(&extract, &set).and(Ok(Some(extract)))
        });
        Ok(verification.await?)
    }
}

impl Client {
    /// Returns what f + 1 matchers report, with a settlement height that an honest one has executed.
    pub(super) async fn read_next_matched_fill(
        &self,
        market: MarketId,
    ) -> Option<(FillId, BlockHeight)> {
        let directory = &self.directory;
        let min_log_height = directory.log_height.get();
        let query = Query::GetOrderBook { market, max_level_count: 0, min_log_height };
        let parse = |response| {
            let (position, book) = match_response!(
                response, Response::OrderBook { position, book } => (position, book)
            )?;
            let next_fill = book.map(|it| FillId {
                book_generation: position.book_generation,
                market,
                fill_sequence: it.next_fill_sequence,
            });
            Ok((next_fill, position.settlement_height))
        };
        let answers = directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| a.0 == b.0);
        let (next_fill, height) = answers.await.ok()?.into_iter().min()?;
        Some((next_fill?, height))
    }

    /// Streams one market's fills in match order: each `Certified`, and then one final status.
    pub fn stream_fills(&self, cursor: FillCursor) -> EventStream<FillEvent> {
        let mut tracker = FillTracker::new(cursor.next_fill);
        tracker.unchecked_height = cursor.height_hint.unwrap_or(FIRST_HEIGHT);
        let (client, tracker) = (self.clone(), Mutex::new(tracker));
        let (outage_sender, outages) = watch::channel(None);
        let stream = EventStream::spawn(EVENT_QUEUE_CAPACITY, |sender| async move {
            let feed =
                FillFeed { client, cursor, tracker, sender, progress: watch::Sender::new(()) };
            tokio::join!(
                feed.follow_blocks(outage_sender),
                feed.follow_certified_batches(),
                feed.check_silent_market(),
                feed.check_closed_generations()
            );
        });
        EventStream { outages, ..stream }
    }
}
