//! Parses prices and quantities exactly. A value off its step fails Binance's filter.

use bexley_api::UnitSize;
use bexley_oms::catalog::{Listing, format_atoms};

use crate::{
    error::{ApiError, ApiResult},
    parameters::describe_malformed,
};

pub fn parse_price(listing: &Listing, text: &str) -> ApiResult<u64> {
    let max_ticks = listing.market.max_price_ticks;
    parse_count(&listing.unit_sizes.0, "price", text, max_ticks)?.ok_or_else(|| {
        let [step, max] = [1, max_ticks].map(|ticks| listing.format_price(ticks));
        let detail = format!("price {text} is not a multiple of {step} from {step} to {max}");
        ApiError::for_filter("PRICE_FILTER", detail)
    })
}

pub fn parse_quantity(listing: &Listing, text: &str) -> ApiResult<u64> {
    let max_lots = listing.market.max_quantity_lots;
    parse_count(&listing.unit_sizes.1, "quantity", text, max_lots)?.ok_or_else(|| {
        let [step, max] = [1, max_lots].map(|lots| listing.format_quantity(lots));
        let detail = format!("quantity {text} is not a multiple of {step} from {step} to {max}");
        ApiError::for_filter("LOT_SIZE", detail)
    })
}

/// Returns the whole `price_ticks * quantity_lots` that the `quoteOrderQty` in `text` pays for.
pub fn parse_quote_quantity(listing: &Listing, text: &str) -> ApiResult<u128> {
    let size = UnitSize::for_atoms(listing.quote.decimals);
    let digits = truncate_to_atoms(text, listing.quote.decimals, listing.get_quote_precision());
    let atoms = parse_count(&size, "quoteOrderQty", digits, u64::MAX)?.ok_or_else(|| {
        let step = format_atoms(1, &listing.quote);
        ApiError::for_filter(
            "NOTIONAL",
            format!("quoteOrderQty {text} is not a positive multiple of {step}"),
        )
    })?;
    Ok((atoms / listing.market.quote_atoms_per_tick_lot).into())
}

/// Returns `None` for a decimal that is not a multiple of `size` from 1 to `max_count`.
fn parse_count(size: &UnitSize, name: &str, text: &str, max_count: u64) -> ApiResult<Option<u64>> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if !is_number(whole) || !is_number(fraction) {
        return Err(describe_malformed(name));
    }
    Ok(size.parse_count(name, text).ok().filter(|count| (1..=max_count).contains(count)))
}

/// Drops the fractional digits beyond `atom_digit_count`, if there are at most `max_digit_count`.
fn truncate_to_atoms(text: &str, atom_digit_count: u8, max_digit_count: usize) -> &str {
    let Some((whole, fraction)) = text.split_once('.') else { return text };
    let atom_digit_count = usize::from(atom_digit_count);
    match (atom_digit_count..=max_digit_count).contains(&fraction.len())
        && fraction.bytes().all(|byte| byte.is_ascii_digit())
    {
        true if fraction.is_empty() => text,
        true => text[..=whole.len() + atom_digit_count].trim_end_matches('.'),
        false => text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_digits_within_the_precision_are_truncated() {
        for (text, atom_digit_count, expected) in [
            ("1.2349", 2, "1.23"),
            ("1.2349", 0, "1"),
            ("1.2", 2, "1.2"),
            ("1.23499", 2, "1.23499"),
            ("1.23x", 2, "1.23x"),
            ("1.", 0, "1."),
        ] {
            assert_eq!(truncate_to_atoms(text, atom_digit_count, 4), expected);
        }
    }
}
