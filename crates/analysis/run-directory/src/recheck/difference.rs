//! Names the first difference between two JSON documents.

use serde_json::Value;

/// Returns a text such as `time_to_save_ms.p99 is 100, not 231.5`. `path` names the two values; `1` equals `1.0`.
pub fn find_difference(path: &str, found: &Value, expected: &Value) -> Option<String> {
    let get_path =
        |key: &dyn std::fmt::Display| if path.is_empty() { key.to_string() } else { format!("{path}.{key}") };
    match (found, expected) {
        (Value::Object(found_fields), Value::Object(expected_fields)) => {
            (expected_fields.keys().chain(found_fields.keys()))
                .find_map(|key| find_difference(&get_path(key), &found[key], &expected[key]))
        }
        (Value::Array(found_items), Value::Array(expected_items)) => (0..found_items.len().max(expected_items.len()))
            .find_map(|index| find_difference(&get_path(&index), &found[index], &expected[index])),
        (Value::Number(left), Value::Number(right))
            if left.is_f64() != right.is_f64() && left.as_f64() == right.as_f64() =>
        {
            None
        }
        _ => (found != expected)
            .then(|| format!("{path} is {}, not {}", describe_value(found), describe_value(expected))),
    }
}

fn describe_value(value: &Value) -> String {
    match value {
        Value::Null => "absent".into(),
        Value::Object(_) => "a table".into(),
        Value::Array(items) => format!("a list of {}", items.len()),
        _ => value.to_string(),
    }
}

/// Removes from `expected` the fields that were added to a format after `written` was written. They are those that
/// `parsed`, which is `written` with today's defaults, has in addition.
pub fn remove_later_fields(expected: &mut Value, written: &Value, parsed: &Value) {
    match expected {
        Value::Object(fields) => fields.retain(|key, field| {
            remove_later_fields(field, &written[key], &parsed[key]);
            written.get(key).is_some() || parsed.get(key).is_none()
        }),
        Value::Array(items) => items
            .iter_mut()
            .enumerate()
            .for_each(|(index, item)| remove_later_fields(item, &written[index], &parsed[index])),
        _ => {}
    }
}
