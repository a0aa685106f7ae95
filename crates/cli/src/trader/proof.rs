//! `bexley proof`: fetches a proof into a file, and verifies one offline.

use std::{
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bexley_api::unwrap_wide_integers;
use bexley_client::{VerifiedBalance, VerifiedFill, VerifiedWithdrawal, Verifier};
use bexley_terminal::{
    files::{create_json_file, read_json},
    output::Output,
    progress::create_spinner,
};
use bexley_types::{
    BalanceProof, BookGeneration, Epoch, FillProof, MarketId, ValidatorHandover, Withdrawal,
    WithdrawalProof, encode_value,
};
use clap::{Args, Subcommand, value_parser};
use serde::{Deserialize, Serialize};

use super::{
    market::create_fill_id,
    text::{format_account, format_fill, format_name},
};
use crate::chain::AccountOptions;

#[derive(Args)]
pub struct ProofCommand {
    #[command(subcommand)]
    action: ProofAction,
    #[command(flatten)]
    options: AccountOptions,
}

#[derive(Subcommand)]
enum ProofAction {
    /// Wait until a fill is final, and write its proof
    Fill {
        /// The market's ID
        #[arg(long)]
        market: MarketId,
        /// The fill's number in its market
        #[arg(long, value_parser = value_parser!(u64).range(1..))]
        fill_sequence: u64,
        /// The generation of --fill-sequence [default: the current]
        #[arg(long)]
        book_generation: Option<BookGeneration>,
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Write a proof of an account's balances at the latest checkpoint
    Balance {
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Verify a proof from the genesis header and the anchor file, without a network, and print what it proves
    Verify {
        /// The proof
        file: PathBuf,
        #[command(flatten)]
        decryption: super::DecryptionOptions,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProofFile {
    Fill(Box<FillProof>),
    Balance(Box<BalanceProof>),
    Withdrawal(Box<WithdrawalProof>),
}

/// With a longer history of validators, a proof stays small and needs the anchor file instead.
const MAX_EMBEDDED_HANDOVER_BYTES: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
pub struct ProofDocument {
    #[serde(flatten)]
    proof: ProofFile,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    validator_handovers: Vec<Arc<ValidatorHandover>>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum VerifiedProof {
    Fill(VerifiedFill),
    Balance(VerifiedBalance),
    Withdrawal(VerifiedWithdrawal),
}

impl ProofDocument {
    fn read_file(path: &Path) -> Result<Self> {
        let mut value = read_json(path)?;
        unwrap_wide_integers(&mut value);
        serde_json::from_value(value).with_context(|| format!("{} is malformed", path.display()))
    }

    /// `handovers` start at genesis.
    pub fn new(proof: ProofFile, handovers: &[Arc<ValidatorHandover>]) -> Self {
        let required = handovers.iter().take(proof.get_validator_epoch().0 as usize);
        let mut validator_handovers: Vec<_> = required.cloned().collect();
        if encode_value(&validator_handovers).len() > MAX_EMBEDDED_HANDOVER_BYTES {
            validator_handovers.clear();
        }
        Self { proof, validator_handovers }
    }
}

impl ProofCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let chain = &self.options.chain;
        let selects_account = self.options.account.is_some() || self.options.subaccount.is_some();
        ensure!(
            !selects_account || matches!(self.action, ProofAction::Balance { .. }),
            "only `proof balance` takes --account and --subaccount; check the account in the result"
        );
        let (client, proof, path) = match self.action {
            ProofAction::Verify { file, decryption } => {
                let (anchor, file) = (chain.open_anchor()?, ProofDocument::read_file(&file)?);
                let verifier = anchor.create_verifier()?;
                verifier
                    .add_handovers(&file.validator_handovers)
                    .context("the proof is invalid")?;
                let epoch = file.proof.get_validator_epoch();
                ensure!(
                    epoch <= verifier.get_validators().get_epoch(),
                    "the proof is of validator epoch {epoch}, which {} does not reach; `bexley \
                     ledger` updates that file from the network",
                    anchor.path.display()
                );
                let mut proof = file.proof.verify_proof(&verifier)?;
                if let VerifiedProof::Withdrawal(proof) = &mut proof {
                    decryption.create_reader(chain)?.decrypt_or_warn(&mut proof.withdrawal);
                }
                return output.print_report(&proof);
            }
            ProofAction::Fill { market, fill_sequence, book_generation, output: path } => {
                let (_spinner, client) =
                    (create_spinner("Waiting for the fill"), chain.connect_history_client().await?);
                let fill_id =
                    create_fill_id(&client, book_generation, market, fill_sequence).await?;
                let proof = client.get_fill_proof(fill_id, None).await?;
                (client, ProofFile::Fill(proof.into()), path)
            }
            ProofAction::Balance { output: path } => {
                let (_spinner, client) =
                    (create_spinner("Waiting for a checkpoint"), chain.connect_client().await?);
                let proof =
                    client.get_balance_proof(self.options.find_account_id(&client).await?).await?;
                (client, ProofFile::Balance(proof.into()), path)
            }
        };
        let verified_proof = proof.verify_proof(client.get_verifier())?;
        chain.open_anchor()?.store_anchor(&client);
        create_json_file(
            &path,
            &ProofDocument::new(proof, &client.get_verifier().get_handovers()),
        )?;
        output.print_report(&verified_proof)
    }
}

impl ProofFile {
    fn get_validator_epoch(&self) -> Epoch {
        match self {
            Self::Fill(proof) => proof.block.header.epoch,
            Self::Balance(proof) => proof.header.epoch,
            Self::Withdrawal(proof) => proof.header.epoch,
        }
    }

    pub fn verify_proof(&self, verifier: &Verifier) -> Result<VerifiedProof> {
        match self {
            Self::Fill(proof) => verifier.verify_fill_proof(proof).map(VerifiedProof::Fill),
            Self::Balance(proof) => {
                verifier.verify_balance_proof(proof).map(VerifiedProof::Balance)
            }
            Self::Withdrawal(proof) => {
                verifier.verify_withdrawal_proof(proof).map(VerifiedProof::Withdrawal)
            }
        }
        .context("the proof is invalid")
    }
}

impl fmt::Display for VerifiedProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fill(proof) => {
                let VerifiedFill {
                    epoch,
                    receipt_sequence,
                    signer_count,
                    height,
                    block_digest,
                    ..
                } = proof;
                let (market, validator_count) =
                    (proof.fill_id.market, proof.validator_signer_count);
                writeln!(formatter, "Proof verified: {}", format_name(&proof.outcome))?;
                writeln!(formatter, "  Fill     {}", format_fill(&proof.fill_id, &proof.fill))?;
                writeln!(
                    formatter,
                    "  Receipt  epoch {epoch}, market {market}, sequence {receipt_sequence}, certified by {signer_count} matchers"
                )?;
                writeln!(
                    formatter,
                    "  Block    height {height}, finalized by {validator_count} validators"
                )?;
                if proof.are_validators_retired {
                    write_retirement_note(formatter, proof.validator_epoch)?;
                }
                write!(formatter, "  Digest   {block_digest}")
            }
            Self::Withdrawal(proof) => write_withdrawal(formatter, proof),
            Self::Balance(VerifiedBalance { height, account }) => {
                write!(
                    formatter,
                    "Proof verified: balances at height {height}\n{}",
                    format_account(account)
                )
            }
        }
    }
}

fn write_retirement_note(formatter: &mut fmt::Formatter<'_>, epoch: Epoch) -> fmt::Result {
    writeln!(
        formatter,
        "  Note     the proof rests on the keys of validator epoch {epoch}, which has ended"
    )
}

fn write_withdrawal(formatter: &mut fmt::Formatter<'_>, proof: &VerifiedWithdrawal) -> fmt::Result {
    let Withdrawal { account, asset, amount, destination, payout_sequence } = &proof.withdrawal;
    writeln!(formatter, "Proof verified: withdrawal at height {}", proof.height)?;
    writeln!(formatter, "  Amount   {amount} atoms of asset {asset}, from account {account}")?;
    writeln!(formatter, "  To       {destination:?}")?;
    if let Some(sequence) = payout_sequence {
        writeln!(formatter, "  Payout   sequence {sequence}")?;
    }
    if proof.are_validators_retired {
        write_retirement_note(formatter, proof.validator_epoch)?;
    }
    write!(formatter, "  Digest   {}", proof.digest)
}
