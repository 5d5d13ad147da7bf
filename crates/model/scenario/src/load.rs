//! Reads scenario text, applies command-line overrides, and traces each error to its line or option.

use crate::data_files::embed_data_files;
use crate::protocol::check_removed_settings;
use crate::settings::{EarlierSettings, ValidatorSettings};
use crate::{BUILTIN_SCENARIOS, FileCache, Scenario, ScenarioError, Settings, find_builtin_scenario};
use slotsim_values::error::{SettingError, describe_unknown_name};
use slotsim_values::selection::IndexRanges;
use slotsim_values::tree::{apply_assignment, deserialize_value};
use std::{io, path::Path};
use toml::de::{DeTable, DeValue};
use toml::{Table, Value};

/// Follows a syntax error, of which a quantity without quotes is the most common cause.
const QUOTING_HINT: &str = r#"names and values with units need straight quotes, as in size = "2 MB""#;

/// The keys of `validators` that `stake_file` sets.
const STAKE_FILE_KEYS: [&str; 2] = ["count", "stakes"];

/// Command-line options that take precedence over a scenario file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Overrides {
    /// `--set KEY=VALUE`, in order. KEY is dotted, as in `faults.0.probability`. VALUE is TOML, or else a string.
    pub assignments: Vec<String>,
    /// `--slots`. Faults, size and cost overrides and traces beyond it are dropped.
    pub slots: Option<u64>,
    /// `--seed`
    pub seed: Option<u64>,
}

/// What a scenario's text describes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    StoredRun,
    /// It keeps the genesis of a stored run, and gets the checks of a new one.
    Fork,
    NewRun,
}

/// Where the settings came from.
struct Sources<'a> {
    file_name: &'a str,
    text: &'a str,
    /// Each overridden key with the option that set it, in order.
    options: Vec<(String, String)>,
}

impl Scenario {
    /// Loads a built-in scenario by name, or else a TOML file. `voting_rules` lists the valid values of
    /// `protocol.voting_rule`.
    pub fn load(
        name_or_path: impl AsRef<Path>,
        overrides: &Overrides,
        voting_rules: &[&str],
    ) -> Result<Scenario, ScenarioError> {
        Scenario::load_with_cache(name_or_path, overrides, voting_rules, &FileCache::default())
    }

    /// Like [`Scenario::load`], but reads the scenario file and its data files through `files`.
    pub fn load_with_cache(
        name_or_path: impl AsRef<Path>,
        overrides: &Overrides,
        voting_rules: &[&str],
        files: &FileCache,
    ) -> Result<Scenario, ScenarioError> {
        let path = name_or_path.as_ref();
        let name = path.to_string_lossy();
        // `parse` also reads the scenarios of existing runs, so only this function refuses a removed setting.
        let parse_text = |name: &str, text: &str| {
            let scenario = Scenario::parse_with_cache(name, text, overrides, voting_rules, files, Origin::NewRun)?;
            check_removed_settings(scenario.get_settings()).map_err(|error| error.locate_at(name, None))?;
            Ok(scenario)
        };
        if let Ok(builtin) = find_builtin_scenario(&name) {
            return parse_text(builtin.name, builtin.text);
        }
        match files.read_file(path, u64::MAX) {
            Ok(bytes) => {
                let text = encoding_rs::UTF_8.decode(&bytes).0;
                // Such a file is more often a failed script's output than a request for 50,000 slots.
                if toml::from_str::<Table>(&text).is_ok_and(|table| table.iter().all(is_empty_table)) {
                    return Err(ScenarioError::Empty(path.into()));
                }
                parse_text(&name, &text)
            }
            Err(cause) if cause.kind() == io::ErrorKind::NotFound && path.extension().is_none() => {
                let names = BUILTIN_SCENARIOS.map(|builtin| builtin.name);
                Err(ScenarioError::UnknownScenario(describe_unknown_name("file or built-in scenario", &name, &names)))
            }
            Err(cause) => Err(ScenarioError::Unreadable { path: path.into(), cause }),
        }
    }

    /// Parses the TOML in `text`. Errors cite it as `file_name`, to whose directory its data files are relative.
    pub fn parse(
        file_name: &str,
        text: &str,
        overrides: &Overrides,
        voting_rules: &[&str],
    ) -> Result<Scenario, ScenarioError> {
        Scenario::parse_with_cache(file_name, text, overrides, voting_rules, &FileCache::default(), Origin::StoredRun)
    }

    pub(crate) fn parse_with_cache(
        file_name: &str,
        text: &str,
        overrides: &Overrides,
        voting_rules: &[&str],
        files: &FileCache,
        origin: Origin,
    ) -> Result<Scenario, ScenarioError> {
        let is_new_run = origin != Origin::StoredRun;
        let mut sources = Sources { file_name, text, options: Vec::new() };
        let table = text.parse::<Table>().map_err(|error| {
            let offset = error.span().map(|span| span.start);
            let message = format!("invalid TOML: {} ({})", error.message(), get_syntax_hint(text, offset.unwrap_or(0)));
            sources.locate_offset(SettingError::new("", message), offset)
        })?;
        // The keys that `validators.stake_file` replaces. Those of a scenario file yield to an option that names the file.
        let file_validators = table.get("validators").filter(|validators| validators.get("stake_file").is_some());
        let mut stake_keys = Vec::from_iter(
            STAKE_FILE_KEYS.into_iter().filter(|key| file_validators.is_some_and(|it| it.get(key).is_some())),
        );
        let mut settings: Settings = deserialize_settings(table.into()).map_err(|error| sources.locate_error(error))?;
        let file_slot_count = settings.slots;
        // The first option that sets a key which the rows of a workload file replace.
        let mut replaced_option = None;

        let options =
            (overrides.assignments.iter().map(|assignment| (assignment.clone(), format!("--set {assignment}"))))
                .chain(overrides.slots.map(|slots| (format!("slots={slots}"), format!("--slots {slots}"))))
                .chain(overrides.seed.map(|seed| (format!("seed={seed}"), format!("--seed {seed}"))));
        // Every node process parses its scenario without options, and a long list of overrides makes this copy slow.
        if *overrides != Overrides::default() {
            let mut tree =
                Value::try_from(&settings).map_err(|error| sources.locate_error(SettingError::new("", error)))?;
            for (assignment, option) in options {
                let key = apply_assignment(&mut tree, &assignment).map_err(|error| error.locate_at(&option, None))?;
                let sets_key = |&(table, name): &(&str, &str)| {
                    key.starts_with(&format!("{table}.{name}")) || (key == table && tree[table].get(name).is_some())
                };
                if let Some((table, name)) = [("payload", "size"), ("prover", "cost")].into_iter().find(sets_key) {
                    replaced_option.get_or_insert((format!("{table}.{name}"), option.clone()));
                }
                stake_keys.extend(STAKE_FILE_KEYS.into_iter().filter(|name| sets_key(&("validators", name))));
                sources.options.push((key, option));
            }
            settings = deserialize_settings(tree).map_err(|error| sources.locate_error(error))?;
        }

        let directory = Path::new(file_name).parent().unwrap_or(Path::new(""));
        let given_validators = settings.validators.stake_file.is_some().then(|| settings.validators.clone());
        embed_data_files(&mut settings, directory, files).map_err(|error| sources.locate_error(error))?;
        if let Some(given) = given_validators {
            check_stake_keys(&given, settings.validators.count, &stake_keys)
                .map_err(|error| sources.locate_error(error))?;
        }
        let has_stakes = settings.validators.stake.is_some() || !settings.validators.stakes.is_empty();
        if origin == Origin::NewRun && has_stakes && !settings.has_exact_stakes() {
            settings.validators.has_exact_stakes = true;
        }
        if let Some(table) = &settings.workload.table
            && let Some((key, option)) = &replaced_option
        {
            let message = format!("it has no effect, because the rows of {} replace it", table.source);
            return Err(SettingError::new(key, message).locate_at(option, None));
        }

        // Validation precedes truncation, so that errors cite the indices that the entries have in the file.
        let slot_count = settings.slots;
        if (1..file_slot_count).contains(&slot_count) {
            let full_settings = Settings { slots: file_slot_count, ..settings.clone() };
            Scenario::resolve_settings(full_settings, voting_rules, is_new_run)
                .map_err(|error| sources.locate_error(error))?;
            drop_later_slots(&mut settings, file_slot_count);
        }
        Scenario::resolve_settings(settings, voting_rules, is_new_run).map_err(|error| sources.locate_error(error))
    }

    /// Returns this scenario with at most `slot_count` slots, and without whatever is scheduled beyond them.
    pub fn truncate_slots(self, slot_count: u64, voting_rules: &[&str]) -> Result<Scenario, ScenarioError> {
        if slot_count >= self.get_slot_count() {
            return Ok(self);
        }
        let mut settings = Settings { slots: slot_count, ..self.get_settings().clone() };
        drop_later_slots(&mut settings, self.get_slot_count());
        Scenario::from_settings(settings, voting_rules)
    }
}

/// Fails if the stake file, which leaves `validator_count` validators, has replaced one of the `keys` that the user has set.
fn check_stake_keys(given: &ValidatorSettings, validator_count: u32, keys: &[&str]) -> Result<(), SettingError> {
    if keys.contains(&"stakes") && !given.stakes.is_empty() {
        return Err(SettingError::new("validators.stakes", "set either `stake_file` or `stakes`, not both"));
    }
    if keys.contains(&"count") && given.count != validator_count {
        let message = format!(
            "{} differs from the {validator_count} rows of `stake_file`; omit it, or set `validators.stake` for further validators",
            given.count
        );
        return Err(SettingError::new("validators.count", message));
    }
    Ok(())
}

/// Returns the likely cause of a syntax error at byte `offset`.
fn get_syntax_hint(text: &str, offset: usize) -> String {
    let line = text.lines().nth(find_line_index(text, offset)).unwrap_or_default();
    let is_invisible = |character: &char| {
        !character.is_ascii()
            && (character.is_whitespace() || matches!(character, '\u{200b}'..='\u{200f}' | '\u{feff}'))
    };
    line.chars().find(is_invisible).map_or(QUOTING_HINT.into(), |character| {
        format!(
            "the line contains the invisible character U+{:04X}; replace it with a plain space",
            u32::from(character)
        )
    })
}

fn find_line_index(text: &str, offset: usize) -> usize {
    text.bytes().take(offset).filter(|byte| *byte == b'\n').count()
}

/// Returns whether an entry is a table that sets nothing. An empty `[trace]` turns tracing on.
fn is_empty_table((key, value): (&String, &Value)) -> bool {
    key != "trace" && value.as_table().is_some_and(|table| table.iter().all(is_empty_table))
}

/// Removes whatever is scheduled beyond `settings.slots`, and lists the faults and the forks among that.
fn drop_later_slots(settings: &mut Settings, original_slot_count: u64) {
    if let Some(earlier) = settings.before.last_mut() {
        earlier.slots.get_or_insert(original_slot_count);
    }
    let slot_count = settings.slots;
    let has_changes = |entry: &&EarlierSettings| {
        **entry != EarlierSettings { slot: entry.slot, slots: entry.slots, ..EarlierSettings::default() }
    };
    for entry in settings.before.iter().filter(has_changes) {
        if (slot_count + 1..=original_slot_count).contains(&entry.slot) {
            settings.dropped_faults.push(format!("the changed settings from slot {}", entry.slot));
        }
    }
    let truncate_slots =
        |slots: &mut IndexRanges| slots.truncate(slot_count).map(|truncated| *slots = truncated).is_some();
    settings.payload.overrides.retain_mut(|entry| truncate_slots(&mut entry.slots));
    settings.prover.overrides.retain_mut(|entry| truncate_slots(&mut entry.slots));
    settings.trace.take_if(|trace| !trace.slots.as_mut().is_none_or(truncate_slots));
    settings.faults.retain_mut(|fault| {
        let last_slot = fault.slots.as_ref().map(IndexRanges::get_last).max(fault.until);
        fault.until = fault.until.map(|until| until.min(slot_count));
        let is_kept = fault.slots.as_mut().is_none_or(truncate_slots);
        match &fault.slots {
            Some(slots) if !is_kept => settings.dropped_faults.push(format!("{} in slots {slots}", fault.kind)),
            _ if last_slot > Some(slot_count) => {
                settings.dropped_faults.push(format!("{} after slot {slot_count}", fault.kind))
            }
            _ => {}
        }
        is_kept
    });
}

impl Sources<'_> {
    /// Attributes `error` to the last option that set its key or a related one, and otherwise to a line of the file.
    fn locate_error(&self, error: SettingError) -> ScenarioError {
        let is_related = |key: &str| key.split('.').zip(error.key.split('.')).all(|(left, right)| left == right);
        if let Some((_, option)) = self.options.iter().rfind(|(key, _)| is_related(key)) {
            return error.locate_at(option, None);
        }
        let offset = self.find_key_offset(&error.key);
        self.locate_offset(error, offset)
    }

    /// Returns the byte offset of the value of `key`, or of its nearest ancestor that the file contains.
    fn find_key_offset(&self, key: &str) -> Option<usize> {
        let root = DeValue::Table(DeTable::parse(self.text).ok()?.into_inner());
        let (mut node, mut offset) = (&root, None);
        for segment in key.split('.') {
            let Some(child) = node.get(segment).or_else(|| node.get(segment.parse::<usize>().ok()?)) else { break };
            (node, offset) = (child.get_ref(), Some(child.span().start));
        }
        offset
    }

    fn locate_offset(&self, error: SettingError, offset: Option<usize>) -> ScenarioError {
        let Some(offset) = offset else { return error.locate_at(self.file_name, None) };
        let line_index = find_line_index(self.text, offset);
        let source_line = self.text.lines().nth(line_index).and_then(|line| line.trim().split('\r').next());
        error.locate_at(format!("{}:{}", self.file_name, line_index + 1), source_line)
    }
}

fn deserialize_settings(tree: toml::Value) -> Result<Settings, SettingError> {
    let mut settings: Settings = deserialize_value(tree, describe_key_location)?;
    let earlier_faults = settings.before.iter_mut().enumerate();
    let earlier_faults =
        earlier_faults.filter_map(|(index, it)| Some((format!("before.{index}."), it.faults.as_mut()?)));
    for (prefix, faults) in earlier_faults.chain([(String::new(), &mut settings.faults)]) {
        for (index, fault) in faults.iter_mut().enumerate() {
            let result = fault.normalize_parameters(describe_key_location);
            result.map_err(|error| error.prefix_key(format!("{prefix}faults.{index}")))?;
        }
    }
    Ok(settings)
}

/// Says where `key` is valid, if it is a key of the root or of a top-level table.
fn describe_key_location(key: &str) -> Option<String> {
    let defaults = serde_json::to_value(Settings::default()).ok()?;
    if defaults.get(key).is_some_and(|value| value.is_number()) {
        return Some(format!("; `{key}` is valid before the first table"));
    }
    let tables = defaults.as_object()?.iter().filter(|(_, table)| table.get(key).is_some());
    let paths: Vec<String> = tables.map(|(table_name, _)| format!("`{table_name}.{key}`")).collect();
    (!paths.is_empty()).then(|| format!("; it is valid as {}", paths.join(" or ")))
}
