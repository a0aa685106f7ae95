//! Makes a command that moves funds safe to repeat (journal/repeatable-payments.md).
//!
//! The command stores what it signed before it sends anything. A repetition then resends those
//! bytes, which execute at most once, instead of signing new ones.

use std::{
    fs::File,
    io::{ErrorKind, Read},
    os::unix::fs::{FileExt, OpenOptionsExt, symlink},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bexley_client::{Payment, SequenceChoice, get_wall_time};
use bexley_terminal::files::create_directory;
use bexley_types::{BlockHeight, ChainId, Digest, KeyedOperation, SECOND_US, Timestamp};
use clap::{Args, builder::NonEmptyStringValueParser};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

/// An identical command counts as a repetition for this long after it has executed. It is below a
/// day, so that a daily job needs no key.
const REPETITION_WINDOW_HOURS: u64 = 12;
/// The most by which an `Executed` line is longer than its `Pending` line.
const OUTCOME_BYTES: usize = 1_024;

#[derive(Args, Default)]
pub struct RepeatOptions {
    /// Names this payment: a command with a used name only prints the first result. Under rules
    /// version 4 that holds on other machines too, for 24 hours, except for an unlock. Set a new one
    /// to repeat a payment on purpose [default: an identical command is refused for 12 hours]
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    pub idempotency_key: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage<Signed, Outcome> {
    /// Nothing that this command signed can still execute.
    Unsigned,
    /// It may have been sent.
    Pending(Signed),
    Executed {
        height: BlockHeight,
        outcome: Outcome,
        /// The error of the command, if it moved its funds but did not do all that it asked for.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        failure: Option<String>,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Record<S> {
    pub command: Value,
    /// See [`JournalAlias`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arguments: Option<Value>,
    recorded_at: Timestamp,
    pub stage: S,
}

impl<S: DeserializeOwned> Record<S> {
    /// A crash can truncate a line, but nothing is sent before its line is durable.
    pub fn parse_last(bytes: &[u8]) -> serde_json::Result<Option<Self>> {
        let mut lines = bytes.rsplit(|byte| *byte == b'\n');
        let line = lines.find_map(|line| serde_json::from_slice::<Value>(line).ok());
        line.map(serde_json::from_value).transpose()
    }

    fn get_age_s(&self) -> u64 {
        get_wall_time().get_us_since(self.recorded_at) / SECOND_US
    }

    pub fn is_in_repetition_window(&self) -> bool {
        self.get_age_s() < REPETITION_WINDOW_HOURS * 3_600
    }
}

/// One command's file of JSON lines, of which the last counts. It is locked while it is open.
pub struct Journal {
    path: PathBuf,
    file: File,
    command: Value,
    arguments: Option<Value>,
    pub idempotency_key: Option<String>,
    /// The command names its nonce or `deposit_sequence`, so it cannot execute again at any age.
    pub has_fixed_sequence: bool,
}

/// A second identity of a command whose `payer` or `command` holds a replaceable public key. It
/// keeps naming the first run's file after that key is replaced.
pub struct JournalAlias {
    pub payer: Value,
    pub arguments: Value,
}

/// Links `path` to `target` unless it exists, and returns its target. A symbolic link appears
/// atomically with its content.
fn ensure_link(path: &Path, target: &Path) -> Result<PathBuf> {
    match symlink(target, path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => path.read_link(),
    }
    .with_context(|| format!("cannot create {}", path.display()))
}

pub fn create_journal_directory(chain_id: &ChainId) -> Result<PathBuf> {
    let directory = dirs::data_local_dir().context("set HOME or XDG_DATA_HOME")?;
    let directory = directory.join("bexley/payments").join(chain_id.to_string());
    create_directory(&directory).context("set XDG_DATA_HOME to a writable directory")?;
    Ok(directory)
}

impl RepeatOptions {
    pub fn create_payment(&self, operation: KeyedOperation, sequence: Option<u64>) -> Payment {
        let sequence = sequence.map_or(SequenceChoice::Next, SequenceChoice::Chosen);
        Payment {
            idempotency_key: self.idempotency_key.clone(),
            sequence,
            ..Payment::new(operation)
        }
    }

    pub fn compute_file_name(&self, payer: &Value, command: &Value) -> PathBuf {
        let identity = match &self.idempotency_key {
            Some(key) => json!([payer, key]),
            None => json!([payer, command]),
        };
        format!("{}.jsonl", blake3::hash(identity.to_string().as_bytes())).into()
    }

    /// `payer` scopes the key, and `command` holds every argument that affects the payment.
    pub fn open_journal(
        &self,
        chain_id: &ChainId,
        payer: Value,
        command: Value,
        alias: Option<JournalAlias>,
    ) -> Result<Journal> {
        let directory = create_journal_directory(chain_id)?;
        let mut file_name = self.compute_file_name(&payer, &command);
        if let Some(JournalAlias { payer, arguments }) = &alias {
            let link_name = self.compute_file_name(payer, arguments).with_extension("alias");
            file_name = ensure_link(&directory.join(link_name), &file_name)?;
        }
        let path = directory.join(file_name);
        let open_file = || {
            let file = File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .open(&path)?;
            file.lock()?;
            directory.ancestors().take(4).try_for_each(|path| File::open(path)?.sync_all())?;
            std::io::Result::Ok(file)
        };
        let file = open_file().with_context(|| format!("cannot open {}", path.display()))?;
        let arguments = alias.map(|alias| alias.arguments);
        let idempotency_key = self.idempotency_key.clone();
        Ok(Journal { path, file, command, arguments, idempotency_key, has_fixed_sequence: false })
    }
}

impl Journal {
    /// Fails if the command repeats an executed one without an idempotency key, or one whose
    /// outcome `check_outcome` rejects.
    pub fn read_stage<S: DeserializeOwned, O: DeserializeOwned>(
        &mut self,
        check_outcome: impl Fn(&O) -> Result<()>,
    ) -> Result<Stage<S, O>> {
        let mut bytes = Vec::new();
        let describe_error = || format!("cannot read {}", self.path.display());
        self.file.read_to_end(&mut bytes).with_context(describe_error)?;
        let Some(record) = Record::parse_last(&bytes).with_context(describe_error)? else {
            return Ok(Stage::Unsigned);
        };
        let (age_s, is_recent) = (record.get_age_s(), record.is_in_repetition_window());
        let Record { command, arguments, stage, .. } = record;
        let has_key = self.idempotency_key.is_some();
        ensure!(
            command == self.command
                || (arguments.is_some() && arguments == self.arguments)
                || matches!(stage, Stage::Unsigned),
            "--idempotency-key already names another command: {command}"
        );
        if let Stage::Executed { outcome, failure, .. } = &stage {
            if !(is_recent || has_key || self.has_fixed_sequence) {
                return Ok(Stage::Unsigned);
            }
            check_outcome(outcome)?;
            failure.clone().map_or(Ok(()), |message| Err(anyhow!(message)))?;
        }
        match stage {
            Stage::Unsigned => {}
            Stage::Pending(_) => eprintln!("Resuming the same command from {age_s} s ago"),
            Stage::Executed { .. } if has_key => {
                eprintln!("The command with this --idempotency-key has already executed");
            }
            Stage::Executed { .. } if !is_recent && self.has_fixed_sequence => {
                eprintln!("The command with this nonce or deposit_sequence has already executed");
            }
            Stage::Executed { height, .. } => bail!(
                "these arguments were already used: the same command executed at height {height}, \
                 {age_s} s ago, so nothing was sent; set a new {} to execute it again",
                if self.has_fixed_sequence {
                    "--deposit-sequence or --nonce"
                } else {
                    "--idempotency-key"
                }
            ),
        }
        Ok(stage)
    }

    /// Returns whether `token` is the first to claim the transaction `digest`. Two identical payments
    /// without an expiry that read the same nonce sign the same bytes, which are only one of them.
    pub fn claim_digest(&self, digest: Digest, token: u64) -> Result<bool> {
        let token = PathBuf::from(token.to_string());
        Ok(ensure_link(&self.get_claim_path(digest), &token)? == token)
    }

    pub fn is_claimed(&self, digest: Digest) -> bool {
        self.get_claim_path(digest).is_symlink()
    }

    fn get_claim_path(&self, digest: Digest) -> PathBuf {
        self.path.with_file_name(format!("{digest}.claim"))
    }

    /// Returns once `stage` is durable. A `Pending` line is followed by spaces, which its outcome
    /// overwrites, so a full disk stops a command before it sends anything.
    pub fn write_stage<S: Serialize, O: Serialize>(&mut self, stage: Stage<S, O>) -> Result<()> {
        let is_pending = matches!(stage, Stage::Pending(_));
        let (command, arguments) = (self.command.clone(), self.arguments.clone());
        let record = Record { command, arguments, recorded_at: get_wall_time(), stage };
        let line = format!("\n{}", serde_json::to_string(&record)?);
        let write_line = || {
            let offset = std::fs::read(&self.path)?.trim_ascii_end().len() as u64;
            if is_pending {
                self.file.write_all_at(&vec![b' '; 2 * line.len() + OUTCOME_BYTES], offset)?;
            }
            self.file.write_all_at(line.as_bytes(), offset)?;
            if !is_pending {
                self.file.set_len(offset + line.len() as u64)?;
            }
            self.file.sync_all()
        };
        write_line().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// If the record stays `Pending`, the next equal command reports this outcome, at any age. So a
    /// command without a key or a sequence, whose next one may be a new payment, fails instead.
    pub fn write_execution<O: Serialize>(
        &mut self,
        height: BlockHeight,
        outcome: O,
        failure: Option<String>,
    ) -> Result<()> {
        match self.write_stage(Stage::<(), _>::Executed { height, outcome, failure }) {
            Err(error) if self.idempotency_key.is_none() && !self.has_fixed_sequence => Err(error
                .context(format!(
                    "the funds moved at height {height}, but that is not recorded; repeat the same \
                     command once the file is writable, which moves nothing"
                ))),
            _ => Ok(()),
        }
    }
}
