//! A thread that owns some clients, and writes the published items to them.
//!
//! A sweep takes every waiting batch, and then writes to each affected client once, without waking its
//! task. Under overload a sweep therefore holds more items, and not more writes. The tasks run between
//! sweeps, so requests, replays and heavy subscribers only get the remaining time.

use std::{cell::RefCell, io, rc::Rc, sync::Arc, thread};

use bexley_api::{ApiError, MessageBody, Topic};
use foldhash::HashMap;
use tokio::{
    runtime,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    task::{LocalSet, spawn_local, yield_now},
    time::Instant,
};

use super::{
    channel::Lease,
    channels::{Batch, Channels, Delivery},
    client::{Chunk, Client},
    connection::serve_connection,
    item::{RelayedItem, encode_notice},
    listener::UpgradedSocket,
};

/// A client with more gets its writes from its task, as one with every fill of a busy market does.
const MAX_SWEEP_WRITE_BYTES: usize = 16 << 10;

pub struct Subscriber {
    pub client: Rc<Client>,
    /// Earlier items were in its backlog.
    pub first_number: u64,
    pub covered_height: u64,
    pub _lease: Lease,
}

/// What a worker's tasks share.
pub struct WorkerState {
    pub channels: Arc<Channels>,
    /// By topic and client ID.
    subscribers: RefCell<HashMap<Topic, HashMap<u64, Subscriber>>>,
}

/// Its thread ends once every sender of `sockets` is dropped.
pub struct Worker {
    pub batches: UnboundedSender<Arc<Batch>>,
    pub sockets: UnboundedSender<UpgradedSocket>,
}

impl Worker {
    pub fn spawn(channels: Arc<Channels>) -> io::Result<Self> {
        let ((batches, batch_queue), (sockets, socket_queue)) =
            (unbounded_channel(), unbounded_channel());
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        thread::Builder::new().name("relay-worker".into()).spawn(move || {
            let state = Rc::new(WorkerState { channels, subscribers: RefCell::default() });
            let tasks = LocalSet::new();
            let admission = tasks.spawn_local(admit_sockets(state.clone(), socket_queue));
            tasks.block_on(&runtime, async {
                tokio::select! {
                    _ = admission => {}
                    () = state.sweep_batches(batch_queue) => {}
                }
            });
        })?;
        Ok(Self { batches, sockets })
    }
}

async fn admit_sockets(state: Rc<WorkerState>, mut sockets: UnboundedReceiver<UpgradedSocket>) {
    for client_id in 0.. {
        let Some(socket) = sockets.recv().await else { return };
        spawn_local(serve_connection(state.clone(), client_id, socket));
    }
}

fn join_frames<'a>(items: impl Iterator<Item = &'a RelayedItem>, time: Instant) -> Rc<Chunk> {
    let frames = Vec::from_iter(items.map(|item| &item.frame[..])).concat();
    Rc::new(Chunk { frames: frames.into(), time })
}

impl WorkerState {
    pub fn add_subscriber(&self, topic: Topic, subscriber: Subscriber) {
        let mut subscribers = self.subscribers.borrow_mut();
        subscribers.entry(topic).or_default().insert(subscriber.client.id, subscriber);
    }

    pub fn remove_subscriber(&self, topic: Topic, client: &Client) {
        let mut topics = self.subscribers.borrow_mut();
        if let Some(subscribers) = topics.get_mut(&topic) {
            subscribers.remove(&client.id);
            if subscribers.is_empty() {
                topics.remove(&topic);
            }
        }
    }

    async fn sweep_batches(&self, mut queue: UnboundedReceiver<Arc<Batch>>) {
        let (mut batches, mut clients) = (Vec::new(), Vec::new());
        while queue.recv_many(&mut batches, usize::MAX).await > 0 {
            for batch in batches.drain(..) {
                for (topic, delivery) in &batch.deliveries {
                    self.queue_items(*topic, delivery, batch.time, &mut clients);
                    if let Some((number, error)) = &delivery.error {
                        self.end_subscriptions(*topic, *number, error, &mut clients);
                    }
                }
            }
            for client in clients.drain(..) {
                if client.get_queued_bytes() <= MAX_SWEEP_WRITE_BYTES {
                    // After an error the chunks remain, and the task gets the error too.
                    let _ = client.write_chunks();
                }
                if client.get_queued_bytes() > 0 {
                    client.has_leftover.notify_one();
                }
            }
            yield_now().await;
        }
    }

    /// Appends to `clients` those whose queue was empty.
    fn queue_items(
        &self,
        topic: Topic,
        Delivery { items, .. }: &Delivery,
        time: Instant,
        clients: &mut Vec<Rc<Client>>,
    ) {
        let topics = self.subscribers.borrow();
        let Some((subscribers, (first_number, _))) = topics.get(&topic).zip(items.first()) else {
            return;
        };
        let whole = join_frames(items.iter().map(|(_, item)| item), time);
        let first_height = items.iter().find_map(|(_, item)| Some(item.cursor.as_ref()?.height));
        for subscriber in subscribers.values() {
            let is_whole = subscriber.first_number <= *first_number
                && first_height.is_none_or(|height| height > subscriber.covered_height);
            let chunk = if is_whole {
                whole.clone()
            } else {
                let items = items.iter().filter(|(number, item)| {
                    *number >= subscriber.first_number
                        && !item.is_covered_by(subscriber.covered_height)
                });
                join_frames(items.map(|(_, item)| item), time)
            };
            if !chunk.frames.is_empty() && subscriber.client.queue_chunk(chunk) {
                clients.push(subscriber.client.clone());
            }
        }
    }

    fn end_subscriptions(
        &self,
        topic: Topic,
        number: u64,
        error: &ApiError,
        clients: &mut Vec<Rc<Client>>,
    ) {
        let mut topics = self.subscribers.borrow_mut();
        let Some(subscribers) = topics.get_mut(&topic) else { return };
        let frames = encode_notice(Some(topic), MessageBody::Error(error.clone()));
        let chunk = Rc::new(Chunk { frames, time: Instant::now() });
        for (_, Subscriber { client, .. }) in
            subscribers.extract_if(|_, it| it.first_number <= number)
        {
            client.topics.borrow_mut().remove(&topic);
            clients.extend(client.queue_chunk(chunk.clone()).then_some(client));
        }
        if subscribers.is_empty() {
            topics.remove(&topic);
        }
    }
}
