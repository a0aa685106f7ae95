//! The state of a run, and its event loop.

use std::{
    collections::BTreeMap,
    fmt,
    hash::{DefaultHasher, Hasher},
    panic::{AssertUnwindSafe, catch_unwind},
};

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::TestGenesis;
use bexley_types::{MILLISECOND_US, NodeKey, SECOND_US, Tier};

use crate::{
    Coverage, Options, Report,
    byzantine::Adversary,
    checkers::Checkers,
    cluster::{Bottleneck, Node, NodeId, ProcessEvent, SharedQueue},
    convergence::Convergence,
    event_queue::EventQueue,
    faults::Conditions,
    latency::{COOL_DOWN_US, LatencyRecorder},
    log_capture::LogCapture,
    random::Random,
    report::{CheckResult, create_violation},
    scenario::Scenario,
    workload::{Clients, Operator, SessionClients, SessionEvent},
};

/// The interval of the operator, the forger and the convergence check.
const TICK_INTERVAL_US: u64 = 200 * MILLISECOND_US;

pub(crate) enum Event {
    /// Dropped if the process has ended.
    Process {
        node: NodeId,
        start_count: u32,
        event: ProcessEvent,
    },
    StartNode(NodeId),
    /// Closes broken links and redials persistent ones: those of one node, or of all.
    RefreshLinks(Option<NodeId>),
    DrainBottleneck(Bottleneck),
    RemoveBandwidthLimit(Bottleneck),
    SendFillBurst {
        fill_count: u64,
    },
    InjectFault,
    CrashNodes(Vec<NodeId>),
    PauseNodes {
        nodes: Vec<NodeId>,
        until_us: u64,
    },
    InterruptPower {
        nodes: Vec<NodeId>,
        until_us: u64,
    },
    StartLongOutage(Vec<NodeId>),
    EraseValidatorDisk,
    HealFaults,
    StartSecondRound {
        interval_us: u64,
        slow_node: Option<NodeId>,
    },
    RunClient,
    Session(SessionEvent),
    Tick,
}

pub(crate) struct Simulation {
    pub verbosity: u8,
    pub scenario: Scenario,
    pub genesis: TestGenesis,
    pub random: Random,
    pub events: EventQueue<Event>,
    pub nodes: Vec<Node>,
    /// A key with twins has two nodes.
    pub nodes_by_key: BTreeMap<NodeKey, Vec<NodeId>>,
    /// The first archive of each tier is honest. Another takes its position before it loses its disk.
    pub archives: BTreeMap<Tier, Vec<NodeId>>,
    pub conditions: Conditions,
    /// It has an entry for each bottleneck that has had a limit.
    pub bottlenecks: BTreeMap<Bottleneck, SharedQueue>,
    pub adversary: Adversary,
    pub clients: Clients,
    pub session_clients: SessionClients,
    pub operator: Operator,
    pub checkers: Checkers,
    pub convergence: Convergence,
    pub coverage: Coverage,
    pub latency: Option<LatencyRecorder>,
    pub logs: LogCapture,
    pub trace_hasher: DefaultHasher,
}

/// Runs `options.seed` until it converges or violates a promise.
pub fn run_simulation(options: &Options) -> Report {
    let mut simulation = Simulation::new(options);
    let result = tracing::subscriber::with_default(simulation.logs.clone(), || {
        catch_unwind(AssertUnwindSafe(|| {
            simulation.start_cluster();
            simulation.run_until_converged()
        }))
    });
    let result = result.unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref().copied()).unwrap_or_default();
        Err(create_violation!(NoInternalError, "panic: {message}"))
    });
    Report {
        violation: result.err(),
        simulated_us: simulation.get_now_us(),
        view_count: simulation.checkers.chains.count_views(),
        trace_hash: simulation.trace_hasher.finish(),
        coverage: simulation.coverage,
        latency: simulation.latency.map(|recorder| recorder.report),
    }
}

impl Simulation {
    pub fn new(options: &Options) -> Self {
        Self::with_scenario(options, |_| {})
    }

    /// `configure` changes the seed's scenario before the genesis is created.
    pub fn with_scenario(options: &Options, configure: impl FnOnce(&mut Scenario)) -> Self {
        let mut random = Random::new(options.seed);
        let mut scenario = Scenario::generate(options, &mut random);
        configure(&mut scenario);
        let genesis = TestGenesis::new(FakeCrypto::new_shared(), scenario.create_genesis_config());
        let first_matcher = scenario.validator_count as NodeId;
        Self {
            latency: (options.measure_latency).map(|_| {
                LatencyRecorder::new(scenario.healing_at_us - COOL_DOWN_US, first_matcher)
            }),
            verbosity: options.verbose,
            checkers: Checkers::new(&genesis, &scenario.replica),
            operator: Operator::new(&scenario, &mut random),
            scenario,
            genesis,
            random,
            events: EventQueue::new(),
            nodes: Vec::new(),
            nodes_by_key: BTreeMap::new(),
            archives: BTreeMap::new(),
            conditions: Conditions::default(),
            bottlenecks: BTreeMap::new(),
            adversary: Adversary::default(),
            clients: Clients::default(),
            session_clients: SessionClients::default(),
            convergence: Convergence::default(),
            coverage: Coverage::default(),
            logs: LogCapture::new(options.verbose),
            trace_hasher: DefaultHasher::new(),
        }
    }

    pub fn start_cluster(&mut self) {
        self.print_trace(format_args!("{:?}", self.scenario));
        self.create_cluster();
        self.schedule_fault();
        self.events.schedule_at(self.scenario.healing_at_us, Event::HealFaults);
        self.events.schedule_at(0, Event::RunClient);
        self.events.schedule_at(0, Event::Tick);
        if self.scenario.has_session_clients {
            self.start_session_clients();
        }
    }

    pub fn run_until_converged(&mut self) -> CheckResult {
        while !self.convergence.is_complete {
            let event = self.events.pop_event().expect("each tick schedules the next");
            self.handle_event(event)?;
        }
        Ok(())
    }

    pub fn handle_event(&mut self, event: Event) -> CheckResult {
        match event {
            Event::Process { node, start_count, event } => {
                self.handle_process_event(node, start_count, event)?;
            }
            Event::StartNode(node) => self.start_node(node)?,
            Event::RefreshLinks(Some(node)) => self.refresh_links(node),
            Event::RefreshLinks(None) => (0..self.nodes.len()).for_each(|n| self.refresh_links(n)),
            Event::DrainBottleneck(bottleneck) => self.drain_bottleneck(bottleneck),
            Event::RemoveBandwidthLimit(bottleneck) => self.set_bandwidth(bottleneck, None),
            Event::SendFillBurst { .. } if self.is_healed() => {}
            Event::SendFillBurst { fill_count } => self.send_fill_burst(fill_count),
            Event::InjectFault => self.inject_fault(),
            Event::CrashNodes(nodes) => self.crash_nodes(&nodes),
            Event::PauseNodes { nodes, until_us } => self.pause_nodes(&nodes, until_us),
            Event::InterruptPower { nodes, until_us } => self.interrupt_power(&nodes, until_us),
            Event::StartLongOutage(nodes) => self.start_long_outage(&nodes),
            Event::EraseValidatorDisk => self.erase_disk_at_handover(),
            Event::HealFaults => self.heal_faults(),
            Event::StartSecondRound { interval_us, slow_node } => {
                self.start_second_round(interval_us, slow_node)
            }
            Event::RunClient if self.latency.is_some() => self.send_measured_order(),
            Event::RunClient => self.run_client(),
            Event::Session(event) => self.handle_session_event(event)?,
            Event::Tick => {
                self.events.schedule_after(TICK_INTERVAL_US, Event::Tick);
                self.run_operator();
                self.run_forger();
                self.take_backups();
                self.end_due_faults();
                self.check_convergence()?;
            }
        }
        Ok(())
    }

    pub fn get_now_us(&self) -> u64 {
        self.events.get_now_us()
    }

    pub fn is_healed(&self) -> bool {
        self.get_now_us() >= self.scenario.healing_at_us
    }

    pub fn print_trace(&self, line: fmt::Arguments<'_>) {
        if self.verbosity > 0 {
            println!("{:9.4} {line}", self.get_now_us() as f64 / SECOND_US as f64);
        }
    }
}
