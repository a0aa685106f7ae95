//! A call's parameters. A handler takes those that it knows, and `finish` refuses the others, so
//! that an unsupported parameter such as `icebergQty` is never ignored.

use std::{collections::BTreeMap, str::FromStr};

use bexley_oms::history::TradeQuery;
use serde::de::{DeserializeOwned, IntoDeserializer, value};

use crate::{
    error::{ApiError, ApiResult, Code},
    time::{TimeUnit, get_first_us, get_last_us},
};

const DEFAULT_LIMIT: usize = 500;
pub const MAX_LIMIT: usize = 1000;

pub struct Parameters(pub BTreeMap<String, String>);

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

    pub fn take_trade_query(&mut self) -> ApiResult<TradeQuery> {
        let (start_time_us, end_time_us) = self.take_times()?;
        let (first_trade_id, limit) = (self.take("fromId")?, self.take_limit()?);
        Ok(TradeQuery {
            first_trade_id,
            start_time_us,
            end_time_us,
            limit,
            ..TradeQuery::default()
        })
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
