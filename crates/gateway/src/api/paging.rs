//! The parameters that every list shares.

use bexley_api::{ApiError, ApiResult};

use crate::index::PageRange;

const DEFAULT_LIMIT: u32 = 100;
const MAX_LIMIT: u32 = 1_000;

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
