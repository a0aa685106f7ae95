//! `bexley audit` and `bexley export`.

use std::{
    fs::Permissions,
    io::Write,
    num::NonZero,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bexley_audit::{
    AuditOptions, audit_cluster,
    export::{
        Period, ProofHandler, WithdrawalFilter, export_actions, export_fills, export_statement,
        export_withdrawals,
    },
    history::Freshness,
};
use bexley_cluster::Cluster;
use bexley_terminal::{
    files::create_directory,
    output::{Output, format_table, list_cells, sync_output_file},
};
use bexley_types::{AccountId, AssetId, BlockHeight};
use clap::{Args, Subcommand};

use crate::{
    chain::ChainOptions,
    trader::{DecryptionOptions, ProofDocument, ProofFile},
};

#[derive(Args)]
pub struct AuditArguments {
    /// Also replay the order log through the matching engine, and confirm every receipt
    #[arg(long)]
    rematch: bool,
    /// Start from the last checkpoint that is published at this height [default: genesis]
    #[arg(long, value_name = "HEIGHT", conflicts_with = "rematch")]
    from_height: Option<BlockHeight>,
    /// The ranges to audit at a time. Each holds a ledger in memory [default: a quarter of the cores]
    #[arg(long, value_name = "COUNT")]
    jobs: Option<NonZero<usize>>,
    /// A TOML file with an archive's node_key and [history] table, to read its checkpoints and old blocks
    #[arg(long, value_name = "FILE")]
    history_store: Option<PathBuf>,
    #[command(flatten)]
    chain: ChainOptions,
}

pub fn run_audit(arguments: AuditArguments, output: Output) -> Result<()> {
    let options = AuditOptions {
        should_rematch: arguments.rematch,
        from_height: arguments.from_height.unwrap_or_default(),
        job_count: arguments.jobs,
        history_store_file: arguments.history_store,
    };
    let report = audit_cluster(&arguments.chain.open_cluster()?, &options)?;
    output.print_report(&report)?;
    ensure!(report.passed, "the audit failed: {}", report.violations[0]);
    Ok(())
}

#[derive(Subcommand)]
pub enum ExportCommand {
    /// Write every action that reached a book, in execution order, as a trace
    Actions(ExportArguments),
    /// Write every settled fill, in settlement order
    Fills(ExportArguments),
    /// Write every withdrawal that took effect, numbered from 1, and whether it is paid or refunded
    Withdrawals {
        /// Write only this asset's withdrawals
        #[arg(long)]
        asset: Option<AssetId>,
        /// Write only the withdrawals after this withdrawal_sequence
        #[arg(long, value_name = "SEQUENCE", default_value_t = 0)]
        after: u64,
        /// Also write each row's proof there, as withdrawal-SEQUENCE.json
        #[arg(long, value_name = "DIR")]
        proof_directory: Option<PathBuf>,
        #[command(flatten)]
        decryption: DecryptionOptions,
        #[command(flatten)]
        arguments: ExportArguments,
    },
    /// Write every change of one account's balances, after its opening balances
    Statement {
        /// The account's ID
        #[arg(long)]
        account: AccountId,
        /// The start of the period, such as 2027-01-01T00:00Z [default: genesis]
        #[arg(long, value_name = "TIME")]
        from: Option<jiff::Timestamp>,
        /// The end of the period, which it excludes [default: the newest block]
        #[arg(long, value_name = "TIME")]
        to: Option<jiff::Timestamp>,
        #[command(flatten)]
        decryption: DecryptionOptions,
        #[command(flatten)]
        arguments: ExportArguments,
    },
}

#[derive(Args)]
pub struct ExportArguments {
    /// The CSV file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// End at the last block that a reachable node has, even if later ones may exist. Use it only
    /// for a network that has halted
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    chain: ChainOptions,
}

pub fn run_export(command: ExportCommand, output: Output) -> Result<()> {
    let (ExportCommand::Actions(arguments)
    | ExportCommand::Fills(arguments)
    | ExportCommand::Withdrawals { arguments, .. }
    | ExportCommand::Statement { arguments, .. }) = &command;
    let output = output.redirect_if_stdout(&arguments.output);
    let freshness = if arguments.allow_stale { Freshness::MayBeStale } else { Freshness::Current };
    let export_rows =
        |arguments: ExportArguments, export: fn(&Cluster, Freshness, &Path) -> Result<u64>| {
            let row_count = export(&arguments.chain.open_cluster()?, freshness, &arguments.output)?;
            output.print_row_count(row_count, &arguments.output)
        };
    match command {
        ExportCommand::Actions(arguments) => export_rows(arguments, export_actions),
        ExportCommand::Fills(arguments) => export_rows(arguments, export_fills),
        ExportCommand::Withdrawals { asset, after, proof_directory, decryption, arguments } => {
            let reader = decryption.create_reader(&arguments.chain)?;
            let decrypt = |withdrawal: &mut _| reader.decrypt_or_warn(withdrawal);
            let (cluster, path) = (arguments.chain.open_cluster()?, arguments.output);
            let mut write_proof = proof_directory.map(create_proof_writer).transpose()?;
            let filter = WithdrawalFilter { asset, after_sequence: after };
            let row_count = export_withdrawals(
                &cluster,
                freshness,
                filter,
                &path,
                &decrypt,
                write_proof.as_deref_mut(),
            )?;
            output.print_row_count(row_count, &path)
        }
        ExportCommand::Statement { account, from, to, decryption, arguments } => {
            let reader = decryption.create_reader(&arguments.chain)?;
            let decrypt = |withdrawal: &mut _| reader.decrypt_or_warn(withdrawal);
            let (cluster, path) = (arguments.chain.open_cluster()?, arguments.output);
            let summary = export_statement(
                &cluster,
                freshness,
                account,
                Period { from, to },
                &path,
                &decrypt,
            )?;
            let rows =
                summary.closing_balances.iter().map(|(asset, atoms)| list_cells![asset, atoms]);
            let text = format!(
                "Wrote {} rows to {}, up to height {}\n{}",
                summary.row_count,
                path.display(),
                summary.height,
                format_table(["asset", "closing balance"], rows)
            );
            output.print_result(&summary, text)
        }
    }
}

fn create_proof_writer(directory: PathBuf) -> Result<Box<ProofHandler<'static>>> {
    create_directory(&directory)?;
    Ok(Box::new(move |sequence, proof, handovers| {
        let document = ProofDocument::new(ProofFile::Withdrawal(proof.into()), handovers);
        let path = directory.join(format!("withdrawal-{sequence}.json"));
        let content = serde_json::to_vec(&document)?;
        // An interruption must leave the file of an earlier export. The umask applies to a new one.
        (tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(&directory))
        .and_then(|mut file| {
            file.write_all(&content)?;
            if let Ok(metadata) = path.metadata() {
                // A user who is not root may be able to keep only the group, or neither.
                _ = fchown(&file, None, Some(metadata.gid()));
                _ = fchown(&file, Some(metadata.uid()), None);
                file.as_file().set_permissions(metadata.permissions())?;
            }
            file.as_file().sync_all()?;
            sync_output_file(&file.persist(&path)?, &path)
        })
        .with_context(|| format!("cannot write {}", path.display()))
    }))
}
