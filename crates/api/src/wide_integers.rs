//! Protects the integers of a proof from JSON tools that round numbers to doubles, such as jq 1.6
//! and JavaScript. Any account can put such an integer in a block.

use serde_json::{Value, json};

const MAX_EXACT_INTEGER: u64 = (1 << 53) - 1;
/// No protocol structure has a field of this name.
const WRAPPER_FIELD: &str = "uint64";

/// Replaces each integer above 2^53 - 1 by `{"uint64": "DIGITS"}`.
pub fn wrap_wide_integers(value: &mut Value) {
    replace_values(value, &|value| {
        let integer = value.as_u64().filter(|integer| *integer > MAX_EXACT_INTEGER)?;
        Some(json!({ WRAPPER_FIELD: integer.to_string() }))
    });
}

/// Reverses `wrap_wide_integers`.
pub fn unwrap_wide_integers(value: &mut Value) {
    replace_values(value, &|value| {
        let fields = value.as_object().filter(|fields| fields.len() == 1)?;
        fields.get(WRAPPER_FIELD)?.as_str()?.parse::<u64>().ok().map(Value::from)
    });
}

fn replace_values(value: &mut Value, find_replacement: &impl Fn(&Value) -> Option<Value>) {
    match (find_replacement(value), value) {
        (Some(replacement), value) => *value = replacement,
        (None, Value::Array(items)) => {
            items.iter_mut().for_each(|item| replace_values(item, find_replacement));
        }
        (None, Value::Object(fields)) => {
            fields.values_mut().for_each(|field| replace_values(field, find_replacement));
        }
        (None, _) => {}
    }
}
