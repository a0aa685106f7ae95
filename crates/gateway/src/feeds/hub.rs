//! Routes each topic's items to its subscribers' queues.
//!
//! A queue holds only references to shared items. Its connection closes once the oldest delivery
//! passes its deadline, so all queues together retain at most `MAX_LAG` of the feeds' output.

use std::{sync::Arc, time::Duration};

use bexley_api::{ApiError, Topic};
use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::{sync::mpsc::UnboundedSender, time::Instant};

use super::item::Item;

pub const MAX_LAG: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Delivery {
    pub topic: Topic,
    pub deadline: Instant,
    pub content: Content,
}

#[derive(Clone)]
pub enum Content {
    Items(Arc<[Item]>),
    /// The feed lost items, so the subscriber needs a new snapshot.
    Reset,
    /// Ends the subscription.
    Error(Arc<ApiError>),
}

/// By connection ID.
type Queues = HashMap<u64, UnboundedSender<Delivery>>;

#[derive(Default)]
pub struct Hub {
    subscribers: RwLock<HashMap<Topic, Queues>>,
}

impl Hub {
    pub fn add_subscriber(
        &self,
        topic: Topic,
        connection_id: u64,
        queue: UnboundedSender<Delivery>,
    ) {
        self.subscribers.write().entry(topic).or_default().insert(connection_id, queue);
    }

    pub fn remove_subscriber(&self, topic: Topic, connection_id: u64) {
        let mut subscribers = self.subscribers.write();
        let Some(queues) = subscribers.get_mut(&topic) else { return };
        queues.remove(&connection_id);
        if queues.is_empty() {
            subscribers.remove(&topic);
        }
    }

    pub fn is_subscribed(&self, topic: Topic) -> bool {
        self.subscribers.read().contains_key(&topic)
    }

    pub fn list_topics(&self, is_selected: impl Fn(&Topic) -> bool) -> Vec<Topic> {
        self.subscribers.read().keys().copied().filter(is_selected).collect()
    }

    /// Groups the `values` whose topics have subscribers, keeping their order.
    pub fn group_by_topic<T>(
        &self,
        values: impl Iterator<Item = (Topic, T)>,
    ) -> HashMap<Topic, Vec<T>> {
        let (subscribers, mut groups) = (self.subscribers.read(), HashMap::<_, Vec<_>>::default());
        for (topic, value) in values.filter(|(topic, _)| subscribers.contains_key(topic)) {
            groups.entry(topic).or_default().push(value);
        }
        groups
    }

    pub fn publish_items(&self, topic: Topic, items: Arc<[Item]>) {
        if let Some(queues) = self.subscribers.read().get(&topic) {
            send_to_queues(queues, topic, Content::Items(items));
        }
    }

    /// Calls `create_content` for each topic that has a subscriber.
    pub fn publish_to_topics(&self, create_content: impl Fn(Topic) -> Option<Content>) {
        for (&topic, queues) in self.subscribers.read().iter() {
            if let Some(content) = create_content(topic) {
                send_to_queues(queues, topic, content);
            }
        }
    }
}

fn send_to_queues(queues: &Queues, topic: Topic, content: Content) {
    let delivery = Delivery { topic, deadline: Instant::now() + MAX_LAG, content };
    for queue in queues.values() {
        // A closed connection removes its own subscriptions.
        let _ = queue.send(delivery.clone());
    }
}
