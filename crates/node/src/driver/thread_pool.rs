//! A FIFO thread pool that holds no thread while it is unused, because a thousand nodes may share
//! a machine.

use std::{collections::VecDeque, io, sync::Arc, thread, time::Duration};

use parking_lot::{Condvar, Mutex, MutexGuard};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type Task = Box<dyn FnOnce() + Send>;

/// Dropping the pool discards the tasks that have not started.
pub(super) struct ThreadPool(Arc<PoolState>);

struct PoolState {
    thread_name: &'static str,
    max_thread_count: usize,
    nice_increment: i32,
    queue: Mutex<TaskQueue>,
    task_added: Condvar,
}

#[derive(Default)]
struct TaskQueue {
    tasks: VecDeque<Task>,
    thread_count: usize,
    /// The threads that are not inside a task.
    idle_count: usize,
    is_closed: bool,
}

impl ThreadPool {
    pub fn new(thread_name: &'static str, max_thread_count: usize, nice_increment: i32) -> Self {
        let (queue, task_added) = Default::default();
        Self(Arc::new(PoolState {
            thread_name,
            max_thread_count,
            nice_increment,
            queue,
            task_added,
        }))
    }

    /// Fails if the pool needs another thread and cannot start it.
    pub fn submit_task(&self, task: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut queue = self.0.queue.lock();
        queue.tasks.push_back(Box::new(task));
        if queue.tasks.len() > queue.idle_count && queue.thread_count < self.0.max_thread_count {
            let pool = Arc::clone(&self.0);
            thread::Builder::new()
                .name(self.0.thread_name.into())
                .spawn(move || pool.run_tasks())?;
            queue.thread_count += 1;
            queue.idle_count += 1;
        }
        drop(queue);
        self.0.task_added.notify_one();
        Ok(())
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        let mut queue = self.0.queue.lock();
        queue.is_closed = true;
        queue.tasks.clear();
        self.0.task_added.notify_all();
    }
}

impl PoolState {
    fn run_tasks(&self) {
        crate::scheduling::restore_time_slice();
        // On Linux, the nice value belongs to the calling thread.
        if self.nice_increment != 0
            && let Err(error) = rustix::process::nice(self.nice_increment)
        {
            tracing::warn!(thread = self.thread_name, %error, "cannot lower the thread's priority");
        }
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            if let Some(task) = queue.tasks.pop_front() {
                queue.idle_count -= 1;
                MutexGuard::unlocked(&mut queue, task);
                queue.idle_count += 1;
            } else if self.task_added.wait_for(&mut queue, IDLE_TIMEOUT).timed_out()
                && queue.tasks.is_empty()
            {
                break;
            }
        }
        queue.thread_count -= 1;
        queue.idle_count -= 1;
    }
}
