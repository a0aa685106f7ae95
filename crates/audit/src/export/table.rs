//! Writes a CSV file that appears only once it is complete.

use std::{
    borrow::Cow,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use bexley_types::Timestamp;
use serde::Serialize;
use tempfile::NamedTempFile;

pub struct TableWriter {
    path: PathBuf,
    writer: csv::Writer<NamedTempFile>,
    row_count: u64,
}

impl TableWriter {
    /// `header` holds the column names, separated by commas.
    pub fn create(path: &Path, header: &str) -> Result<Self> {
        let file = NamedTempFile::new_in(path.parent().unwrap_or(path))
            .with_context(|| format!("cannot write {}", path.display()))?;
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(file);
        writer.write_record(header.split(','))?;
        Ok(Self { path: path.to_owned(), writer, row_count: 0 })
    }

    pub fn write_row(&mut self, row: impl Serialize) -> Result<()> {
        self.row_count += 1;
        self.writer.serialize(row).with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Returns the row count.
    pub fn finish(self) -> Result<u64> {
        let describe_failure = || format!("cannot write {}", self.path.display());
        let file = self.writer.into_inner().with_context(describe_failure)?;
        file.persist(&self.path).with_context(describe_failure)?;
        Ok(self.row_count)
    }
}

/// Returns RFC 3339 text in UTC.
pub fn format_time(time: Timestamp) -> Result<String> {
    Ok(jiff::Timestamp::from_microsecond(time.0.try_into()?)?.to_string())
}

/// Prefixes an apostrophe to `text` if a spreadsheet would run it as a formula, or if it starts with
/// one. Removing one leading apostrophe therefore always restores the text.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    match text.trim_start().starts_with(['=', '+', '-', '@', '\'']) {
        true => format!("'{text}").into(),
        false => text.into(),
    }
}
