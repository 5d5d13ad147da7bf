//! The syntax of one `--vary` option.

use anyhow::{Context, Result, bail, ensure};
use slotsim_scenario::{Overlap, compute_overlap};
use std::{collections::BTreeSet, str::FromStr};

/// A varied key with its values, parsed from `KEY=A,B,C`.
///
/// A value is whatever `--set` accepts, or a variant `NAME(KEY=VALUE,...)`, which sets those keys instead of `KEY`.
#[derive(Clone, Debug, PartialEq)]
pub struct Dimension {
    pub key: String,
    pub values: Vec<Value>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Value {
    /// The text that tables and plots show.
    pub label: String,
    /// In the form of `--set`.
    pub assignments: Vec<String>,
}

impl Dimension {
    /// Returns the scenario keys that any of the values sets.
    pub fn list_assigned_keys(&self) -> BTreeSet<&str> {
        self.values.iter().flat_map(|value| &value.assignments).map(|assignment| parse_key(assignment)).collect()
    }

    /// Returns a key of `later` that would make a label of this dimension untrue. The name of a variant stays true
    /// while each of its assignments has an effect.
    pub fn find_overriding_key<'a>(&self, later: &'a Dimension) -> Option<&'a str> {
        later.list_assigned_keys().into_iter().find(|key| {
            self.values.iter().any(|value| {
                let is_literal = value.assignments == [format!("{}={}", self.key, value.label)];
                let min_overlap = if is_literal { Overlap::Partial } else { Overlap::Full };
                value.assignments.iter().any(|assignment| compute_overlap(assignment, key) >= min_overlap)
            })
        })
    }
}

/// Returns those of the `--set` options in `assignments` that are in effect at some point of the grid of `dimensions`.
pub fn list_fixed_assignments(assignments: &[String], dimensions: &[Dimension]) -> Vec<String> {
    let is_fixed = |assignment: &&String| {
        let keeps_assignment = |value: &Value| {
            value.assignments.iter().all(|later| compute_overlap(assignment, parse_key(later)) != Overlap::Full)
        };
        dimensions.iter().all(|dimension| dimension.values.iter().any(keeps_assignment))
    };
    assignments.iter().filter(is_fixed).cloned().collect()
}

pub(crate) fn parse_key(assignment: &str) -> &str {
    assignment.split('=').next().unwrap_or_default().trim()
}

impl FromStr for Dimension {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Dimension> {
        let (key, list) = text.split_once('=').context("expected KEY=A,B,...")?;
        let key = key.trim();
        ensure!(!key.is_empty(), "the key before `=` is empty");
        let values: Vec<Value> =
            split_list(list)?.into_iter().map(|item| parse_value(key, item)).collect::<Result<_>>()?;
        let mut labels = BTreeSet::new();
        if let Some(value) = values.iter().find(|value| !labels.insert(&value.label)) {
            bail!("the value `{}` is listed twice", value.label);
        }
        Ok(Dimension { key: key.into(), values })
    }
}

fn parse_value(key: &str, item: &str) -> Result<Value> {
    let is_toml_literal = item.starts_with(['"', '\'', '{', '[']);
    let variant = item.strip_suffix(')').and_then(|item| item.split_once('(')).filter(|_| !is_toml_literal);
    let (label, assignments) = match variant {
        Some((name, list)) if list.trim().is_empty() => (name.trim(), Vec::new()),
        Some((name, list)) => (name.trim(), split_list(list)?.into_iter().map(String::from).collect()),
        None => {
            let unquoted = ['"', '\''].iter().find_map(|&quote| item.strip_prefix(quote)?.strip_suffix(quote));
            (unquoted.unwrap_or(item), vec![format!("{key}={item}")])
        }
    };
    ensure!(!label.is_empty(), "the list has an empty value or a variant without a name");
    Ok(Value { label: label.into(), assignments })
}

/// Splits `list` at the commas that are outside brackets and TOML strings.
fn split_list(list: &str) -> Result<Vec<&str>> {
    let (mut items, mut start) = (Vec::new(), 0);
    let mut expected_closers = Vec::new();
    let mut characters = list.char_indices();
    while let Some((offset, character)) = characters.next() {
        match (expected_closers.last().copied(), character) {
            (Some('"'), '\\') => drop(characters.next()),
            (Some(closer), _) if closer == character => drop(expected_closers.pop()),
            (Some('"' | '\''), _) => {}
            (_, '"' | '\'') => expected_closers.push(character),
            (_, '(') => expected_closers.push(')'),
            (_, '[') => expected_closers.push(']'),
            (_, '{') => expected_closers.push('}'),
            (_, ')' | ']' | '}') => bail!("unexpected `{character}` after `{}`", &list[..offset]),
            (None, ',') => {
                items.push(list[start..offset].trim());
                start = offset + 1;
            }
            _ => {}
        }
    }
    if let Some(closer) = expected_closers.last() {
        bail!("`{}` lacks a closing `{closer}`", &list[start..]);
    }
    items.push(list[start..].trim());
    Ok(items)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_values(text: &str) -> Vec<String> {
        let values = text.parse::<Dimension>().unwrap().values;
        values.iter().map(|value| format!("{} -> {}", value.label, value.assignments.join(" & "))).collect()
    }

    #[test]
    fn keeps_commas_inside_tables_arrays_and_strings() {
        assert_eq!(
            list_values(r#"k=1, {a=["x,]","y\","]},[0.5,0.5],"7,9",random:3"#),
            [
                "1 -> k=1",
                r#"{a=["x,]","y\","]} -> k={a=["x,]","y\","]}"#,
                "[0.5,0.5] -> k=[0.5,0.5]",
                r#"7,9 -> k="7,9""#,
                "random:3 -> k=random:3"
            ]
        );
    }

    #[test]
    fn variant_sets_its_own_keys() {
        assert_eq!(list_values("mode=default(),two keys(a=1, b=[2,3])"), ["default -> ", "two keys -> a=1 & b=[2,3]"]);
    }

    #[test]
    fn rejects_malformed_lists() {
        for (text, expected) in [
            ("k", "expected KEY=A,B"),
            ("=1", "key before"),
            ("k=", "empty value"),
            ("k=1,,2", "empty value"),
            ("k=(a=1)", "without a name"),
            ("k=1,\"1\"", "`1` is listed twice"),
            ("k=[1,2", "lacks a closing `]`"),
            ("k={a=1]", "unexpected `]`"),
        ] {
            let message = text.parse::<Dimension>().unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }

    #[test]
    fn assignment_is_fixed_unless_every_value_of_a_dimension_replaces_it() {
        for (text, expected_count) in
            [("arm=base(),other(prover.cost=2s)", 1), ("arm=a(prover={}),b(prover.cost=2s)", 0)]
        {
            let dimensions = [text, "slots=1,2"].map(|text| text.parse().unwrap());
            assert_eq!(list_fixed_assignments(&["prover.cost=1s".into()], &dimensions).len(), expected_count, "{text}");
        }
    }
}
