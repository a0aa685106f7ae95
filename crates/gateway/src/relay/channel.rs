//! One topic's recent items, from which a client joins the published ones without a gap or a duplicate.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use axum::body::Bytes;
use bexley_api::{ApiError, Topic};
use bexley_types::{BookGeneration, MarketId};
use foldhash::HashMap;
use tokio::{sync::watch, time::Instant};

use super::{
    item::{Cursor, ItemKind, RelayedItem},
    pages::SharedPage,
};

/// Covers a reconnection of all clients.
const RETENTION: Duration = Duration::from_secs(10);
const MAX_RETAINED_BYTES: usize = 16 << 20;
/// Clients that start from the same cursor within this time share one read of a gateway.
const PAGE_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub enum Status {
    /// Since this time, no gateway has the subscription.
    Waiting(Instant),
    Live,
    Closed(Arc<ApiError>),
}

/// Each subscriber holds one, which keeps the channel open.
pub type Lease = watch::Receiver<Status>;

/// What a client has received of a topic.
#[derive(Clone, Default)]
pub struct Progress {
    pub cursor: Option<String>,
    /// A gateway's last page showed that the client has every item up to this height.
    pub complete_height: Option<u64>,
    /// Of the last fill that a page had. Until the channel has it, `certified` messages may be older.
    pub fill_height: u64,
}

/// The retained items that a client lacks. It also lacks each later one above `covered_height`.
pub struct Backlog {
    pub frames: Vec<Bytes>,
    pub covered_height: u64,
}

pub struct Channel {
    pub status: watch::Sender<Status>,
    /// The cursor that `items` follow, and the last one. `None` until the first page has come.
    cursors: Option<(Cursor, Cursor)>,
    items: VecDeque<(Instant, RelayedItem)>,
    byte_count: usize,
    /// After a failover, a gateway that lags sends these and earlier certified fills again.
    last_certified: HashMap<MarketId, (BookGeneration, u64)>,
    /// By their `after`.
    pub pages: HashMap<Option<String>, (Instant, SharedPage)>,
    pub leased_at: Instant,
}

impl Channel {
    pub fn new() -> Self {
        let (cursors, items, byte_count, last_certified, pages) = Default::default();
        let leased_at = Instant::now();
        let status = watch::Sender::new(Status::Waiting(leased_at));
        Self { status, cursors, items, byte_count, last_certified, pages, leased_at }
    }

    /// `snapshot` is at `cursor`.
    pub fn start_items(&mut self, cursor: Cursor, snapshot: Option<RelayedItem>) {
        self.cursors = Some((cursor.clone(), cursor));
        self.byte_count = snapshot.as_ref().map_or(0, |item| item.frame.len());
        self.items.extend(snapshot.map(|item| (Instant::now(), item)));
        self.status.send_replace(Status::Waiting(Instant::now()));
    }

    pub fn get_last_cursor(&self) -> Option<&Cursor> {
        self.cursors.as_ref().map(|(_, last)| last)
    }

    /// Returns `false`, changing nothing, if `item` repeats an earlier one.
    pub fn append_item(&mut self, item: &RelayedItem, now: Instant) -> bool {
        let Some((_, last_cursor)) = &mut self.cursors else { return false };
        match item.kind {
            ItemKind::Void => return true,
            ItemKind::Certified(id) => {
                let next = (id.book_generation, id.fill_sequence);
                let last = self.last_certified.entry(id.market).or_default();
                return std::mem::replace(last, next.max(*last)) < next;
            }
            ItemKind::Snapshot if item.is_covered_by(last_cursor.height) => return false,
            ItemKind::Snapshot => {
                let replaced = self.items.pop_back_if(|(_, it)| it.kind == ItemKind::Snapshot);
                self.byte_count -= replaced.map_or(0, |(_, it)| it.frame.len());
            }
            ItemKind::Durable => {}
        }
        item.cursor.iter().for_each(|cursor| last_cursor.clone_from(cursor));
        self.byte_count += item.frame.len();
        self.items.push_back((now, item.clone()));
        if self.byte_count > MAX_RETAINED_BYTES {
            self.remove_old_data(now);
        }
        true
    }

    /// The last item stays, because it may be a current snapshot. One without a cursor stays until the
    /// next cursor is removed, because a client at the previous one may lack it.
    pub fn remove_old_data(&mut self, now: Instant) {
        self.pages.retain(|_, (time, _)| now - *time < PAGE_LIFETIME);
        while let Some(index) = self.items.iter().position(|(_, item)| item.cursor.is_some())
            && index + 1 < self.items.len()
            && (now - self.items[index].0 > RETENTION || self.byte_count > MAX_RETAINED_BYTES)
        {
            for (_, item) in self.items.drain(..=index) {
                self.byte_count -= item.frame.len();
                if let Some(((first_cursor, _), cursor)) = self.cursors.as_mut().zip(item.cursor) {
                    *first_cursor = cursor;
                }
            }
        }
    }

    /// Returns `None` if the client first needs a gateway's page after `progress.cursor`.
    pub fn find_backlog(&self, topic: Topic, progress: &mut Progress) -> Option<Backlog> {
        let (first, last) = self.cursors.as_ref()?;
        let items = || self.items.iter().map(|(_, item)| item);
        let create_backlog = |start_index, covered_height| Backlog {
            frames: items().skip(start_index).map(|item| item.frame.clone()).collect(),
            covered_height,
        };
        // A fill's cursor is no height, and a gateway must check a height that this relay has not seen.
        let height = progress.cursor.as_ref().filter(|_| last.text.parse::<u64>().is_ok());
        let height = height.and_then(|text| text.parse().ok()).filter(|it| *it <= last.height);
        match progress.complete_height.or(height) {
            Some(height) if height >= first.height && progress.fill_height <= last.height => {
                let index = items().rposition(|item| item.is_covered_by(height));
                return Some(create_backlog(index.map_or(0, |index| index + 1), height));
            }
            // A snapshot loses nothing but an account's closed orders.
            Some(_) if topic.has_snapshots() && !matches!(topic, Topic::Orders(_)) => {
                *progress = Progress::default();
            }
            _ => {}
        }
        let start_index = match progress.cursor.as_deref() {
            None if topic.has_snapshots() => {
                items().rposition(|it| it.kind == ItemKind::Snapshot)?
            }
            None => self.items.len(),
            Some(text) if *first.text == *text => 0,
            Some(text) => {
                let has_cursor =
                    |it: &RelayedItem| it.cursor.as_ref().is_some_and(|it| *it.text == *text);
                items().rposition(has_cursor)? + 1
            }
        };
        Some(create_backlog(start_index, 0))
    }
}
