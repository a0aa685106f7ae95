//! One WebSocket client: its requests, its subscriptions, their replay, and its writes.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bexley_api::{ApiError, ApiResult, ClientMessage, ErrorCode, MessageBody, Topic};
use futures_util::future::{BoxFuture, FutureExt, OptionFuture, join_all};
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{Instant, interval_at, sleep_until},
};
use tokio_tungstenite::tungstenite::Message;

use super::{
    hub::{Content, Delivery, MAX_LAG},
    item::Item,
    replay::{REPLAY_PAGE_WEIGHT, ReplayPage, read_replay_page},
    socket::{CloseCause, Socket},
    submissions::Submissions,
};
use crate::{
    api::SignedBytes,
    limits::{AddressLimits, ByteReservation},
    listener::ClientConnection,
    state::SharedState,
};

pub const MAX_SUBSCRIPTION_COUNT: usize = 1_024;
const MAX_MESSAGES_PER_READ: usize = 64;
const MAX_DELIVERIES_PER_WRITE: usize = 256;
/// A relay that fails over resumes thousands of topics at once, and most need an empty page.
const MAX_RELAY_PAGE_COUNT: usize = 256;
const REPLAY_RETRY_DELAY: Duration = Duration::from_millis(10);
pub const PING_INTERVAL: Duration = Duration::from_secs(20);

type LimitedPage = (ReplayPage, Option<ByteReservation>);
type PageResults = Vec<ApiResult<LimitedPage>>;

static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(0);

struct Connection<'a> {
    id: u64,
    state: &'a SharedState,
    limits: &'a Arc<AddressLimits>,
    socket: Socket,
    submissions: Submissions<'a>,
    /// The immediate answers to the messages that `handle_messages` is reading.
    refusals: Vec<Message>,
    queue: UnboundedSender<Delivery>,
    /// Each subscription's last sent position, or `None` while it is in `replays`.
    positions: HashMap<Topic, Option<u64>>,
    replays: VecDeque<Replay>,
    /// Reads a page of each of this many first replays. Deliveries wait meanwhile, because a page may
    /// lack them.
    page_read: Option<(usize, BoxFuture<'a, PageResults>)>,
    /// Set while the address is over a limit.
    next_replay_at: Option<Instant>,
}

struct Replay {
    topic: Topic,
    after: Option<String>,
    needs_confirmation: bool,
}

pub async fn serve_connection(state: SharedState, client: Arc<ClientConnection>, socket: Socket) {
    let (queue, deliveries) = unbounded_channel();
    let mut connection = Connection {
        id: NEXT_CONNECTION_ID.fetch_add(1, Relaxed),
        state: &state,
        limits: &client.limits,
        socket,
        submissions: Submissions::new(&*state.backend, &client.limits),
        refusals: Vec::new(),
        queue,
        positions: HashMap::new(),
        replays: VecDeque::new(),
        page_read: None,
        next_replay_at: None,
    };
    let Err(close_cause) = connection.run_loop(deliveries).await;
    for &topic in connection.positions.keys() {
        connection.state.feeds.hub.remove_subscriber(topic, connection.id);
    }
    let Connection { submissions, socket, .. } = connection;
    let close_socket = async move {
        if let CloseCause::Refused { reason } = close_cause {
            tracing::debug!(reason, "dropping a WebSocket client");
            socket.close(reason).await;
        }
    };
    // The refused orders must not wait for the close frame's timeout.
    tokio::join!(submissions.finish_relays(), close_socket);
}

impl Connection<'_> {
    async fn run_loop(
        &mut self,
        mut queue: UnboundedReceiver<Delivery>,
    ) -> Result<std::convert::Infallible, CloseCause> {
        let mut ping_timer = interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
        let mut deliveries = Vec::new();
        loop {
            let is_reading = self.page_read.is_some();
            let has_capacity = self.submissions.has_capacity();
            let replay_delay = OptionFuture::from(self.next_replay_at.map(sleep_until));
            tokio::select! {
                Some((answers, _reservations)) = self.submissions.receive_answers() => {
                    self.write_messages(answers).await?;
                }
                _ = queue.recv_many(&mut deliveries, MAX_DELIVERIES_PER_WRITE), if !is_reading => {
                    self.send_deliveries(&mut deliveries).await?;
                }
                message = self.socket.read_message(), if has_capacity => self.handle_messages(message?).await?,
                _ = replay_delay, if !is_reading && !self.replays.is_empty() => self.start_page_read(),
                Some(results) = OptionFuture::from(self.page_read.as_mut().map(|(_, read)| read)) => {
                    self.send_pages(results).await?;
                }
                _ = ping_timer.tick() => self.write_messages([Message::Ping(Default::default())]).await?,
            }
        }
    }

    /// Handles `first` and the messages that have arrived after it, so that their answers share a write.
    async fn handle_messages(&mut self, first: Message) -> Result<(), CloseCause> {
        self.handle_message(first).await?;
        for _ in 1..MAX_MESSAGES_PER_READ {
            // Buffered messages are always ready, and this thread has other tasks.
            tokio::task::consume_budget().await;
            let read = self.submissions.has_capacity().then(|| self.socket.read_message());
            let Some(message) = read.and_then(FutureExt::now_or_never) else { break };
            self.handle_message(message?).await?;
        }
        match std::mem::take(&mut self.refusals) {
            refusals if refusals.is_empty() => Ok(()),
            refusals => self.write_messages(refusals).await,
        }
    }

    async fn handle_message(&mut self, message: Message) -> Result<(), CloseCause> {
        match message {
            Message::Text(_) | Message::Binary(_) => {}
            // Each ping queues a pong, even if the client does not read.
            Message::Ping(_) if self.limits.pings.take_weight(1).is_err() => {
                return Err(CloseCause::Refused { reason: "rate_limited" });
            }
            Message::Pong(_) => {
                self.pace_unweighted_message().await;
                return Ok(());
            }
            _ => return Ok(()),
        }
        let (topic, result) = match serde_json::from_slice(&message.into_data()) {
            Ok(ClientMessage::Subscribe { topic, after }) => match self.subscribe(topic.0, after) {
                Ok(()) => return Ok(()),
                Err(error) => (Some(topic.0), Err(error)),
            },
            Ok(ClientMessage::Unsubscribe { topic }) => (Some(topic.0), Ok(())),
            Ok(ClientMessage::Submit { id, borsh }) => {
                self.refusals
                    .extend(self.submissions.submit_request(id, SignedBytes { borsh }).await);
                return Ok(());
            }
            Err(error) => (None, Err(ApiError::for_argument(error))),
        };
        self.pace_unweighted_message().await;
        self.end_subscription(topic, result).await
    }

    /// No refusal stops a flood of such messages, so it is delayed.
    async fn pace_unweighted_message(&mut self) {
        if !self.limits.is_relay {
            self.limits.wait_for_lookup(1).await;
        }
    }

    fn subscribe(&mut self, topic: Topic, after: Option<String>) -> ApiResult<()> {
        self.limits.reads.take_weight(1)?;
        self.remove_subscription(topic);
        if self.positions.len() == MAX_SUBSCRIPTION_COUNT && !self.limits.is_relay {
            return Err(describe_subscription_limit());
        }
        self.state.feeds.hub.add_subscriber(topic, self.id, self.queue.clone());
        self.positions.insert(topic, None);
        self.replays.push_back(Replay { topic, after, needs_confirmation: true });
        Ok(())
    }

    fn remove_subscription(&mut self, topic: Topic) {
        if let Some(position) = self.positions.remove(&topic) {
            self.state.feeds.hub.remove_subscriber(topic, self.id);
            self.page_read
                .take_if(|(count, _)| self.replays.range(..*count).any(|it| it.topic == topic));
            // A relay can have 100,000 replays, and none of this topic.
            if position.is_none() {
                self.replays.retain(|replay| replay.topic != topic);
            }
        }
    }

    async fn end_subscription(
        &mut self,
        topic: Option<Topic>,
        result: ApiResult<()>,
    ) -> Result<(), CloseCause> {
        topic.inspect(|topic| self.remove_subscription(*topic));
        let body = result.map_or_else(MessageBody::Error, |()| MessageBody::Unsubscribed);
        self.write_items([Item::for_notice(topic, body)]).await
    }

    /// Reads one page of a replay, so that a long one does not hold up the other subscriptions.
    fn start_page_read(&mut self) {
        let max_count = if self.limits.is_relay { MAX_RELAY_PAGE_COUNT } else { 1 };
        let reads = Vec::from_iter(self.replays.iter().take(max_count).map(|replay| {
            let (state, limits) = (self.state.clone(), self.limits.clone());
            read_limited_page(state, limits, replay.topic, replay.after.clone())
        }));
        let (count, read) =
            (reads.len(), self.limits.run_read(REPLAY_PAGE_WEIGHT, join_all(reads)));
        let read = read.map(|results| results.unwrap_or_else(|error| vec![Err(error)]));
        self.page_read = Some((count, read.boxed()));
    }

    async fn send_pages(&mut self, results: PageResults) -> Result<(), CloseCause> {
        (self.page_read, self.next_replay_at) = (None, None);
        for result in results {
            if result.as_ref().is_err_and(|error| error.code == ErrorCode::RateLimited) {
                let delay = self.limits.reads.get_delay() + REPLAY_RETRY_DELAY;
                self.next_replay_at = Some(Instant::now() + delay);
                break;
            }
            self.send_page(result).await?;
        }
        Ok(())
    }

    /// `result` is that of the first replay.
    async fn send_page(&mut self, result: ApiResult<LimitedPage>) -> Result<(), CloseCause> {
        let Replay { topic, needs_confirmation, .. } =
            self.replays.pop_front().expect("the caller checks for a replay");
        let (page, _reservation) = match result {
            Ok(page) => page,
            Err(error) => return self.end_subscription(Some(topic), Err(error)).await,
        };
        if page.next_cursor.is_some() {
            let after = page.next_cursor;
            self.replays.push_back(Replay { topic, after, needs_confirmation: false });
        } else {
            self.positions.insert(topic, Some(page.get_end_position()));
        }
        let confirmation =
            needs_confirmation.then(|| Item::for_notice(Some(topic), MessageBody::Subscribed));
        self.write_items(confirmation.into_iter().chain(page.items)).await
    }

    async fn send_deliveries(&mut self, deliveries: &mut Vec<Delivery>) -> Result<(), CloseCause> {
        let (deadline, mut messages) = (deliveries[0].deadline, Vec::new());
        for Delivery { topic, content, .. } in deliveries.drain(..) {
            // A pending replay reads these items from the history.
            let Some(Some(position)) = self.positions.get_mut(&topic) else { continue };
            let items = match content {
                Content::Items(items) => items,
                Content::Reset => {
                    self.positions.insert(topic, None);
                    let replay = Replay { topic, after: None, needs_confirmation: false };
                    self.replays.push_back(replay);
                    continue;
                }
                Content::Error(error) => {
                    self.remove_subscription(topic);
                    let body = MessageBody::Error(ApiError::clone(&error));
                    messages.push(Message::Text(Item::for_notice(Some(topic), body).text));
                    continue;
                }
            };
            for item in items.iter() {
                if item.position > *position {
                    messages.push(Message::Text(item.text.clone()));
                    *position = if item.has_cursor { item.position } else { *position };
                }
            }
        }
        self.socket.write_messages(messages, deadline).await
    }

    async fn write_items(
        &mut self,
        items: impl IntoIterator<Item = Item>,
    ) -> Result<(), CloseCause> {
        let messages: Vec<_> = items.into_iter().map(|item| Message::Text(item.text)).collect();
        self.write_messages(messages).await
    }

    async fn write_messages(
        &mut self,
        messages: impl IntoIterator<Item = Message>,
    ) -> Result<(), CloseCause> {
        self.socket.write_messages(messages, Instant::now() + MAX_LAG).await
    }
}

pub fn describe_subscription_limit() -> ApiError {
    let message = format!("a connection has at most {MAX_SUBSCRIPTION_COUNT} topics");
    ApiError::new(ErrorCode::TooManySubscriptions, message)
}

async fn read_limited_page(
    state: SharedState,
    limits: Arc<AddressLimits>,
    topic: Topic,
    after: Option<String>,
) -> ApiResult<LimitedPage> {
    let page = read_replay_page(&state, &limits, topic, after.as_deref()).await?;
    let byte_count = page.items.iter().map(|item| item.text.len()).sum();
    limits.charge_read_bytes(byte_count);
    Ok((page, limits.reserve_bytes(byte_count)?))
}
