//! The audit's result.

use std::fmt;

use bexley_types::{BlockHeight, Epoch};
use serde::Serialize;

const MAX_VIOLATION_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    History,
    HashChain,
    Finality,
    MatcherCertificate,
    EpochSeal,
    AtMostOnce,
    MatchOrder,
    Balances,
    Supply,
    Execution,
    Checkpoint,
    ValidatorState,
    Rematch,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub check: Check,
    /// The settlement block, if the violation is in one.
    pub height: Option<BlockHeight>,
    pub message: String,
}

impl Violation {
    pub fn new(check: Check, message: impl ToString) -> Self {
        Self { check, height: None, message: message.to_string() }
    }

    #[must_use]
    pub fn with_height(self, height: BlockHeight) -> Self {
        Self { height: Some(height), ..self }
    }
}

/// Returns a [`Violation`] of `Check::$check` unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $check:ident, $($message:tt)+) => {
        if !$condition {
            let check = $crate::Check::$check;
            return Err($crate::Violation::new(check, format!($($message)+)));
        }
    };
}
pub(super) use require;

#[derive(Debug, Default, Serialize)]
pub struct AuditReport {
    pub passed: bool,
    /// The first 100.
    pub violations: Vec<Violation>,
    /// Settled fills.
    pub fill_count: u64,
    /// The validators whose state was compared.
    pub validator_count: usize,
    /// The audit covers the blocks after this checkpoint, up to `height`. So does each count.
    pub from_height: BlockHeight,
    pub height: BlockHeight,
    /// The parts of the chain that were audited separately.
    pub range_count: u64,
    pub matcher_epoch: Epoch,
    pub settled_receipt_count: u64,
    pub expired_receipt_count: u64,
    pub rejected_receipt_count: u64,
    /// The checkpoint roots that were recomputed, without the genesis root.
    pub checkpoint_count: u64,
    /// Refunds whose issuer stated another account or amount than the withdrawal had.
    pub mismatched_refund_count: u64,
    /// `None` without `--rematch`.
    pub rematched_receipt_count: Option<u64>,
}

impl AuditReport {
    pub fn add_violations(&mut self, violations: impl IntoIterator<Item = Violation>) {
        self.violations.extend(violations);
        self.violations.truncate(MAX_VIOLATION_COUNT);
        self.passed = self.violations.is_empty();
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let location = self.height.map(|height| format!(" in block {height}")).unwrap_or_default();
        write!(formatter, "{:?}{location}: {}", self.check, self.message)
    }
}

impl fmt::Display for AuditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Audit {}", if self.passed { "passed" } else { "FAILED" })?;
        let counts = [
            ("from checkpoint", Some(self.from_height.0).filter(|height| *height > 0)),
            ("blocks", Some(self.height.0 - self.from_height.0)),
            ("matcher epochs", Some(self.matcher_epoch.0 + 1)),
            ("settled fills", Some(self.fill_count)),
            ("settled receipts", Some(self.settled_receipt_count)),
            ("expired receipts", Some(self.expired_receipt_count)),
            ("rejected receipts", Some(self.rejected_receipt_count)),
            ("rematched receipts", self.rematched_receipt_count),
            ("mismatched refunds", Some(self.mismatched_refund_count).filter(|count| *count > 0)),
            ("checkpoint roots", Some(self.checkpoint_count)),
            ("validators compared", Some(self.validator_count as u64)),
        ];
        for (name, count) in counts {
            count.map_or(Ok(()), |count| writeln!(formatter, "  {name:20} {count}"))?;
        }
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "{violation}"))
    }
}
