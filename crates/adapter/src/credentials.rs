//! The local API key and its HMAC secret. No error or log contains the secret.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::Path,
};

use bexley_types::{SECOND_US, strip_byte_order_mark};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tempfile::NamedTempFile;

use crate::{
    error::{ApiError, ApiResult, Code},
    parameters::{Parameters, describe_malformed},
    time::{get_first_us, get_last_us},
};

const MAX_FILE_BYTES: u64 = 4096;
const MIN_SECRET_BYTES: usize = 32;
const DEFAULT_RECEIVE_WINDOW_US: u64 = 5 * SECOND_US;
const MAX_RECEIVE_WINDOW_US: u64 = 60 * SECOND_US;
const MAX_CLOCK_LEAD_US: u64 = SECOND_US;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    #[serde(rename = "apiKey")]
    api_key: String,
    secret: String,
}

impl Credentials {
    /// Creates `path` with random values and mode 0600 if it does not exist.
    pub fn load_or_create(path: &Path) -> io::Result<Self> {
        if !path.try_exists()? {
            let [api_key, secret] = rand::random::<[[u8; 32]; 2]>().map(hex::encode);
            let file = NamedTempFile::new_in(path.with_file_name("."))?;
            serde_json::to_writer_pretty(&file, &Self { api_key, secret })?;
            file.as_file().sync_all()?;
            file.persist_noclobber(path)?;
        }
        let file = File::open(path)?;
        let mode = file.metadata()?.mode() & 0o777;
        if mode & 0o077 != 0 {
            return Err(io::Error::other(format!("its mode is {mode:04o}; expected 0600")));
        }
        let mut bytes = Vec::new();
        file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
        let location = match serde_json::from_slice::<Self>(strip_byte_order_mark(&bytes)) {
            Ok(credentials) if credentials.secret.len() >= MIN_SECRET_BYTES => {
                return Ok(credentials);
            }
            Ok(_) => String::new(),
            // The parser's message could quote the secret.
            Err(error) => format!("line {} column {}: ", error.line(), error.column()),
        };
        Err(io::Error::other(format!(
            "{location}expected a JSON object with apiKey, and a secret of at least {MIN_SECRET_BYTES} bytes"
        )))
    }

    pub fn check_api_key(&self, api_key: Option<&str>) -> ApiResult<()> {
        let api_key = api_key
            .ok_or_else(|| ApiError::new(Code::BadApiKeyFormat, "API-key format invalid."))?;
        if api_key != self.api_key {
            let message = "Invalid API-key, IP, or permissions for action.";
            return Err(ApiError::new(Code::RejectedApiKey, message));
        }
        Ok(())
    }

    /// Checks that `signature` is the HMAC of `payload`, and that `timestamp` is within
    /// `recvWindow`. It removes those three parameters, and returns the end of the window.
    pub fn verify_call(
        &self,
        api_key: Option<&str>,
        payload: &[u8],
        parameters: &mut Parameters,
        now_us: u64,
    ) -> ApiResult<u64> {
        self.check_api_key(api_key)?;
        let signature = hex::decode(parameters.require::<String>("signature")?).unwrap_or_default();
        let mac = Hmac::<Sha256>::new_from_slice(self.secret.as_bytes());
        mac.expect("HMAC takes any key").chain_update(payload).verify_slice(&signature).map_err(
            |_| ApiError::new(Code::InvalidSignature, "Signature for this request is not valid."),
        )?;
        check_timestamp(parameters, now_us)
    }
}

fn check_timestamp(parameters: &mut Parameters, now_us: u64) -> ApiResult<u64> {
    let timestamp: u64 = parameters.require("timestamp")?;
    let window_us = (parameters.take::<String>("recvWindow")?)
        .map_or(Ok(DEFAULT_RECEIVE_WINDOW_US), |text| parse_window_us(&text))?;
    if get_first_us(timestamp) >= now_us + MAX_CLOCK_LEAD_US {
        let message = "Timestamp for this request was 1000ms ahead of the server's time.";
        return Err(ApiError::new(Code::InvalidTimestamp, message));
    }
    let deadline_us = get_last_us(timestamp) + window_us;
    (now_us <= deadline_us).then_some(deadline_us).ok_or_else(ApiError::for_receive_window)
}

/// `text` is milliseconds with up to three decimal places.
fn parse_window_us(text: &str) -> ApiResult<u64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = format!("{whole}{fraction:0<3}");
    if whole.is_empty() || fraction.len() > 3 || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(describe_malformed("recvWindow"));
    }
    digits.parse().ok().filter(|window_us| *window_us <= MAX_RECEIVE_WINDOW_US).ok_or_else(|| {
        let message = "'recvWindow' contains unexpected value. Cannot be greater than 60000.";
        ApiError::new(Code::MalformedParameter, message)
    })
}

#[cfg(test)]
mod tests;
