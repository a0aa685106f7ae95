//! Runs the replica's jobs, with separate threads for each priority.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Instant,
};

use bexley_replica::{Input, Job, JobPriority};
use prometheus::Histogram;

use super::thread_pool::ThreadPool;
use crate::{NodeError, context::NodeContext};

const READ_THREAD_COUNT: usize = 2;
/// A quarter of the weight of a thread on the latency path.
const DEFERRED_NICE_INCREMENT: i32 = 6;
/// Against one busy thread, nice 10 gets a tenth of a core. Nice 19 gets 1.5%, at which a snapshot
/// that needs one CPU second would miss the default `checkpoint_delay_us` of 20 s.
const BACKGROUND_NICE_INCREMENT: i32 = 10;

pub(super) struct JobRunner {
    context: Arc<NodeContext>,
    critical: (ThreadPool, Histogram),
    execution: (ThreadPool, Histogram),
    deferred: (ThreadPool, Histogram),
    read: (ThreadPool, Histogram),
    background: (ThreadPool, Histogram),
}

impl JobRunner {
    pub fn new(context: Arc<NodeContext>) -> Self {
        let create_pool = |name, max_thread_count, nice_increment| {
            let durations = context.metrics.job_duration.with_label_values(&[name]);
            (ThreadPool::new(name, max_thread_count, nice_increment), durations)
        };
        Self {
            critical: create_pool("critical", context.config.count_signature_threads(), 0),
            execution: create_pool("execution", 1, 0),
            deferred: create_pool("deferred", 1, DEFERRED_NICE_INCREMENT),
            read: create_pool("read", READ_THREAD_COUNT, 0),
            background: create_pool("background", 1, BACKGROUND_NICE_INCREMENT),
            context,
        }
    }

    pub fn submit_job(&self, priority: JobPriority, job: Job) -> Result<(), NodeError> {
        let (pool, durations) = match priority {
            JobPriority::Critical => &self.critical,
            JobPriority::Execution => &self.execution,
            JobPriority::Deferred => &self.deferred,
            JobPriority::Read => &self.read,
            JobPriority::Background => &self.background,
        };
        let (context, durations) = (Arc::clone(&self.context), durations.clone());
        let submitted_at = Instant::now();
        let task = move || match catch_unwind(AssertUnwindSafe(|| job(&*context.store))) {
            Ok(result) => {
                durations.observe(submitted_at.elapsed().as_secs_f64());
                context.inbox.push_completion(Input::JobCompleted(result));
            }
            Err(_) => context.inbox.request_stop(Err(NodeError::Panicked { thread_name: "job" })),
        };
        pool.submit_task(task).map_err(NodeError::for_system("start a job thread"))
    }
}
