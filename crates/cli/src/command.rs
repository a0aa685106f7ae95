//! The top-level commands.

use std::process::ExitCode;

use anyhow::Result;
use bexley_cluster::{
    ClusterCommand, capacity::raise_descriptor_limit, node::NodeCommand, relays::RelayCommand,
};
use bexley_node::NodeOptions;
use bexley_terminal::output::Output;
use bexley_terminal::{block_on, block_on_threads};
use clap::{Parser, Subcommand};

use crate::{
    adapter::AdapterCommand,
    demo::DemoCommand,
    governance::GovernanceCommand,
    keys::KeyCommand,
    operator::AdminCommand,
    trader::{
        AccountCommand, LedgerCommand, MarketCommand, OrderCommand, ProofCommand,
        TransactionCommand, WithdrawalCommand,
    },
};

/// An order-book exchange settled by certified execution receipts
#[derive(Parser)]
#[command(name = "bexley", version)]
pub struct Arguments {
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one trade on a small temporary cluster, from deposit to verified proof
    Demo(DemoCommand),
    /// Create and show key files
    #[command(subcommand)]
    Key(KeyCommand),
    /// Deposit, move and lock funds, and manage trading keys
    Account(AccountCommand),
    /// As an asset's issuer: mark a withdrawal as paid, or refund it
    Withdrawal(WithdrawalCommand),
    /// Place, amend, cancel and look up orders
    Order(OrderCommand),
    /// Show a book, or stream fills
    Market(MarketCommand),
    /// Show the assets, their encryption keys, the markets, the matcher epochs and the ledger lease
    Ledger(LedgerCommand),
    /// Look up a ledger transaction by its digest
    Transaction(TransactionCommand),
    /// Fetch proofs of fills and balances, and verify them and those of withdrawals
    Proof(ProofCommand),
    /// Serve a local Binance-spot-compatible API for one account
    Adapter(AdapterCommand),
    /// Run one node in the foreground
    Node(NodeCommand),
    /// Serve the streams of gateways to many WebSocket clients
    Relay(RelayCommand),
    /// Generate, start, inspect and stop a test cluster
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Set up nodes and genesis, rotate committees, and upgrade the rules
    #[command(subcommand)]
    Admin(AdminCommand),
    /// Propose, sign and submit governance operations, or pause markets as the guardian
    Governance(GovernanceCommand),
    /// Create traces of trader actions
    #[command(subcommand)]
    Workload(bexley_workload::WorkloadCommand),
    /// Replay a trace against a cluster, and measure latency and throughput
    Bench(bexley_bench::BenchArguments),
    /// Check a cluster's stored chain against each promise, and its validators against each other
    Audit(crate::audit::AuditArguments),
    /// Write a cluster's actions, fills or withdrawals, or an account's statement, as CSV
    #[command(subcommand)]
    Export(crate::audit::ExportCommand),
}

impl Arguments {
    pub fn run_command(self) -> Result<()> {
        let output = Output::new(self.json);
        match self.command {
            Command::Demo(command) => block_on(command.run_command(output)),
            Command::Key(command) => command.run_command(output),
            Command::Account(command) => block_on(command.run_command(output)),
            Command::Withdrawal(command) => block_on(command.run_command(output)),
            Command::Order(command) => block_on(command.run_command(output)),
            Command::Market(command) => block_on(command.run_command(output)),
            Command::Ledger(command) => block_on(command.run_command(output)),
            Command::Transaction(command) => block_on(command.run_command(output)),
            Command::Proof(command) => block_on(command.run_command(output)),
            Command::Adapter(command) => {
                block_on_threads(AdapterCommand::THREAD_COUNT, command.run_command(output))
            }
            Command::Node(command) => {
                command.run_command(NodeOptions::new(bexley_replica::create_replica))
            }
            Command::Relay(command) => command.run_command(output),
            Command::Cluster(command) => command.run_command(output),
            Command::Admin(command) => command.run_command(output),
            Command::Governance(command) => block_on(command.run_command(output)),
            Command::Workload(command) => bexley_workload::run_workload(command, output),
            Command::Bench(arguments) => bexley_bench::run_bench(arguments, output),
            Command::Audit(arguments) => crate::audit::run_audit(arguments, output),
            Command::Export(command) => crate::audit::run_export(command, output),
        }
    }
}

/// Parses the process's arguments, runs the command and prints its error.
pub fn run_main() -> ExitCode {
    bexley_cluster::heap::disable_purging();
    raise_descriptor_limit();
    match Arguments::parse().run_command() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {}", format_error(&error));
            ExitCode::FAILURE
        }
    }
}

/// Joins the chain of causes, without those that an outer message already quotes.
fn format_error(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| {
        if text.ends_with(&cause) { text } else { format!("{text}: {cause}") }
    })
}
