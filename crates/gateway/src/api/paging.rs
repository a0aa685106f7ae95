//! The parameters that every list shares.

use std::ops::Range;

use bexley_api::{ApiError, ApiResult, Uint64};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::index::PageRange;

const DEFAULT_LIMIT: u32 = 100;
const MAX_LIMIT: u32 = 1_000;
/// A recent Unix time in seconds or in milliseconds, which would select nothing.
const SECOND_OR_MILLISECOND_TIMES: Range<u64> = 10u64.pow(9)..10u64.pow(15);

pub fn check_time_units(times_us: [Option<Uint64>; 2]) -> ApiResult<()> {
    match times_us.iter().flatten().find(|time| SECOND_OR_MILLISECOND_TIMES.contains(&time.0)) {
        Some(Uint64(time)) => Err(ApiError::for_argument(format!(
            "time {time} is before 2001; state it in Unix microseconds"
        ))),
        None => Ok(()),
    }
}

pub fn check_limit(limit: Option<u32>) -> ApiResult<usize> {
    check_count("limit", limit.unwrap_or(DEFAULT_LIMIT), MAX_LIMIT).map(|limit| limit as usize)
}

pub fn check_count(parameter_name: &str, count: u32, max_count: u32) -> ApiResult<u32> {
    if (1..=max_count).contains(&count) {
        return Ok(count);
    }
    Err(ApiError::for_argument(format!("{parameter_name} {count} is not from 1 to {max_count}")))
}

pub fn select_range<C>(after: Option<C>, before: Option<C>) -> ApiResult<PageRange<C>> {
    match (after, before) {
        (Some(_), Some(_)) => Err(ApiError::for_argument("after and before exclude each other")),
        (None, before) => Ok(PageRange::Before(before)),
        (after, None) => Ok(PageRange::After(after)),
    }
}

/// Pages a list whose items are numbered from 0.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListParameters {
    /// Returns the items after this index, which is the number of an asset or a market.
    after: Option<u32>,
    /// 1 to 1000; the default is every item. A shorter page is the last.
    limit: Option<u32>,
}

impl ListParameters {
    pub fn select_page<T>(
        &self,
        items: impl IntoIterator<Item = T>,
    ) -> ApiResult<impl Iterator<Item = T>> {
        let first_index = self.after.map_or(0, |index| index as usize + 1);
        Ok(items.into_iter().skip(first_index).take(check_optional_limit(self.limit)?))
    }
}

/// For a list that is whole without a `limit`.
pub fn check_optional_limit(limit: Option<u32>) -> ApiResult<usize> {
    limit.map_or(Ok(usize::MAX), |limit| check_limit(Some(limit)))
}
