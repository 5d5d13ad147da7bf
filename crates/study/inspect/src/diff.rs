//! `diff`: the settings, metrics and slots in which two runs differ.

use crate::text::format_outcome;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use slotsim_input_log::{InputEntry, InputLog};
use slotsim_results::{RunDirectory, SUMMARY_FILE, SlotRow, SlotSet, Summary};
use slotsim_sweep::{METRICS, Sample, align_columns};
use slotsim_types::Digest;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

type Table = Vec<Vec<String>>;

struct Run {
    /// By dotted key.
    settings: BTreeMap<String, String>,
    summary: Summary,
    rows: Vec<SlotRow>,
}

/// Returns the differences between the runs in two directories as text.
pub fn compare_runs(paths: [&Path; 2]) -> Result<String> {
    let runs = [Run::read(paths[0])?, Run::read(paths[1])?];
    let mut text = format!("A  {}\nB  {}\n", paths[0].display(), paths[1].display());
    let common_slots = format!("the {} slots that both runs have", runs[0].rows.len().min(runs[1].rows.len()));
    let sections: [(&[&str], Table, String); 5] = [
        (&["setting", "A", "B"], compare_maps(&runs[0].settings, &runs[1].settings), "The settings are equal.".into()),
        (
            &["promise", "A", "B"],
            compare_maps(&runs[0].list_verdicts(), &runs[1].list_verdicts()),
            "The verdicts are equal.".into(),
        ),
        (
            &["metric", "A", "B", "B - A, with the 95% interval of a rate"],
            compare_metrics(&runs),
            "The metrics are equal.".into(),
        ),
        (
            &["outcome in A", "outcome in B", "count", "slots"],
            compare_outcomes(&runs),
            format!("The outcomes are equal in {common_slots}."),
        ),
        (
            &["column of slots.csv", "count", "slots"],
            compare_columns(&runs),
            format!("Every column is equal in {common_slots}."),
        ),
    ];
    for (header, mut table, equality_text) in sections {
        table.insert(0, header.iter().map(|&name| name.into()).collect());
        text += &if table.len() > 1 { format!("\n{}", align_columns(&table)) } else { format!("\n{equality_text}\n") };
    }
    Ok(text)
}

impl Run {
    fn read(path: &Path) -> Result<Run> {
        let directory = RunDirectory::open(path)?;
        ensure!(
            path.join(SUMMARY_FILE).exists(),
            "{0} has not ended; wait for it, or run: slotsim resume {0}",
            path.display()
        );
        let manifest = directory.read_manifest()?;
        let mut settings =
            BTreeMap::from([("(engine)".into(), manifest.engine), ("(version)".into(), manifest.program_version)]);
        let (summary, rows) = directory.read_results()?;
        settings.extend(manifest.build_id.map(|id| ("(build)".into(), format!("{:.8}", id.to_string()))));
        settings.extend(summary.clock.clone().map(|clock| ("(clock)".into(), clock)));
        // Parsing adds the defaults that an earlier version did not write.
        flatten_value("", &json!(slotsim_virtual::read_scenario(&directory)?.get_settings()), &mut settings);
        flatten_value("(fault commands)", &read_fault_commands(path)?, &mut settings);
        Ok(Run { settings, summary, rows })
    }

    fn list_verdicts(&self) -> BTreeMap<String, String> {
        let mut verdicts = BTreeMap::new();
        self.summary
            .promises
            .iter()
            .for_each(|(name, result)| flatten_value(name, &json!(result.status), &mut verdicts));
        verdicts
    }
}

/// Returns what `slotsim fault` changed in the run in `directory`. It needs no live engine in the build.
pub(crate) fn read_fault_commands(directory: &Path) -> Result<Value> {
    let commands =
        Vec::from_iter(InputLog::read_directory(directory)?.entries.iter().filter_map(InputEntry::to_fault_command));
    // A run before version 0.6.0 has them only in its plan.
    let planned_commands = read_live_plan(directory)?["fault_commands"].as_array().cloned().unwrap_or_default();
    Ok(if planned_commands.len() > commands.len() { planned_commands.into() } else { json!(commands) })
}

/// Returns `Value::Null` for a virtual run.
pub(crate) fn read_live_plan(directory: &Path) -> Result<Value> {
    let path = directory.join("plan.json");
    let read_plan = || -> Result<Value> { Ok(serde_json::from_slice(&std::fs::read(&path)?)?) };
    let plan = path.exists().then(read_plan).transpose().with_context(|| path.display().to_string())?;
    Ok(plan.unwrap_or_default())
}

fn flatten_value(key: &str, value: &Value, entries: &mut BTreeMap<String, String>) {
    let mut add_child =
        |name: &str, child| flatten_value(format!("{key}.{name}").trim_start_matches('.'), child, entries);
    match value {
        Value::Null => {}
        // An embedded data file.
        Value::String(text) if text.contains('\n') => {
            let digest = Digest::compute("slotsim/diff", text).to_string();
            entries.insert(key.into(), format!("{} lines, hash {digest:.8}", text.lines().count()));
        }
        Value::Object(fields) => fields.iter().for_each(|(name, child)| add_child(name, child)),
        Value::Array(items) => items.iter().enumerate().for_each(|(index, child)| add_child(&index.to_string(), child)),
        _ => _ = entries.insert(key.into(), value.as_str().map_or_else(|| value.to_string(), String::from)),
    }
}

fn compare_maps(left: &BTreeMap<String, String>, right: &BTreeMap<String, String>) -> Table {
    let keys: BTreeSet<_> = left.keys().chain(right.keys()).filter(|&key| left.get(key) != right.get(key)).collect();
    let get_cell = |map: &BTreeMap<String, String>, key| map.get(key).cloned().unwrap_or("-".into());
    keys.into_iter().map(|key| vec![key.clone(), get_cell(left, key), get_cell(right, key)]).collect()
}

fn compare_metrics([left, right]: &[Run; 2]) -> Table {
    let mut table = Table::new();
    // The simulator's own cost differs between any two runs.
    for metric in METRICS.iter().filter(|metric| metric.name != "cpu_seconds_per_slot") {
        let values =
            [left, right].map(|run| metric.sample_run(&run.summary, &run.rows).and_then(Sample::get_known_value));
        if values[0] != values[1] {
            let difference = metric.subtract_runs((&right.summary, &right.rows), (&left.summary, &left.rows));
            let [left, right] =
                values.map(|value| value.map_or("-".into(), |value| ((value * 1e4).round() / 1e4).to_string()));
            table.push(vec![metric.name.into(), left, right, slotsim_sweep::format_difference(difference)]);
        }
    }
    table
}

fn compare_outcomes([left, right]: &[Run; 2]) -> Table {
    let mut transitions: BTreeMap<[String; 2], Vec<u64>> = BTreeMap::new();
    for (left, right) in left.rows.iter().zip(&right.rows) {
        if (left.outcome, left.reason) != (right.outcome, right.reason) {
            transitions.entry([left, right].map(format_outcome)).or_default().push(left.slot);
        }
    }
    transitions.into_iter().map(|(outcomes, slots)| [outcomes, format_slots(slots)].concat()).collect()
}

fn compare_columns([left, right]: &[Run; 2]) -> Table {
    let mut columns: Vec<(&str, Vec<u64>)> = SlotRow::COLUMNS.iter().map(|&(name, _)| (name, Vec::new())).collect();
    for (left, right) in left.rows.iter().zip(&right.rows).filter(|(left, right)| left != right) {
        let (left_cells, right_cells) = (json!(left), json!(right));
        for (_, slots) in columns.iter_mut().filter(|(name, _)| left_cells[name] != right_cells[name]) {
            slots.push(left.slot);
        }
    }
    columns.retain(|(_, slots)| !slots.is_empty());
    columns.into_iter().map(|(name, slots)| [name.into()].into_iter().chain(format_slots(slots)).collect()).collect()
}

/// Returns the number of `slots` and their first ranges.
fn format_slots(slots: Vec<u64>) -> [String; 2] {
    [slots.len().to_string(), slots.into_iter().collect::<SlotSet>().format_ranges()]
}
