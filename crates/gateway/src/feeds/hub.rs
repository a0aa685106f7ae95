//! Routes each topic's items to its subscribers' queues.
//!
//! A queue holds only references to shared items. Its connection closes once the oldest delivery
//! passes its deadline, so all queues together retain at most `MAX_LAG` of the feeds' output.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bexley_api::Topic;
use parking_lot::RwLock;
use tokio::{sync::mpsc::UnboundedSender, time::Instant};

use super::item::Item;

pub const MAX_LAG: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Delivery {
    pub topic: Topic,
    pub deadline: Instant,
    /// `None` if the feed lost items, so that the subscriber needs a new snapshot.
    pub items: Option<Arc<[Item]>>,
}

#[derive(Default)]
pub struct Hub {
    subscribers: RwLock<HashMap<Topic, Vec<UnboundedSender<Delivery>>>>,
}

impl Hub {
    pub fn add_subscriber(&self, topic: Topic, queue: UnboundedSender<Delivery>) {
        self.subscribers.write().entry(topic).or_default().push(queue);
    }

    pub fn remove_subscriber(&self, topic: Topic, queue: &UnboundedSender<Delivery>) {
        let mut subscribers = self.subscribers.write();
        let Some(queues) = subscribers.get_mut(&topic) else { return };
        queues.retain(|other| !other.same_channel(queue));
        if queues.is_empty() {
            subscribers.remove(&topic);
        }
    }

    /// Groups the `values` whose topics have subscribers, keeping their order.
    pub fn group_by_topic<T>(
        &self,
        values: impl Iterator<Item = (Topic, T)>,
    ) -> HashMap<Topic, Vec<T>> {
        let (subscribers, mut groups) = (self.subscribers.read(), HashMap::<_, Vec<_>>::new());
        for (topic, value) in values.filter(|(topic, _)| subscribers.contains_key(topic)) {
            groups.entry(topic).or_default().push(value);
        }
        groups
    }

    pub fn publish_items(&self, topic: Topic, items: Arc<[Item]>) {
        if let Some(queues) = self.subscribers.read().get(&topic) {
            send_to_queues(queues, topic, Some(items));
        }
    }

    pub fn publish_to_fill_topics(&self, create_item: impl Fn(Topic) -> Item) {
        for (&topic, queues) in self.subscribers.read().iter() {
            if matches!(topic, Topic::Trades(_) | Topic::Fills(_)) {
                send_to_queues(queues, topic, Some([create_item(topic)].into()));
            }
        }
    }

    /// Makes every subscriber of a book or of an account's orders take a new snapshot.
    pub fn reset_order_log_topics(&self) {
        for (&topic, queues) in self.subscribers.read().iter() {
            if matches!(topic, Topic::Book(_) | Topic::Orders(_)) {
                send_to_queues(queues, topic, None);
            }
        }
    }
}

fn send_to_queues(queues: &[UnboundedSender<Delivery>], topic: Topic, items: Option<Arc<[Item]>>) {
    let delivery = Delivery { topic, deadline: Instant::now() + MAX_LAG, items };
    for queue in queues {
        // A closed connection removes its own subscriptions.
        let _ = queue.send(delivery.clone());
    }
}
