//! One WebSocket to a gateway, for a part of the topics. After a failure, it subscribes to each at the
//! next gateway, from its last cursor.

use std::{
    convert::Infallible,
    error::Error,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::http::uri::Authority;
use bexley_api::{ApiError, ErrorCode, Topic, TopicName};
use foldhash::{HashMap, HashSet};
use futures_util::{SinkExt, StreamExt};
use serde_json::json;
use tokio::{
    net::TcpStream,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{MissedTickBehavior, interval, sleep, timeout},
};
use tokio_tungstenite::{client_async, tungstenite::Message};
use tokio_util::io::InspectReader;

use super::{
    channels::Channels,
    item::{Envelope, RelayedItem},
    pages::is_transient,
};

/// A gateway serves a connection with one thread at a time. Half of them are for each chain, because
/// either can be stale by itself.
const SHARED_LINK_COUNT: usize = 8;
/// A `book_orders` snapshot can occupy its connection for seconds, so those topics have their own.
const BOOK_ORDERS_LINK_COUNT: usize = 4;
pub const LINK_COUNT: usize = SHARED_LINK_COUNT + BOOK_ORDERS_LINK_COUNT;
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A gateway that sends no byte for this many ticks, not even of a pong, has failed.
const MAX_SILENT_TICK_COUNT: u32 = 15;
const PING_TICK_COUNT: u32 = 3;
/// A gateway that lacks a cursor for this many ticks is too far behind the previous one.
const MAX_RETRY_COUNT: u32 = 10;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

type LinkError = Box<dyn Error + Send + Sync>;

pub enum Command {
    Subscribe(Topic),
    Unsubscribe(Topic),
}

pub struct Link {
    commands: UnboundedSender<Command>,
    gateway_index: AtomicUsize,
    is_connected: AtomicBool,
}

/// Aggregated trades use the link of their market's book, so that the two reach a client in one write.
pub fn select_link(topic: Topic) -> usize {
    if let Topic::BookOrders(market) = topic {
        return SHARED_LINK_COUNT + usize::from(market.0) % BOOK_ORDERS_LINK_COUNT;
    }
    let is_with_books = topic.is_of_order_log() || matches!(topic, Topic::AggregatedTrades(_));
    (topic.get_subject() as usize * 2 + usize::from(is_with_books)) % SHARED_LINK_COUNT
}

impl Link {
    pub fn new(commands: UnboundedSender<Command>) -> Self {
        Self { commands, gateway_index: 0.into(), is_connected: false.into() }
    }

    pub fn send_command(&self, command: Command) {
        // The task ends only with the relay.
        let _ = self.commands.send(command);
    }

    pub fn get_gateway_index(&self) -> usize {
        self.gateway_index.load(Relaxed)
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected.load(Relaxed)
    }
}

pub async fn run_link(
    channels: Arc<Channels>,
    link_index: usize,
    mut commands: UnboundedReceiver<Command>,
) {
    let (link, mut was_reported) = (&channels.links[link_index], false);
    for (gateway_index, gateway) in channels.pages.gateways.iter().enumerate().cycle() {
        link.gateway_index.store(gateway_index, Relaxed);
        while commands.try_recv().is_ok() {}
        let (sender, requests) = unbounded_channel();
        let mut session = Session::new(&channels, sender);
        channels.suspend_link(link_index).into_iter().for_each(|topic| session.subscribe(topic));
        let Err(error) = session.follow_gateway(gateway, link, requests, &mut commands).await;
        link.is_connected.store(false, Relaxed);
        channels.suspend_link(link_index);
        if session.has_items || !std::mem::replace(&mut was_reported, true) {
            tracing::warn!(%gateway, link_index, %error, "changing to the next gateway");
        }
        sleep(RECONNECT_DELAY).await;
    }
}

/// The state of one connection.
struct Session<'a> {
    channels: &'a Channels,
    requests: UnboundedSender<Message>,
    /// With the number of `unknown_cursor` errors of each.
    subscriptions: HashMap<Topic, u32>,
    /// The topics that wait for the next tick.
    retries: HashSet<Topic>,
    /// The unanswered `unsubscribe` requests. Messages before an answer are of the old subscription.
    unsubscribe_counts: HashMap<Topic, u32>,
    has_items: bool,
}

impl<'a> Session<'a> {
    fn new(channels: &'a Channels, requests: UnboundedSender<Message>) -> Self {
        let (subscriptions, retries, unsubscribe_counts, has_items) = Default::default();
        Self { channels, requests, subscriptions, retries, unsubscribe_counts, has_items }
    }

    async fn follow_gateway(
        &mut self,
        gateway: &Authority,
        link: &Link,
        mut requests: UnboundedReceiver<Message>,
        commands: &mut UnboundedReceiver<Command>,
    ) -> Result<Infallible, LinkError> {
        let check = timeout(CONNECT_TIMEOUT, self.channels.pages.check_chain(gateway));
        check.await?.map_err(|error| error.message)?;
        // No pong can pass a long message, so any byte ends a silence.
        let silent_tick_count = AtomicU32::new(0);
        let connect = async {
            let address = format!("{}:{}", gateway.host(), gateway.port_u16().unwrap_or(80));
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            let stream = InspectReader::new(stream, |_| silent_tick_count.store(0, Relaxed));
            Ok::<_, LinkError>(client_async(format!("ws://{gateway}/v1/stream"), stream).await?)
        };
        let (mut sink, mut messages) = timeout(CONNECT_TIMEOUT, connect).await??.0.split();
        link.is_connected.store(true, Relaxed);
        // The gateway stops reading while it cannot write, so the two directions are independent.
        let write_requests = async {
            let requests = futures_util::stream::poll_fn(|context| requests.poll_recv(context));
            sink.send_all(&mut requests.map(Ok)).await?;
            Err("the session has ended".into())
        };
        let read_messages = async {
            let mut timer = interval(TICK_INTERVAL);
            // A pause of this process is no silence of the gateway.
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while silent_tick_count.load(Relaxed) < MAX_SILENT_TICK_COUNT {
                tokio::select! {
                    message = messages.next() => {
                        if let Message::Text(text) = message.ok_or("the connection is closed")?? {
                            self.handle_message(&text)?;
                        }
                        // Buffered messages are always ready, and this thread has other tasks.
                        tokio::task::consume_budget().await;
                    }
                    Some(command) = commands.recv() => self.handle_command(command),
                    _ = timer.tick() => {
                        let tick_count = silent_tick_count.fetch_add(1, Relaxed) + 1;
                        if tick_count.is_multiple_of(PING_TICK_COUNT) {
                            self.send_request(Message::Ping(Default::default()));
                        }
                        std::mem::take(&mut self.retries).into_iter().for_each(|it| self.subscribe(it));
                    }
                }
            }
            Err("the gateway is silent".into())
        };
        tokio::select! {
            result = write_requests => result,
            result = read_messages => result,
        }
    }

    fn send_request(&self, request: Message) {
        // The receiver ends with the session.
        let _ = self.requests.send(request);
    }

    fn subscribe(&mut self, topic: Topic) {
        if let Some(after) = self.channels.find_last_cursor(topic) {
            self.subscriptions.entry(topic).or_default();
            let request = json!({ "op": "subscribe", "topic": TopicName(topic), "after": after });
            self.send_request(Message::text(request.to_string()));
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            // A second subscription would repeat the items that are in transit.
            Command::Subscribe(topic) if self.subscriptions.contains_key(&topic) => {}
            Command::Subscribe(topic) => self.subscribe(topic),
            Command::Unsubscribe(topic) => {
                self.subscriptions.remove(&topic);
                self.retries.remove(&topic);
                *self.unsubscribe_counts.entry(topic).or_default() += 1;
                let request = json!({ "op": "unsubscribe", "topic": TopicName(topic) });
                self.send_request(Message::text(request.to_string()));
            }
        }
    }

    fn handle_message(&mut self, text: &str) -> Result<(), LinkError> {
        let envelope: Envelope<'_> = serde_json::from_str(text)?;
        let TopicName(topic) =
            envelope.topic.ok_or_else(|| format!("unexpected message {text}"))?;
        if let Some(count) = self.unsubscribe_counts.get_mut(&topic) {
            *count -= u32::from(envelope.kind == "unsubscribed");
            if *count == 0 {
                self.unsubscribe_counts.remove(&topic);
            }
            return Ok(());
        }
        match envelope.kind {
            "subscribed" => self.channels.confirm_subscription(topic),
            "error" => {
                let error = serde_json::from_str(envelope.data.map_or("", |data| data.get()))?;
                return self.handle_error(topic, error);
            }
            _ => {
                self.has_items = true;
                self.channels.append_item(topic, RelayedItem::new(text, &envelope)?);
            }
        }
        Ok(())
    }

    fn handle_error(&mut self, topic: Topic, error: ApiError) -> Result<(), LinkError> {
        let retry_count = self.subscriptions.entry(topic).or_default();
        *retry_count += u32::from(error.code == ErrorCode::UnknownCursor);
        if matches!(error.code, ErrorCode::UnknownCursor | ErrorCode::RateLimited)
            && *retry_count <= MAX_RETRY_COUNT
        {
            self.retries.insert(topic);
        } else if is_transient(&error) {
            return Err(error.message.into());
        } else {
            self.subscriptions.remove(&topic);
            self.channels.close_channel(topic, error);
        }
        Ok(())
    }
}
