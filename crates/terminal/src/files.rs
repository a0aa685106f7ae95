//! Reads and writes the JSON files that commands exchange. Each error names the path.

use std::{
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bexley_types::strip_byte_order_mark;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Map, Value};
use tempfile::NamedTempFile;

use crate::unique_fields::UniqueFields;

/// The format of member records, proposals and approvals.
const FILE_FORMAT_VERSION: u16 = 1;
const VERSION_FIELD: &str = "protocol_version";
const PUBLIC_MODE: u32 = 0o644;
const PRIVATE_MODE: u32 = 0o600;

/// Reads UTF-8 text, without the byte order mark that some editors add.
pub fn read_text(path: &Path) -> Result<String> {
    let read_file = || Ok(str::from_utf8(strip_byte_order_mark(&fs::read(path)?))?.to_owned());
    let text: Result<String> = read_file();
    text.with_context(|| format!("cannot read {}", path.display()))
}

/// Refuses a duplicate field at any depth.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path)?;
    serde_json::from_str(&text)
        .and_then(|UniqueFields| serde_json::from_str(&text))
        .with_context(|| format!("{} is malformed", path.display()))
}

/// Reads a file from `create_versioned_file`.
pub fn read_versioned_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let mut fields: Map<String, Value> = read_json(path)?;
    let version = fields.remove(VERSION_FIELD).unwrap_or_default();
    ensure!(
        version == FILE_FORMAT_VERSION,
        "{} has {VERSION_FIELD} {version}, but this build has {FILE_FORMAT_VERSION}",
        path.display()
    );
    // A misspelled optional field would otherwise read as absent, which can mean another operation.
    let mut unknown_fields = Vec::new();
    let mut record_field = |field: serde_ignored::Path| unknown_fields.push(field.to_string());
    let deserializer = serde_ignored::Deserializer::new(Value::from(fields), &mut record_field);
    let value = serde_path_to_error::deserialize(deserializer);
    ensure!(unknown_fields.is_empty(), "{} has unknown fields {unknown_fields:?}", path.display());
    value.with_context(|| format!("{} is malformed", path.display()))
}

pub fn read_versioned_files<T: DeserializeOwned>(paths: &[PathBuf]) -> Result<Vec<T>> {
    paths.iter().map(|path| read_versioned_file(path)).collect()
}

/// Creates `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Durably creates `path`, and fails if it exists.
pub fn create_file(path: &Path, content: &[u8]) -> Result<()> {
    create_file_with_mode(path, content, PUBLIC_MODE)
}

fn create_file_with_mode(path: &Path, content: &[u8], mode: u32) -> Result<()> {
    let write_file = || {
        let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
        (file.write_all(content).and_then(|()| file.sync_all()))
            .inspect_err(|_| _ = fs::remove_file(path))
    };
    write_file().with_context(|| format!("cannot create {}", path.display()))
}

fn encode_json(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(value)? + "\n").into())
}

pub fn create_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    create_file(path, &encode_json(value)?)
}

/// Atomically creates or replaces `path`, which every user can then read.
pub fn replace_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let write_file = || -> Result<()> {
        let mut file = NamedTempFile::new_in(path.parent().context("it has no parent")?)?;
        file.as_file().set_permissions(Permissions::from_mode(PUBLIC_MODE))?;
        file.write_all(&encode_json(value)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

pub fn create_private_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    create_file_with_mode(path, &encode_json(value)?, PRIVATE_MODE)
}

/// Returns the struct `value` as a JSON object, with the format version as a further field.
pub fn add_version(value: &impl Serialize) -> Result<Value> {
    let mut object = serde_json::to_value(value)?;
    object[VERSION_FIELD] = FILE_FORMAT_VERSION.into();
    Ok(object)
}

pub fn create_versioned_file(path: &Path, value: &impl Serialize) -> Result<()> {
    create_json_file(path, &add_version(value)?)
}
