//! Prints a command's result on stdout.

use std::{
    fmt::Display,
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result};
use serde::Serialize;

#[derive(Clone, Copy, Debug)]
pub struct Output {
    is_json: bool,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json }
    }

    /// Prints `value` as one line of JSON with `--json`, and `text` otherwise.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let line = if self.is_json { serde_json::to_string(value)? } else { text.to_string() };
        writeln!(io::stdout(), "{}", line.trim_end()).context("cannot write to stdout")
    }

    pub fn print_report(self, report: &(impl Serialize + Display)) -> Result<()> {
        self.print_result(report, report)
    }

    /// With `--json`, it also prints the text on stderr.
    pub fn print_and_log_report(self, report: &(impl Serialize + Display)) -> Result<()> {
        if self.is_json {
            eprint!("{report}");
        }
        self.print_report(report)
    }

    /// Reports a CSV file that the command wrote.
    pub fn print_row_count(self, row_count: u64, path: &Path) -> Result<()> {
        let value = serde_json::json!({ "row_count": row_count, "output": path.to_string_lossy() });
        self.print_result(&value, format_args!("Wrote {row_count} rows to {}", path.display()))
    }
}

/// Left-aligns each column under its heading.
pub fn format_table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|index| rows.iter().map(|row| row[index].len()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Returns a row for `format_table` from values of any `Display` types.
#[macro_export]
macro_rules! list_cells {
    ($($cell:expr),* $(,)?) => { [$($cell.to_string()),*] };
}
pub use list_cells;
