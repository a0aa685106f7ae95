//! Runs each producer of the feeds on its own thread, so that none waits in the run queue behind
//! the thousands of connections that it has just woken.

use std::{io, thread};

use bexley_replica::Event;
use futures_util::{FutureExt, future::join};
use tokio::{
    runtime::Handle,
    sync::{broadcast, mpsc, watch},
};

use super::{
    balances::follow_balances, fill_publisher::follow_fills,
    market_statuses::follow_market_statuses, order_log::follow_order_log,
    settlement::follow_settlement,
};
use crate::{index::IndexError, state::SharedState};

const PUBLISHER_QUEUE_CAPACITY: usize = 16;
/// Three seconds at peak load, which covers a slow sync or a compaction stall.
const MAX_STAGED_BLOCK_COUNT: usize = 128;

/// Dropping it stops the threads, after the index has written every staged block.
pub struct FeedThreads {
    stop_signal: watch::Sender<()>,
    threads: Vec<thread::JoinHandle<()>>,
}

impl FeedThreads {
    /// Call it in a runtime's context. `on_failure` runs if the index cannot be written.
    pub fn spawn(
        state: SharedState,
        events: broadcast::Receiver<Event>,
        on_failure: impl FnOnce(IndexError) + Send + 'static,
    ) -> io::Result<Self> {
        let mut threads = Self { stop_signal: watch::Sender::new(()), threads: Vec::new() };
        let (publisher, blocks) = mpsc::channel(PUBLISHER_QUEUE_CAPACITY);
        let (writer, mut staged_blocks) = mpsc::channel(MAX_STAGED_BLOCK_COUNT);
        let generation = state.index.get_book_generation();
        let orders = follow_order_log(state.clone(), events.resubscribe());
        let statuses = follow_market_statuses(state.clone());
        let settlement = follow_settlement(state.clone(), events.resubscribe(), publisher, writer);
        let balances = follow_balances(state.clone(), events.resubscribe());
        // Only this task cannot recover the events that were sent while the index opened.
        let fills = follow_fills(state.clone(), generation, events, blocks);
        threads.spawn_task("gateway-fills", fills)?;
        threads.spawn_task("gateway-orders", orders)?;
        threads.spawn_task("gateway-state", join(balances, statuses).map(drop))?;
        threads.spawn_task("gateway-stage", settlement)?;
        threads.spawn_thread("gateway-index", move || {
            std::iter::from_fn(|| staged_blocks.blocking_recv())
                .try_for_each(|()| state.index.write_staged_block())
                .unwrap_or_else(on_failure);
        })?;
        Ok(threads)
    }

    pub fn spawn_task(
        &mut self,
        name: &str,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> io::Result<()> {
        let (runtime, mut stop_signal) = (Handle::current(), self.stop_signal.subscribe());
        let run_until_stopped = async move {
            tokio::select! {
                () = task => {}
                _ = stop_signal.changed() => {}
            }
        };
        self.spawn_thread(name, move || runtime.block_on(run_until_stopped))
    }

    fn spawn_thread(&mut self, name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.threads.push(thread::Builder::new().name(name.into()).spawn(work)?);
        Ok(())
    }
}

impl Drop for FeedThreads {
    fn drop(&mut self) {
        self.stop_signal.send_replace(());
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}
