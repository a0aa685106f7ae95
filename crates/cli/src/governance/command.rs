//! The commands of `bexley governance`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bexley_client::{Client, TransactionRecord, Verifier, get_wall_time};
use bexley_cluster::{
    keys::load_signer,
    operator::{ProposalFile, RulesSupportOptions, check_replacements},
};
use bexley_terminal::{
    files::{create_versioned_file, read_versioned_files},
    output::Output,
};
use bexley_types::{
    GovernanceProposal, SECOND_US, Timestamp, Transaction,
    client_protocol::{LedgerView, MAX_BLOCK_AGE_US},
};
use clap::{Args, Subcommand, value_parser};
use serde_json::json;
use tokio::time::timeout;

use super::{
    operation::{OMITTED_OPTIONS_HINT, OperationOptions},
    pause::PauseOptions,
    region_shares::{CurrentMembers, summarize_region_share},
    summary::summarize_proposal,
};
use crate::{chain::ChainOptions, trader::format_transaction};

const HOUR_US: u64 = 3_600 * SECOND_US;
const DEFAULT_VALID_HOURS: u32 = 7 * 24;
/// A chain without a new block for this long counts as halted.
const NEXT_BLOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// The validators count as down after this time.
const VALIDATOR_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct GovernanceCommand {
    #[command(subcommand)]
    action: GovernanceAction,
    #[command(flatten)]
    chain: ChainOptions,
}

#[derive(Subcommand)]
enum GovernanceAction {
    /// Write a proposal file
    Propose {
        #[command(subcommand)]
        operation: OperationOptions,
        /// The file to create (required)
        #[arg(long, global = true, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Set it to work offline, or to queue proposals [default: the ledger's next]
        #[arg(long, global = true)]
        nonce: Option<u64>,
        /// How long the proposal can be submitted [default: 168, or without limit on a chain that
        /// has rules version 1]
        #[arg(long, global = true, value_name = "HOURS", value_parser = value_parser!(u32).range(1..=87_600))]
        valid_hours: Option<u32>,
        /// Never expire. Set it to work offline for a chain that has rules version 1
        #[arg(long, global = true, conflicts_with = "valid_hours")]
        no_expiry: bool,
    },
    /// Offline: check a proposal, and print its content and digest
    Show {
        /// The proposal file
        proposal: PathBuf,
        /// Read the ledger, to print symbols, a market's decimal units and what the proposal replaces
        #[arg(long)]
        online: bool,
    },
    /// Offline: check and print a proposal, and write an approval of it
    Sign {
        /// The proposal file
        proposal: PathBuf,
        /// The governor's key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Submit a proposal with its approvals, and wait until it is final
    Submit {
        /// The proposal file
        proposal: PathBuf,
        /// The files from `sign`
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        approvals: Vec<PathBuf>,
        #[command(flatten)]
        support: RulesSupportOptions,
    },
    /// As the guardian: make markets cancel-only for a limited time, and wait until they match no order
    Pause(PauseOptions),
}

/// Asks the matchers only if the validators are down, since a proposal may replace a compromised set.
async fn read_ledger(client: &Client) -> Result<LedgerView> {
    if let Ok(result) = timeout(VALIDATOR_TIMEOUT, client.get_governance_ledger()).await {
        return Ok(result?);
    }
    eprintln!("warning: f + 1 validators did not answer, so f + 1 matchers may supply the ledger");
    Ok(client.get_agreed_ledger().await?)
}

/// Returns `None` if the validators do not answer in time, since the result only informs.
async fn read_current_members(client: &Client) -> Option<CurrentMembers> {
    let view = timeout(VALIDATOR_TIMEOUT, client.get_regions()).await.ok()?.ok()?;
    let regions = view.validators.into_iter().chain(view.matchers).collect();
    Some(CurrentMembers { validators: client.get_verifier().get_validators(), regions })
}

/// Returns the time by which proposals expire. A halted chain's time jumps to the present when it
/// resumes, so only then does the local clock count.
async fn read_chain_time(client: &Client, ledger: &LedgerView) -> Timestamp {
    if get_wall_time().get_us_since(ledger.timestamp) <= MAX_BLOCK_AGE_US {
        return ledger.timestamp;
    }
    let mut blocks = client.stream_blocks(client.get_next_height());
    match timeout(NEXT_BLOCK_TIMEOUT, blocks.recv()).await {
        Ok(finalized) => finalized.block.get_header().timestamp,
        Err(_) => get_wall_time(),
    }
}

async fn describe_nonce_use(client: &Client, proposal: &GovernanceProposal) -> Result<String> {
    let Some(TransactionRecord { height, transaction, outcome, .. }) =
        client.find_proposal(proposal.nonce).await?
    else {
        return Ok("`set-governors` skipped it, so this proposal is void".into());
    };
    let is_equal = matches!(&transaction, Transaction::Governance { proposal: other, .. } if other == proposal);
    Ok(match outcome {
        Ok(_) if is_equal => format!("this proposal executed at height {height}"),
        Err(error) if is_equal => format!("this proposal failed at height {height}: {error}"),
        _ => format!("another proposal used it at height {height}"),
    })
}

impl GovernanceCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let genesis = self.chain.read_genesis()?;
        let (mut known_ledger, mut current_members, mut now) = (None, None, get_wall_time());
        let file = match self.action {
            GovernanceAction::Propose {
                operation,
                output: path,
                nonce,
                valid_hours,
                no_expiry,
            } => {
                let record_paths = operation.list_validator_records();
                let path = path.context("set --output")?;
                let check_records = |verifier: &Verifier| {
                    check_replacements(
                        &record_paths,
                        &genesis.compute_chain_id(),
                        &verifier.get_validators(),
                    )
                };
                let (nonce, ledger) = match nonce {
                    Some(nonce) if operation.needs_current_values() => {
                        let client =
                            self.chain.connect_client().await.context(OMITTED_OPTIONS_HINT)?;
                        let ledger = read_ledger(&client).await.context(OMITTED_OPTIONS_HINT)?;
                        let next_nonce = ledger.next_governance_nonce;
                        ensure!(
                            nonce == next_nonce,
                            "--nonce {nonce} is not the next, {next_nonce}: {OMITTED_OPTIONS_HINT}"
                        );
                        (nonce, Some((ledger, client.get_verifier().get_validators())))
                    }
                    Some(nonce) if record_paths.is_empty() => (nonce, None),
                    Some(nonce) => {
                        check_records(&self.chain.open_anchor()?.create_verifier()?)?;
                        (nonce, None)
                    }
                    None => {
                        let client = self.chain.connect_client().await?;
                        let ledger = read_ledger(&client).await?;
                        check_records(client.get_verifier())?;
                        (now, current_members) = tokio::join!(
                            read_chain_time(&client, &ledger),
                            read_current_members(&client)
                        );
                        (
                            ledger.next_governance_nonce,
                            Some((ledger, client.get_verifier().get_validators())),
                        )
                    }
                };
                let operation = operation.into_operation(ledger.as_ref().map(|(it, _)| it))?;
                let mut proposal = GovernanceProposal::new(nonce, operation);
                let hours = valid_hours.unwrap_or(DEFAULT_VALID_HOURS);
                proposal.expires_at = Some(now.add_us(u64::from(hours) * HOUR_US));
                let lacks_expiry = (ledger.as_ref()).is_some_and(|(it, _)| {
                    it.rules_version < proposal.get_required_rules_version()
                });
                if no_expiry || (lacks_expiry && valid_hours.is_none()) {
                    proposal.expires_at = None;
                }
                let file = ProposalFile::new(&genesis, proposal)?;
                if let Some((ledger, validators)) = ledger {
                    file.check_against_ledger(&ledger)?;
                    file.check_validator_change(&ledger, &validators)?;
                    known_ledger = Some(ledger);
                }
                create_versioned_file(&path, &file)?;
                file
            }
            GovernanceAction::Pause(options) => {
                return options.run_command(&self.chain.connect_client().await?, output).await;
            }
            GovernanceAction::Show { proposal, online } => {
                if online {
                    let client = self.chain.connect_client().await?;
                    let (ledger, members) =
                        tokio::join!(read_ledger(&client), read_current_members(&client));
                    (known_ledger, current_members) = (Some(ledger?), members);
                }
                ProposalFile::read(&proposal, &genesis)?
            }
            GovernanceAction::Sign { proposal, key, output: path } => {
                let file = ProposalFile::read(&proposal, &genesis)?;
                let approval = file.create_approval(&*load_signer(&key)?);
                if !genesis.governance.keys.contains(&approval.public_key) {
                    eprintln!(
                        "warning: {} is not a governance key of genesis, so it counts only if \
                         `set-governors` has added it",
                        approval.public_key
                    );
                }
                create_versioned_file(&path, &approval)?;
                file
            }
            GovernanceAction::Submit { proposal, approvals, support } => {
                let file = ProposalFile::read(&proposal, &genesis)?;
                let approvals = file.verify_approvals(&read_versioned_files(&approvals)?)?;
                let client = self.chain.connect_client().await?;
                let ledger = client.get_governance_ledger().await?;
                // The governors may have changed since, so only a block can show its outcome.
                if file.proposal.nonce < ledger.next_governance_nonce {
                    let outcome = describe_nonce_use(&client, &file.proposal).await.context(
                        "the nonce was already used, and it is unknown whether by this proposal",
                    )?;
                    bail!("the nonce was already used: {outcome}");
                }
                file.check_against_ledger(&ledger)?;
                file.check_validator_change(&ledger, &client.get_verifier().get_validators())?;
                let transaction = file.create_transaction(&ledger, approvals)?;
                support.check_proposal(&client, &ledger, &file.proposal).await?;
                let result = client.submit_transaction(transaction).await?;
                // A later proposal may have undone it, so a repetition is no success.
                ensure!(
                    result.height > ledger.height,
                    "the nonce was already used: this proposal executed at height {}",
                    result.height
                );
                return output.print_result(&result, format_transaction(&result));
            }
        };
        let region_share =
            summarize_region_share(&file.proposal.operation, current_members.as_ref());
        let mut summary = Vec::from_iter(region_share);
        summary.extend(summarize_proposal(&file.proposal, known_ledger.as_ref(), now));
        let report = json!({
            "chain_id": file.chain_id,
            "digest": file.compute_digest(),
            "proposal": file.proposal,
            "summary": summary,
        });
        let text = format!(
            "{}\n{}\nChain:  {:?} ({})\nDigest: {}",
            serde_json::to_string_pretty(&file.proposal)?,
            summary.join("\n"),
            genesis.chain_name,
            file.chain_id,
            file.compute_digest()
        );
        output.print_result(&report, text)
    }
}
