//! Reads and writes the JSON files that commands exchange. Each error names the path.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};

/// Reads UTF-8 text, without the byte order mark that some editors add.
pub fn read_text(path: &Path) -> Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.strip_prefix('\u{feff}').map(str::to_owned).unwrap_or(text))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("{} is malformed", path.display()))
}

pub fn read_json_files<T: DeserializeOwned>(paths: &[PathBuf]) -> Result<Vec<T>> {
    paths.iter().map(|path| read_json(path)).collect()
}

/// Creates `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Durably creates `path`, and fails if it exists.
pub fn create_file(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || {
        let mut file = File::create_new(path)?;
        file.write_all(content)?;
        file.sync_all()
    };
    write_file().with_context(|| format!("cannot create {}", path.display()))
}

pub fn create_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    create_file(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}
