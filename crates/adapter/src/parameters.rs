//! A call's parameters. A handler takes those that it knows, and `finish` refuses the others, so
//! that an unsupported parameter such as `stopPrice` is never ignored.

use std::{collections::BTreeMap, str::FromStr};

use axum::{
    body::to_bytes,
    extract::{FromRequest, FromRequestParts, Request},
    http::request::Parts,
};
use serde::de::{DeserializeOwned, IntoDeserializer, value};

use crate::{
    error::{ApiError, ApiResult, Code},
    state::SharedState,
    time::{TimeUnit, get_first_us, get_last_us, get_time_us},
};

const MAX_BODY_BYTES: usize = 16 << 10;
const DEFAULT_LIMIT: usize = 500;
pub const MAX_LIMIT: usize = 1000;

pub struct Parameters(pub BTreeMap<String, String>);

/// The parameters of a call whose API key is valid.
pub struct Keyed(pub Parameters);

/// The parameters of a call whose API key, signature and timestamp are valid.
pub struct Signed {
    pub parameters: Parameters,
    /// The end of `recvWindow`, after which the call must not execute.
    pub deadline_us: u64,
}

impl Parameters {
    pub fn parse(form: &[u8]) -> ApiResult<Self> {
        let mut values = BTreeMap::new();
        for (name, value) in form_urlencoded::parse(form) {
            if values.insert(name.to_string(), value.into_owned()).is_some() {
                let message = format!("Duplicate values for parameter '{name}'.");
                return Err(ApiError::new(Code::TooManyParameters, message));
            }
        }
        Ok(Self(values))
    }

    pub fn take<T: FromStr>(&mut self, name: &str) -> ApiResult<Option<T>> {
        let parse_value = |text: String| text.parse().map_err(|_| describe_malformed(name));
        self.0.remove(name).map(parse_value).transpose()
    }

    pub fn require<T: FromStr>(&mut self, name: &str) -> ApiResult<T> {
        self.take(name)?.ok_or_else(|| describe_malformed(name))
    }

    /// Fails with `code` if the value is not a variant's Serde name.
    pub fn take_enum<T: DeserializeOwned>(
        &mut self,
        name: &str,
        code: Code,
    ) -> ApiResult<Option<T>> {
        let value = self.0.remove(name).map(|text| T::deserialize(text.into_deserializer()));
        let convert =
            |error: value::Error| ApiError::new(code, format!("Invalid {name}: {error}."));
        value.transpose().map_err(convert)
    }

    pub fn require_enum<T: DeserializeOwned>(&mut self, name: &str, code: Code) -> ApiResult<T> {
        self.take_enum(name, code)?.ok_or_else(|| describe_malformed(name))
    }

    pub fn take_limit(&mut self) -> ApiResult<usize> {
        Ok(self.take("limit")?.unwrap_or(DEFAULT_LIMIT).clamp(1, MAX_LIMIT))
    }

    /// Returns `startTime` and `endTime`, as inclusive microseconds.
    pub fn take_times(&mut self) -> ApiResult<(Option<u64>, Option<u64>)> {
        Ok((self.take("startTime")?.map(get_first_us), self.take("endTime")?.map(get_last_us)))
    }

    /// Takes a WebSocket URL's `timeUnit`.
    pub fn take_time_unit(&mut self) -> ApiResult<TimeUnit> {
        TimeUnit::parse(self.0.remove("timeUnit").as_ref().map(String::as_bytes))
    }

    pub fn finish(self) -> ApiResult<()> {
        self.0.keys().next().map_or(Ok(()), |name| {
            let message = format!("Parameter '{name}' is not supported in this call.");
            Err(ApiError::new(Code::UnknownParameter, message))
        })
    }
}

pub fn describe_malformed(name: &str) -> ApiError {
    let message =
        format!("Mandatory parameter '{name}' was not sent, was empty/null, or malformed.");
    ApiError::new(Code::MalformedParameter, message)
}

impl FromRequestParts<SharedState> for TimeUnit {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, _: &SharedState) -> ApiResult<Self> {
        Self::parse(head.headers.get("x-mbx-time-unit").map(|value| value.as_bytes()))
    }
}

impl FromRequest<SharedState> for Parameters {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &SharedState) -> ApiResult<Self> {
        Self::parse(request.uri().query().unwrap_or_default().as_bytes())
    }
}

/// Returns the head, the parameters of the query and the body, and the bytes that a signature covers.
async fn read_call(request: Request) -> ApiResult<(Parts, Parameters, Vec<u8>)> {
    let (head, body) = request.into_parts();
    let body = to_bytes(body, MAX_BODY_BYTES).await.map_err(|error| {
        let message = format!("Cannot read a body of at most {MAX_BODY_BYTES} bytes: {error}.");
        ApiError::new(Code::TooManyParameters, message)
    })?;
    let forms = [head.uri.query().unwrap_or_default().as_bytes(), &body];
    // The query's value replaces the body's.
    let mut parameters = Parameters::parse(forms[1])?;
    parameters.0.extend(Parameters::parse(forms[0])?.0);
    // The signed payload is the query and then the body, with no separator.
    let payload = forms.map(remove_signature).concat();
    Ok((head, parameters, payload))
}

fn find_api_key(head: &Parts) -> Option<&str> {
    head.headers.get("x-mbx-apikey")?.to_str().ok()
}

impl FromRequest<SharedState> for Keyed {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &SharedState) -> ApiResult<Self> {
        let (head, parameters, _) = read_call(request).await?;
        state.credentials.check_api_key(find_api_key(&head)).map(|()| Self(parameters))
    }
}

impl FromRequest<SharedState> for Signed {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &SharedState) -> ApiResult<Self> {
        let (head, mut parameters, payload) = read_call(request).await?;
        let deadline_us = state.credentials.verify_call(
            find_api_key(&head),
            &payload,
            &mut parameters,
            get_time_us(),
        )?;
        Ok(Self { parameters, deadline_us })
    }
}

fn remove_signature(form: &[u8]) -> Vec<u8> {
    let pairs = form.split(|byte| *byte == b'&').filter(|pair| !pair.starts_with(b"signature="));
    pairs.collect::<Vec<_>>().join(&b'&')
}
