//! One WebSocket client: its subscriptions, their replay, and its writes.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bexley_api::{ApiError, ApiResult, ClientMessage, ErrorCode, MessageBody, Topic};
use futures_util::future::OptionFuture;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{Instant, interval_at, sleep_until},
};
use tokio_tungstenite::tungstenite::Message;

use super::{
    hub::{Content, Delivery, MAX_LAG},
    item::Item,
    replay::{ReplayPage, read_replay_page},
    socket::{Closure, Socket},
};
use crate::{
    limits::{AddressLimits, ByteReservation},
    listener::ClientConnection,
    state::SharedState,
};

const MAX_SUBSCRIPTION_COUNT: usize = 1_024;
const MAX_DELIVERIES_PER_WRITE: usize = 256;
const REPLAY_PAGE_WEIGHT: u32 = 4;
const REPLAY_RETRY_DELAY: Duration = Duration::from_millis(10);
const PING_INTERVAL: Duration = Duration::from_secs(20);

struct Connection {
    state: SharedState,
    limits: Arc<AddressLimits>,
    socket: Socket,
    queue: UnboundedSender<Delivery>,
    /// Each subscription's last sent position, or `None` while it is in `replays`.
    positions: HashMap<Topic, Option<u64>>,
    replays: VecDeque<Replay>,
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
    let (limits, (positions, replays)) = (client.limits.clone(), Default::default());
    let mut connection =
        Connection { state, limits, socket, queue, positions, replays, next_replay_at: None };
    let Err(closure) = connection.run_loop(deliveries).await;
    for &topic in connection.positions.keys() {
        connection.state.feeds.hub.remove_subscriber(topic, &connection.queue);
    }
    if let Closure::Refused { reason } = closure {
        tracing::debug!(reason, "dropping a WebSocket client");
        connection.socket.close(reason).await;
    }
}

impl Connection {
    async fn run_loop(
        &mut self,
        mut queue: UnboundedReceiver<Delivery>,
    ) -> Result<std::convert::Infallible, Closure> {
        let mut ping_timer = interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
        let mut deliveries = Vec::new();
        loop {
            tokio::select! {
                _ = queue.recv_many(&mut deliveries, MAX_DELIVERIES_PER_WRITE) => {
                    self.send_deliveries(&mut deliveries).await?;
                }
                message = self.socket.read_message() => self.handle_message(message?).await?,
                _ = OptionFuture::from(self.next_replay_at.map(sleep_until)), if !self.replays.is_empty() => {
                    self.replay_page().await?;
                }
                _ = ping_timer.tick() => {
                    let ping = Message::Ping(Default::default());
                    self.socket.write_messages([ping], Instant::now() + MAX_LAG).await?;
                }
            }
        }
    }

    async fn handle_message(&mut self, message: Message) -> Result<(), Closure> {
        match message {
            Message::Text(_) | Message::Binary(_) => {}
            // Each ping queues a pong, even if the client does not read.
            Message::Ping(_) if self.limits.reads.take_weight(1).is_err() => {
                return Err(Closure::Refused { reason: "rate_limited" });
            }
            _ => return Ok(()),
        }
        let (topic, result) = match serde_json::from_slice(&message.into_data()) {
            Ok(ClientMessage::Subscribe { topic, after }) => match self.subscribe(topic.0, after) {
                Ok(()) => return Ok(()),
                Err(error) => (Some(topic.0), Err(error)),
            },
            Ok(ClientMessage::Unsubscribe { topic }) => (Some(topic.0), Ok(())),
            Err(error) => (None, Err(ApiError::for_argument(error))),
        };
        self.end_subscription(topic, result).await
    }

    fn subscribe(&mut self, topic: Topic, after: Option<String>) -> ApiResult<()> {
        self.limits.reads.take_weight(1)?;
        self.remove_subscription(topic);
        if self.positions.len() == MAX_SUBSCRIPTION_COUNT {
            let message = format!("a connection has at most {MAX_SUBSCRIPTION_COUNT} topics");
            return Err(ApiError::new(ErrorCode::TooManySubscriptions, message));
        }
        self.state.feeds.hub.add_subscriber(topic, self.queue.clone());
        self.positions.insert(topic, None);
        self.replays.push_back(Replay { topic, after, needs_confirmation: true });
        Ok(())
    }

    fn remove_subscription(&mut self, topic: Topic) {
        if self.positions.remove(&topic).is_some() {
            self.state.feeds.hub.remove_subscriber(topic, &self.queue);
            self.replays.retain(|replay| replay.topic != topic);
        }
    }

    async fn end_subscription(
        &mut self,
        topic: Option<Topic>,
        result: ApiResult<()>,
    ) -> Result<(), Closure> {
        topic.inspect(|topic| self.remove_subscription(*topic));
        let body = result.map_or_else(MessageBody::Error, |()| MessageBody::Unsubscribed);
        self.write_items([Item::for_notice(topic, body)]).await
    }

    /// Sends one page, so that a long replay does not hold up the other subscriptions.
    async fn replay_page(&mut self) -> Result<(), Closure> {
        self.next_replay_at = None;
        let Replay { topic, after, .. } = &self.replays[0];
        let read =
            read_limited_page(self.state.clone(), self.limits.clone(), *topic, after.clone());
        let result = self.limits.run_read(REPLAY_PAGE_WEIGHT, read).await.flatten();
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::RateLimited) {
            let delay = self.limits.reads.get_delay() + REPLAY_RETRY_DELAY;
            self.next_replay_at = Some(Instant::now() + delay);
            return Ok(());
        }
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
            let last_item = page.items.iter().rfind(|item| item.has_cursor);
            let position = last_item.map_or(page.start_position, |item| item.position);
            self.positions.insert(topic, Some(position));
        }
        let confirmation =
            needs_confirmation.then(|| Item::for_notice(Some(topic), MessageBody::Subscribed));
        self.write_items(confirmation.into_iter().chain(page.items)).await
    }

    async fn send_deliveries(&mut self, deliveries: &mut Vec<Delivery>) -> Result<(), Closure> {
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

    async fn write_items(&mut self, items: impl IntoIterator<Item = Item>) -> Result<(), Closure> {
        let messages: Vec<_> = items.into_iter().map(|item| Message::Text(item.text)).collect();
        self.socket.write_messages(messages, Instant::now() + MAX_LAG).await
    }
}

async fn read_limited_page(
    state: SharedState,
    limits: Arc<AddressLimits>,
    topic: Topic,
    after: Option<String>,
) -> ApiResult<(ReplayPage, Option<ByteReservation>)> {
    let page = read_replay_page(&state, topic, after.as_deref()).await?;
    let byte_count = page.items.iter().map(|item| item.text.len()).sum();
    limits.charge_read_bytes(byte_count);
    Ok((page, limits.reserve_bytes(byte_count)?))
}
