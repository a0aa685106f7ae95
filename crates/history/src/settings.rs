//! The `[history]` table of a node's configuration.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// Without either field, the store is the directory `history` in the data directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistorySettings {
    pub directory: Option<PathBuf>,
    pub s3: Option<S3Settings>,
}

/// The endpoint and the credentials are required, so the client discovers neither.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Settings {
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    pub credentials_file: PathBuf,
}

impl HistorySettings {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Prefixes each relative path with `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        let credentials_file = self.s3.as_mut().map(|s3| &mut s3.credentials_file);
        for path in self.directory.iter_mut().chain(credentials_file) {
            *path = base_directory.join(&*path);
        }
    }

    pub fn check_fields(&self) -> Result<(), String> {
        let Some(S3Settings { endpoint, region, bucket, .. }) = &self.s3 else { return Ok(()) };
        let is_name = |text: &str| {
            !text.is_empty()
                && text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
        };
        let is_url = reqwest::Url::parse(endpoint)
            .is_ok_and(|url| matches!(url.scheme(), "http" | "https") && url.query().is_none());
        if self.directory.is_some() {
            Err("history.directory and [history.s3] exclude each other".into())
        } else if !is_url || endpoint.contains(|it: char| !it.is_ascii_graphic()) {
            Err(format!("history.s3.endpoint {endpoint:?} is not an http:// or https:// URL"))
        } else if !is_name(region) || !is_name(bucket) {
            Err(format!(
                "history.s3.region {region:?} and bucket {bucket:?} must consist of letters, \
                 digits, '-', '.' and '_'"
            ))
        } else {
            Ok(())
        }
    }
}
