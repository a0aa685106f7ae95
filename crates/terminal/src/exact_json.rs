//! JSON whose integers no parser rounds.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;
use serde_json::{Serializer, ser::Formatter};

/// jq and JavaScript read a number as a double, which may round a larger integer.
const MAX_EXACT_INTEGER: u64 = (1 << 53) - 1;

/// Returns `value` as one line, with each integer above 2^53 - 1 as a decimal string.
pub fn format_exact_json(value: &impl Serialize) -> Result<String> {
    let mut serializer = Serializer::with_formatter(Vec::new(), ExactFormatter::default());
    value.serialize(&mut serializer)?;
    Ok(String::from_utf8(serializer.into_inner())?)
}

#[derive(Default)]
struct ExactFormatter {
    /// The serializer itself quotes an integer that is an object's key.
    is_in_string: bool,
}

impl Formatter for ExactFormatter {
    fn write_u64<W: ?Sized + Write>(&mut self, writer: &mut W, value: u64) -> io::Result<()> {
        self.write_u128(writer, value.into())
    }

    fn write_u128<W: ?Sized + Write>(&mut self, writer: &mut W, value: u128) -> io::Result<()> {
        match self.is_in_string || value <= MAX_EXACT_INTEGER.into() {
            true => write!(writer, "{value}"),
            false => write!(writer, "\"{value}\""),
        }
    }

    fn begin_string<W: ?Sized + Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.is_in_string = true;
        writer.write_all(b"\"")
    }

    fn end_string<W: ?Sized + Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.is_in_string = false;
        writer.write_all(b"\"")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn quotes_only_integers_that_a_double_may_round() {
        let keyed = BTreeMap::from([(u64::MAX, u64::MAX)]);
        let value = (MAX_EXACT_INTEGER, MAX_EXACT_INTEGER + 1, keyed, "18446744073709551615");
        assert_eq!(
            format_exact_json(&value).unwrap(),
            r#"[9007199254740991,"9007199254740992",{"18446744073709551615":"18446744073709551615"},"18446744073709551615"]"#
        );
    }
}
