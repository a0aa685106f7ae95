use bexley_types::{
    BlockHeader, BlockHeight,
    client_protocol::{CallError, Response},
};

use super::{CapturedState, Command, Executor, ExecutorEvent, MAX_REQUEST_HOLD_US, StateMachine};
use crate::{
    Caller, JobPriority, Output, chain::ChainCompletion, completion::Completion, tests::Fixture,
};

const CALLER: Caller = Caller { connection_id: 0, call_id: 0 };

/// The command that adds this amount to the height, until the next command or request.
const SPECULATION: u64 = 100;

/// Accepts only the next height.
struct Counter(u64);

impl StateMachine for Counter {
    type State = u64;
    type Command = u64;
    type Outcome = u64;
    type View = u64;

    fn run_command(&mut self, height: u64) -> Result<u64, String> {
        self.revert_speculation();
        if height == SPECULATION {
            self.0 += SPECULATION;
            return Ok(height);
        }
        if height != self.0 + 1 {
            return Err(format!("height {height}"));
        }
        self.0 = height;
        Ok(height)
    }

    fn revert_speculation(&mut self) {
        self.0 %= SPECULATION;
    }

    fn install_state(&mut self, _: BlockHeader, height: u64) -> u64 {
        self.0 = height;
        height
    }

    fn capture_snapshot(&self) -> CapturedState {
        CapturedState { chunks: Box::new(std::iter::empty()), estimated_bytes: self.0 }
    }

    fn create_view(&self) -> u64 {
        self.0 % SPECULATION
    }

    fn get_finalized_height(view: &u64) -> BlockHeight {
        BlockHeight(*view)
    }
}

fn create_executor() -> Executor<Counter> {
    let create_completion =
        |is_awaited| Completion::Settlement(ChainCompletion::ExecutorAdvanced { is_awaited });
    Executor::new(Counter(0), JobPriority::Execution, create_completion)
}

fn read_height(counter: &Counter) -> Response {
    Response::Account { height: BlockHeight(counter.0), account: None }
}

/// Runs the jobs in reverse order, and describes each event with the view after it.
fn list_events(fixture: &mut Fixture, executor: &mut Executor<Counter>) -> Vec<String> {
    fixture.outputs.reverse();
    fixture.run_jobs();
    let describe_next_event = || {
        let description = match executor.take_event()? {
            ExecutorEvent::Finished(height) => format!("finished {height}"),
            ExecutorEvent::Halted(reason) => format!("halted at {reason}"),
            ExecutorEvent::Captured(_, state) => format!("captured {}", state.estimated_bytes),
            ExecutorEvent::Answered(_, Response::Account { height, .. }) => {
                format!("read {height}")
            }
            ExecutorEvent::Answered(_, response) => {
                assert_eq!(response, Response::Error(CallError::Syncing));
                "refused".into()
            }
        };
        Some(format!("{description}; view {}", executor.get_view()))
    };
    std::iter::from_fn(describe_next_event).collect()
}

#[test]
fn runs_commands_in_order_and_ahead_of_an_earlier_read() {
    let (mut fixture, mut executor) = (Fixture::new(), create_executor());
    let header = Box::new(BlockHeader::from_genesis(&fixture.genesis.header));
    executor.submit_read(&mut fixture.create_context(), CALLER, read_height);
    let commands = [Command::Run(1), Command::Capture(header), Command::Run(2)];
    executor.submit_commands(&mut fixture.create_context(), commands);
    assert!(matches!(fixture.outputs[..], [Output::RunJob { .. }, _, _, _]));
    assert_eq!(
        list_events(&mut fixture, &mut executor),
        ["finished 1; view 1", "captured 1; view 1", "finished 2; view 2", "read 2; view 2"]
    );
}

#[test]
fn an_ordered_task_runs_before_later_commands_and_after_a_failure() {
    let (mut fixture, mut executor) = (Fixture::new(), create_executor());
    for height in [1, 5] {
        executor.submit_commands(&mut fixture.create_context(), [Command::Run(height)]);
        executor.submit_ordered_task(&mut fixture.create_context(), |counter| counter.0 * 10);
    }
    assert_eq!(
        list_events(&mut fixture, &mut executor),
        [
            "finished 1; view 1",
            "finished 10; view 1",
            "halted at height 5; view 1",
            "finished 10; view 1"
        ]
    );
}

#[test]
fn runs_nothing_between_a_failure_and_an_installation() {
    let (mut fixture, mut executor) = (Fixture::new(), create_executor());
    let header = BlockHeader::from_genesis(&fixture.genesis.header);
    let commands = [Command::Run(5), Command::Run(1), Command::Capture(Box::new(header.clone()))];
    executor.submit_commands(&mut fixture.create_context(), commands);
    executor.submit_read(&mut fixture.create_context(), CALLER, read_height);
    assert_eq!(
        list_events(&mut fixture, &mut executor),
        ["halted at height 5; view 0", "refused; view 0"]
    );
    executor.submit_commands(&mut fixture.create_context(), [Command::Run(1)]);
    executor.run_commands_now([Command::Install(Box::new((header, 7))), Command::Run(8)]);
    assert_eq!(
        list_events(&mut fixture, &mut executor),
        ["finished 7; view 7", "finished 8; view 8"]
    );
}

#[test]
fn a_read_waits_for_the_command_after_a_speculation() {
    let (mut fixture, mut executor) = (Fixture::new(), create_executor());
    assert!(executor.submit_speculation(&mut fixture.create_context(), SPECULATION));
    executor.submit_read(&mut fixture.create_context(), CALLER, read_height);
    executor.release_overdue_requests(&mut fixture.create_context());
    assert_eq!(list_events(&mut fixture, &mut executor), ["finished 100; view 0"]);
    executor.submit_commands(&mut fixture.create_context(), [Command::Run(1)]);
    assert!(!executor.submit_speculation(&mut fixture.create_context(), SPECULATION));
    assert_eq!(list_events(&mut fixture, &mut executor), ["finished 1; view 1", "read 1; view 1"]);
}

#[test]
fn an_overdue_read_reverts_the_speculation() {
    let (mut fixture, mut executor) = (Fixture::new(), create_executor());
    assert!(executor.submit_speculation(&mut fixture.create_context(), SPECULATION));
    executor.submit_read(&mut fixture.create_context(), CALLER, read_height);
    let mut context = fixture.create_context();
    context.now = context.now.add_us(MAX_REQUEST_HOLD_US);
    executor.release_overdue_requests(&mut context);
    assert_eq!(
        list_events(&mut fixture, &mut executor),
        ["finished 100; view 0", "read 0; view 0"]
    );
}

#[test]
fn only_a_background_task_wakes_nobody() {
    let (mut fixture, executor) = (Fixture::new(), create_executor());
    executor.submit_background_task(&mut fixture.create_context(), |counter| counter.0);
    executor.submit_commands(&mut fixture.create_context(), [Command::Run(SPECULATION)]);
    let results = fixture.run_jobs().into_iter().map(|it| crate::JobResult(Box::new(it)));
    assert_eq!(Vec::from_iter(results.map(|result| result.is_awaited())), [true, false]);
}

#[test]
fn a_command_overtakes_a_deferred_command_only_until_its_promotion() {
    let (mut fixture, mut executor) = (Fixture::new(), create_executor());
    executor.submit_read(&mut fixture.create_context(), CALLER, read_height);
    executor.submit_deferred_command(&mut fixture.create_context(), 2);
    executor.submit_commands(&mut fixture.create_context(), [Command::Run(1)]);
    executor.promote_deferred_commands(&mut fixture.create_context());
    executor.submit_commands(&mut fixture.create_context(), [Command::Run(3)]);
    assert_eq!(
        list_events(&mut fixture, &mut executor),
        ["finished 1; view 1", "finished 2; view 2", "finished 3; view 3", "read 3; view 3"]
    );
}

#[test]
fn only_jobs_of_the_new_priority_run_the_queued_items() {
    let (mut fixture, mut executor) = (Fixture::new(), create_executor());
    executor.submit_commands(&mut fixture.create_context(), [Command::Run(1)]);
    executor.submit_read(&mut fixture.create_context(), CALLER, read_height);
    let previous_jobs = std::mem::take(&mut fixture.outputs);
    executor.set_priority(&mut fixture.create_context(), JobPriority::Leading);
    let new_jobs = std::mem::replace(&mut fixture.outputs, previous_jobs);
    assert!(list_events(&mut fixture, &mut executor).is_empty());
    assert!(matches!(new_jobs[..], [Output::RunJob { priority: JobPriority::Leading, .. }, _]));
    fixture.outputs = new_jobs;
    assert_eq!(list_events(&mut fixture, &mut executor), ["finished 1; view 1", "read 1; view 1"]);
}
