//! The client of an S3-compatible server.

use std::{fs, time::Duration};

use futures_util::{Stream, TryStreamExt, stream};
use object_store::{
    ClientOptions, ObjectMeta, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, Checksum},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Error as PathError,
};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::{HistoryError, S3Settings, error::Result};

/// An upload of 96 MiB may be as slow as 0.8 MiB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

const MAX_PAGE_KEY_COUNT: usize = 1_000;

#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

/// Creates its client at the first request, so that no missing file keeps a node from starting.
pub(crate) struct S3Connector {
    settings: S3Settings,
    client: Mutex<Option<(Credentials, AmazonS3)>>,
}

impl S3Connector {
    pub fn new(settings: &S3Settings) -> Self {
        Self { settings: settings.clone(), client: Mutex::default() }
    }

    /// Reads `credentials_file` each time, because keys rotate.
    pub fn get_client(&self) -> Result<AmazonS3> {
        let credentials = self.read_credentials()?;
        let mut cached = self.client.lock();
        if let Some((_, client)) = cached.as_ref().filter(|(used, _)| *used == credentials) {
            return Ok(client.clone());
        }
        let client = self.create_client(credentials.clone())?;
        *cached = Some((credentials, client.clone()));
        Ok(client)
    }

    /// Yields the objects whose keys start with `key_prefix`, which need not end in a slash.
    pub fn list_objects(&self, key_prefix: String) -> impl Stream<Item = Result<ObjectMeta>> {
        // The state is `None` after the last page.
        let read_page = move |state: Option<PaginatedListOptions>| {
            let key_prefix = key_prefix.clone();
            async move {
                let Some(options) = state else { return Result::Ok(None) };
                let (objects, next) = self.read_page(&key_prefix, options).await?;
                Ok(Some((stream::iter(objects.into_iter().map(Ok)), next)))
            }
        };
        stream::try_unfold(Some(PaginatedListOptions::default()), read_page).try_flatten()
    }

    /// Also returns the options of the next page. The library fails a whole page for one key that is
    /// no path, such as `0//a`. So such a page shrinks until that key is its first, and is skipped.
    async fn read_page(
        &self,
        key_prefix: &str,
        options: PaginatedListOptions,
    ) -> Result<(Vec<ObjectMeta>, Option<PaginatedListOptions>)> {
        let key_count = options.max_keys.unwrap_or(MAX_PAGE_KEY_COUNT);
        let error = match self.get_client()?.list_paginated(Some(key_prefix), options.clone()).await
        {
            Ok(page) => {
                let max_keys = Some(2 * key_count).filter(|count| *count < MAX_PAGE_KEY_COUNT);
                let next = page.page_token.map(|token| PaginatedListOptions {
                    page_token: Some(token),
                    max_keys,
                    ..Default::default()
                });
                return Ok((page.result.objects, next));
            }
            Err(error) => error,
        };
        let object_store::Error::InvalidPath {
            source: PathError::EmptySegment { path } | PathError::BadSegment { path, .. },
        } = &error
        else {
            return Err(error.into());
        };
        let next = if key_count > 1 {
            PaginatedListOptions { max_keys: Some(key_count / 2), ..options }
        } else if options.offset.as_ref() != Some(path) {
            PaginatedListOptions { offset: Some(path.clone()), page_token: None, ..options }
        } else {
            return Err(error.into());
        };
        Ok((Vec::new(), Some(next)))
    }

    fn read_credentials(&self) -> Result<Credentials> {
        let path = &self.settings.credentials_file;
        let text = fs::read_to_string(path).map_err(HistoryError::for_file("read", path))?;
        let is_printable =
            |text: &String| !text.is_empty() && text.chars().all(|it| it.is_ascii_graphic());
        let is_valid = |it: &Credentials| {
            let values = [&it.access_key_id, &it.secret_access_key].into_iter();
            values.chain(&it.session_token).all(is_printable)
        };
        // The parser's message would quote the secret.
        (toml::from_str(&text).ok().filter(is_valid))
            .ok_or_else(|| HistoryError::InvalidCredentials { path: path.clone() })
    }

    fn create_client(&self, credentials: Credentials) -> Result<AmazonS3> {
        let S3Settings { endpoint, region, bucket, .. } = &self.settings;
        // It fails only if the process already has a provider.
        #[allow(deprecated, reason = "the ring provider has no post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let is_plaintext = reqwest::Url::parse(endpoint).is_ok_and(|url| url.scheme() == "http");
        let options = ClientOptions::new()
            .with_timeout(REQUEST_TIMEOUT)
            .with_allow_http(true)
            .with_no_system_certificates(is_plaintext);
        let mut builder = AmazonS3Builder::new()
            .with_client_options(options)
            .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() })
            // A bucket with an Object Lock retention refuses an upload without a checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_endpoint(endpoint)
            .with_region(region)
            .with_bucket_name(bucket)
            .with_access_key_id(credentials.access_key_id)
            .with_secret_access_key(credentials.secret_access_key);
        if let Some(token) = credentials.session_token {
            builder = builder.with_token(token);
        }
        Ok(builder.build()?)
    }
}
