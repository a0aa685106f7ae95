//! One client's task: its requests, its replays, and the writes that a sweep has left.

use std::{collections::VecDeque, io::ErrorKind, rc::Rc, sync::Arc, time::Duration};

use bexley_api::{
    ApiError, ApiResult, ClientMessage, ErrorCode, MessageBody, ServerMessage, Topic,
};
use futures_util::future::{FutureExt, LocalBoxFuture, OptionFuture};
use tokio::{
    net::TcpStream,
    task::yield_now,
    time::{Instant, interval_at, sleep, sleep_until, timeout},
};
use tokio_tungstenite::tungstenite::{
    Error, Message, WebSocket,
    protocol::{CloseFrame, Role, WebSocketConfig, frame::coding::CloseCode},
};

use super::{
    channel::{Lease, Progress, Status},
    client::{Client, FrameIo},
    item::{encode_frame, encode_notice},
    listener::UpgradedSocket,
    worker::{Subscriber, WorkerState},
};
use crate::{
    feeds::{
        MAX_CLIENT_MESSAGE_BYTES, MAX_LAG, MAX_SUBSCRIPTION_COUNT, PING_INTERVAL,
        REPLAY_PAGE_WEIGHT, describe_subscription_limit,
    },
    limits::RateLimit,
};

const READ_BUFFER_BYTES: usize = 512;
/// Requests and replays wait while more is queued, so a client that does not read holds one page.
const MAX_QUEUED_BYTES: usize = 256 << 10;
const MAX_CURSOR_BYTES: usize = 64;
/// For a channel that is behind the gateway of a page.
const JOIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// What a connection shares with its replay.
struct Context {
    worker: Rc<WorkerState>,
    client: Rc<Client>,
    rate_limit: Arc<RateLimit>,
}

struct Replay {
    topic: Topic,
    progress: Progress,
    lease: Option<Lease>,
    needs_confirmation: bool,
    /// When a page last moved the client's cursor.
    advanced_at: Instant,
}

/// It gives the replay back if that needs another step.
type ReplayStep<'a> = LocalBoxFuture<'a, ApiResult<Option<Replay>>>;

struct Connection<'a> {
    context: &'a Context,
    socket: WebSocket<FrameIo>,
    replays: VecDeque<Replay>,
    step: Option<(Topic, ReplayStep<'a>)>,
}

pub async fn serve_connection(worker: Rc<WorkerState>, client_id: u64, socket: UpgradedSocket) {
    let UpgradedSocket { stream, unread_bytes, peer } = socket;
    let Ok(stream) = TcpStream::from_std(stream) else { return };
    let client = Rc::new(Client::new(client_id, stream));
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_frame_size(Some(MAX_CLIENT_MESSAGE_BYTES))
        .max_message_size(Some(MAX_CLIENT_MESSAGE_BYTES));
    let frame_io = FrameIo(client.clone());
    let socket = WebSocket::from_partially_read(frame_io, unread_bytes, Role::Server, Some(config));
    let context = &Context { worker, client, rate_limit: peer.rate_limit.clone() };
    let mut connection = Connection { context, socket, replays: VecDeque::new(), step: None };
    let is_slow = connection.run_loop().await.is_some();
    let Context { worker, client, .. } = context;
    client.topics.take().into_iter().for_each(|topic| worker.remove_subscriber(topic, client));
    if is_slow {
        client.discard_chunks();
        let frame = CloseFrame { code: CloseCode::Policy, reason: "slow_client".into() };
        let _ = connection.socket.close(Some(frame));
    }
    drop(connection);
    let write_rest = async {
        while client.get_queued_bytes() > 0 && client.stream.writable().await.is_ok() {
            client.write_chunks().ok()?;
        }
        Some(())
    };
    timeout(CLOSE_TIMEOUT, write_rest).await.ok();
}

impl Connection<'_> {
    /// Returns `Some` if the client is too slow, and `None` if the connection has ended.
    async fn run_loop(&mut self) -> Option<()> {
        let Context { client, rate_limit, .. } = self.context;
        let mut ping_timer = interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
        let mut may_have_message = true;
        loop {
            let (has_space, delay) =
                (client.get_queued_bytes() <= MAX_QUEUED_BYTES, rate_limit.get_delay());
            let can_read = has_space && delay.is_zero();
            if can_read
                && self.step.is_none()
                && let Some(replay) = self.replays.pop_front()
            {
                self.step = Some((replay.topic, self.context.advance_replay(replay).boxed_local()));
            }
            let deadline = client.get_deadline();
            if deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                return Some(());
            }
            tokio::select! {
                biased;
                Some(result) = OptionFuture::from(self.step.as_mut().map(|(_, step)| step)) => {
                    let (topic, _) = self.step.take()?;
                    match result {
                        Ok(replay) => self.replays.extend(replay),
                        Err(error) => self.end_subscription(topic, MessageBody::Error(error)),
                    }
                }
                _ = client.stream.writable(), if deadline.is_some() => {
                    client.write_chunks().ok()?;
                    if client.get_queued_bytes() > 0 {
                        yield_now().await;
                    }
                }
                () = std::future::ready(()), if can_read && may_have_message => {
                    may_have_message = self.read_message()?;
                    tokio::task::consume_budget().await;
                }
                _ = client.stream.readable(), if can_read => may_have_message = true,
                () = client.has_leftover.notified() => {}
                _ = ping_timer.tick() => self.socket.send(Message::Ping(Default::default())).ok()?,
                Some(()) = OptionFuture::from(deadline.map(sleep_until)) => {}
                Some(()) = OptionFuture::from((!delay.is_zero()).then(|| sleep(delay))) => {}
            }
        }
    }

    /// Returns whether there was a message, or `None` if the connection has ended.
    fn read_message(&mut self) -> Option<bool> {
        let message = match self.socket.read() {
            Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => return Some(false),
            result => result.ok()?,
        };
        self.context.rate_limit.add_weight(1);
        match message {
            Message::Text(_) | Message::Binary(_) => self.handle_request(&message.into_data()),
            Message::Close(_) => return self.socket.flush().ok().and(None),
            _ => {}
        }
        Some(true)
    }

    fn handle_request(&mut self, bytes: &[u8]) {
        let (id, error) = match serde_json::from_slice(bytes) {
            Ok(ClientMessage::Subscribe { topic, after }) => return self.subscribe(topic.0, after),
            Ok(ClientMessage::Unsubscribe { topic }) => {
                return self.end_subscription(topic.0, MessageBody::Unsubscribed);
            }
            Ok(ClientMessage::Submit { id, .. }) => {
                (Some(id), ApiError::for_argument("a relay takes no request; send it to a gateway"))
            }
            Err(error) => (None, ApiError::for_argument(error)),
        };
        let message =
            ServerMessage { topic: None, cursor: None, id, body: MessageBody::Error(error) };
        let text = serde_json::to_string(&message).expect("a message has a JSON form");
        self.context.client.queue_frames(encode_frame(&text));
    }

    fn subscribe(&mut self, topic: Topic, cursor: Option<String>) {
        self.remove_subscription(topic);
        let topics = &self.context.client.topics;
        let error = if topics.borrow().len() == MAX_SUBSCRIPTION_COUNT {
            describe_subscription_limit()
        } else if cursor.as_ref().is_some_and(|cursor| cursor.len() > MAX_CURSOR_BYTES) {
            ApiError::for_argument(format!("after has over {MAX_CURSOR_BYTES} bytes"))
        } else {
            topics.borrow_mut().insert(topic);
            let (progress, advanced_at) =
                (Progress { cursor, ..Progress::default() }, Instant::now());
            let replay =
                Replay { topic, progress, lease: None, needs_confirmation: true, advanced_at };
            return self.replays.push_back(replay);
        };
        self.end_subscription(topic, MessageBody::Error(error));
    }

    fn remove_subscription(&mut self, topic: Topic) {
        let Context { worker, client, .. } = self.context;
        if client.topics.borrow_mut().remove(&topic) {
            worker.remove_subscriber(topic, client);
            self.replays.retain(|replay| replay.topic != topic);
            self.step.take_if(|(other, _)| *other == topic);
        }
    }

    fn end_subscription(&mut self, topic: Topic, notice: MessageBody) {
        self.remove_subscription(topic);
        self.context.client.queue_frames(encode_notice(Some(topic), notice));
    }
}

impl Context {
    /// Joins the published items, or else sends one page, so that a long replay delays no other topic.
    async fn advance_replay(&self, mut replay: Replay) -> ApiResult<Option<Replay>> {
        let (channels, topic) = (&self.worker.channels, replay.topic);
        let (mut lease, is_new) = match replay.lease.take() {
            Some(lease) => (lease, false),
            None => channels.lease_channel(topic)?,
        };
        self.rate_limit.add_weight(u32::from(is_new) * REPLAY_PAGE_WEIGHT);
        let _ = lease.wait_for(|status| !matches!(status, Status::Waiting(_))).await;
        if let Status::Closed(error) = &*lease.borrow() {
            return Err(ApiError::clone(error));
        }
        // No sweep can run between these two calls.
        if let Some((backlog, first_number)) =
            channels.find_backlog(topic, &lease, &mut replay.progress)
        {
            self.confirm_subscription(&mut replay);
            backlog.frames.into_iter().for_each(|frame| self.client.queue_frames(frame));
            let (client, covered_height) = (self.client.clone(), backlog.covered_height);
            let subscriber = Subscriber { client, first_number, covered_height, _lease: lease };
            self.worker.add_subscriber(topic, subscriber);
            return Ok(None);
        }
        self.send_page(&mut replay).await?;
        Ok(Some(Replay { lease: Some(lease), ..replay }))
    }

    async fn send_page(&self, replay: &mut Replay) -> ApiResult<()> {
        let (page, is_new) =
            self.worker.channels.share_page(replay.topic, replay.progress.cursor.clone());
        self.rate_limit.add_weight(u32::from(is_new) * REPLAY_PAGE_WEIGHT);
        let page = page.await?;
        if replay.progress.complete_height.is_none()
            || replay.progress.cursor.as_ref() != Some(&page.cursor)
        {
            replay.advanced_at = Instant::now();
        } else if replay.advanced_at.elapsed() > MAX_LAG {
            let message = format!("the relay's gateways have differed in height for {MAX_LAG:?}");
            return Err(ApiError::new(ErrorCode::Syncing, message));
        } else {
            sleep(JOIN_RETRY_DELAY).await;
        }
        self.confirm_subscription(replay);
        page.items.iter().for_each(|item| self.client.queue_frames(item.frame.clone()));
        let last_cursor = page.items.iter().rev().find_map(|item| item.cursor.as_ref());
        let last_fill = last_cursor.filter(|cursor| cursor.text.parse::<u64>().is_err());
        replay.progress = Progress {
            cursor: Some(page.cursor.clone()),
            complete_height: page.complete_height,
            fill_height: last_fill.map_or(replay.progress.fill_height, |cursor| cursor.height),
        };
        Ok(())
    }

    fn confirm_subscription(&self, replay: &mut Replay) {
        if std::mem::take(&mut replay.needs_confirmation) {
            self.client.queue_frames(encode_notice(Some(replay.topic), MessageBody::Subscribed));
        }
    }
}
