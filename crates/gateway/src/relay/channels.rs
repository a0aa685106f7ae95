//! Every topic that a relay follows. The links append items, and the workers get them in batches.

use std::{collections::hash_map::Entry, sync::Arc, time::Duration};

use axum::http::uri::Authority;
use bexley_api::{ApiError, ApiResult, ErrorCode, Topic};
use foldhash::HashMap;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{
        Notify,
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    },
    time::{Instant, sleep},
};

use super::{
    channel::{Backlog, Channel, Lease, Progress, Status},
    item::{Cursor, RelayedItem},
    link::{Command, LINK_COUNT, Link, select_link},
    pages::{PageReader, SharedPage},
};
use crate::feeds::MAX_LAG;

const MAX_TOPIC_COUNT: usize = 500_000;
/// A topic stays subscribed this long after its last client, which may reconnect.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);
/// A market's messages share a socket write if they are in one batch.
const BATCH_DELAY: Duration = Duration::from_millis(1);

/// One topic's part of a batch. A number orders everything that the relay publishes.
#[derive(Default)]
pub struct Delivery {
    pub items: Vec<(u64, RelayedItem)>,
    /// It follows the items, and ends the subscriptions that precede its number.
    pub error: Option<(u64, Arc<ApiError>)>,
}

pub struct Batch {
    pub time: Instant,
    pub deliveries: Vec<(Topic, Delivery)>,
}

#[derive(Default)]
struct State {
    channels: HashMap<Topic, Channel>,
    next_number: u64,
    unpublished: Vec<(Topic, Delivery)>,
}

pub struct Channels {
    state: Mutex<State>,
    has_unpublished: Notify,
    pub links: Vec<Link>,
    pub pages: PageReader,
    runtime: Handle,
}

impl State {
    fn close_channel(&mut self, topic: Topic, error: ApiError) {
        let (channel, error) = (self.channels.remove(&topic), Arc::new(error));
        channel.map(|channel| channel.status.send_replace(Status::Closed(error.clone())));
        let error = Some((self.next_number, error));
        self.unpublished.push((topic, Delivery { error, ..Delivery::default() }));
        self.next_number += 1;
    }
}

impl Channels {
    /// Also returns the commands of each link.
    pub fn new(
        gateways: Vec<Authority>,
        runtime: Handle,
    ) -> (Arc<Self>, Vec<UnboundedReceiver<Command>>) {
        let (senders, receivers): (Vec<_>, _) =
            (0..LINK_COUNT).map(|_| unbounded_channel()).unzip();
        let (links, pages) =
            (senders.into_iter().map(Link::new).collect(), PageReader::new(gateways));
        let (state, has_unpublished) = Default::default();
        (Arc::new(Self { state, has_unpublished, links, pages, runtime }), receivers)
    }

    pub fn count_topics(&self) -> usize {
        self.state.lock().channels.len()
    }

    /// Also returns whether the topic is new, so that a gateway must be read.
    pub fn lease_channel(self: &Arc<Self>, topic: Topic) -> ApiResult<(Lease, bool)> {
        let channels = &mut self.state.lock().channels;
        let is_full = channels.len() >= MAX_TOPIC_COUNT;
        match channels.entry(topic) {
            Entry::Occupied(entry) => Ok((entry.get().status.subscribe(), false)),
            Entry::Vacant(_) if is_full => {
                let message = format!("the relay follows {MAX_TOPIC_COUNT} topics, its limit");
                Err(ApiError::new(ErrorCode::Unavailable, message))
            }
            Entry::Vacant(entry) => {
                self.runtime.spawn(self.clone().open_channel(topic));
                Ok((entry.insert(Channel::new()).status.subscribe(), true))
            }
        }
    }

    /// Nothing else closes a channel that has no cursor yet.
    async fn open_channel(self: Arc<Self>, topic: Topic) {
        let link = &self.links[select_link(topic)];
        let page = match self.pages.read_page(link.get_gateway_index(), topic, None).await {
            Ok(page) => page,
            Err(error) => return self.close_channel(topic, error),
        };
        let height = page.complete_height.unwrap_or_default();
        let cursor = Cursor { text: page.cursor.into(), height };
        if let Some(channel) = self.state.lock().channels.get_mut(&topic) {
            channel.start_items(cursor, page.items.into_iter().next());
            link.send_command(Command::Subscribe(topic));
        }
    }

    pub fn close_channel(&self, topic: Topic, error: ApiError) {
        self.state.lock().close_channel(topic, error);
        self.has_unpublished.notify_one();
    }

    /// Also returns the number of the first item that follows the backlog. The result is `None` if the
    /// channel of `lease` is not live, or if `Channel::find_backlog` has none.
    pub fn find_backlog(
        &self,
        topic: Topic,
        lease: &Lease,
        progress: &mut Progress,
    ) -> Option<(Backlog, u64)> {
        let state = self.state.lock();
        let channel =
            state.channels.get(&topic).filter(|_| matches!(*lease.borrow(), Status::Live));
        Some((channel?.find_backlog(topic, progress)?, state.next_number))
    }

    /// Also returns whether the page is new, so that a gateway must be read.
    pub fn share_page(self: &Arc<Self>, topic: Topic, after: Option<String>) -> (SharedPage, bool) {
        let mut state = self.state.lock();
        let pages = state.channels.get_mut(&topic).map(|channel| &mut channel.pages);
        if let Some((_, page)) = pages.as_ref().and_then(|pages| pages.get(&after)) {
            return (page.clone(), false);
        }
        let (channels, key) = (self.clone(), after.clone());
        let task = self.runtime.spawn(async move {
            let gateway_index = channels.links[select_link(topic)].get_gateway_index();
            channels.pages.read_page(gateway_index, topic, after).await.map(Arc::new)
        });
        let describe_error = |error| Err(ApiError::new(ErrorCode::Internal, error));
        let page = task.map(move |result| result.unwrap_or_else(describe_error)).boxed().shared();
        pages.map(|pages| pages.insert(key, (Instant::now(), page.clone())));
        (page, true)
    }

    /// Returns the cursor from which a link subscribes, or `None` if the channel needs no subscription.
    pub fn find_last_cursor(&self, topic: Topic) -> Option<Arc<str>> {
        Some(self.state.lock().channels.get(&topic)?.get_last_cursor()?.text.clone())
    }

    /// Returns the topics of a link that has no connection, after marking them as waiting.
    pub fn suspend_link(&self, link_index: usize) -> Vec<Topic> {
        let state = self.state.lock();
        let channels =
            state.channels.iter().filter(|(topic, _)| select_link(**topic) == link_index);
        let suspend_channel = |(topic, channel): (&Topic, &Channel)| {
            if matches!(*channel.status.borrow(), Status::Live) {
                channel.status.send_replace(Status::Waiting(Instant::now()));
            }
            *topic
        };
        channels.map(suspend_channel).collect()
    }

    pub fn confirm_subscription(&self, topic: Topic) {
        let state = self.state.lock();
        let channel = state.channels.get(&topic).filter(|it| it.get_last_cursor().is_some());
        channel.map(|channel| channel.status.send_replace(Status::Live));
    }

    pub fn append_item(&self, topic: Topic, item: RelayedItem) {
        let State { channels, next_number, unpublished } = &mut *self.state.lock();
        // An item of a closed channel's subscription can arrive while the next channel waits.
        let channel =
            channels.get_mut(&topic).filter(|it| matches!(*it.status.borrow(), Status::Live));
        if !channel.is_some_and(|channel| channel.append_item(&item, Instant::now())) {
            return;
        }
        if unpublished.is_empty() {
            self.has_unpublished.notify_one();
        }
        match unpublished.last_mut().filter(|(last, it)| *last == topic && it.error.is_none()) {
            Some((_, delivery)) => delivery.items.push((*next_number, item)),
            None => unpublished
                .push((topic, Delivery { items: vec![(*next_number, item)], error: None })),
        }
        *next_number += 1;
    }

    pub async fn publish_batches(self: Arc<Self>, workers: Vec<UnboundedSender<Arc<Batch>>>) {
        loop {
            self.has_unpublished.notified().await;
            sleep(BATCH_DELAY).await;
            let deliveries = std::mem::take(&mut self.state.lock().unpublished);
            let batch = Arc::new(Batch { time: Instant::now(), deliveries });
            // A worker ends only with the relay.
            workers.iter().for_each(|worker| drop(worker.send(batch.clone())));
        }
    }

    /// Closes the channels without a client, and those without a gateway, whose silence would
    /// otherwise mean "no change".
    pub async fn expire_channels(self: Arc<Self>) {
        loop {
            sleep(EXPIRY_INTERVAL).await;
            let (mut state, now, mut expired) = (self.state.lock(), Instant::now(), Vec::new());
            for (&topic, channel) in &mut state.channels {
                channel.remove_old_data(now);
                if channel.status.receiver_count() > 0 {
                    channel.leased_at = now;
                }
                let is_stale = matches!(*channel.status.borrow(), Status::Waiting(time) if now - time > MAX_LAG);
                let is_expired = is_stale || now - channel.leased_at > IDLE_TIMEOUT;
                expired
                    .extend((is_expired && channel.get_last_cursor().is_some()).then_some(topic));
            }
            for topic in expired {
                let message = format!("the relay has had no current gateway for {MAX_LAG:?}");
                let error = ApiError::new(ErrorCode::Unavailable, message);
                state.close_channel(topic, ApiError { reason: Some("stale".into()), ..error });
                self.links[select_link(topic)].send_command(Command::Unsubscribe(topic));
                self.has_unpublished.notify_one();
            }
        }
    }
}
