//! The manual, this crate and the core name the same rules.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

fn resolve_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path)
}

/// Returns the text of the file at `path`, or of all files below it.
fn read_files(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap_or_else(|error| panic!("{}: {error}", path.display())),
    }
}

fn is_rule_id(word: &str) -> bool {
    word.strip_prefix(|first: char| first.is_ascii_uppercase()).is_some_and(|number| number.parse::<u8>().is_ok())
}

fn iter_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_').filter(|word| !word.is_empty())
}

/// Returns the id and the last cell of each rule's row in the manual.
fn list_documented_rules() -> Vec<(String, String)> {
    let manual = read_files(&resolve_path("../../../docs/concepts"));
    let rows = manual.lines().filter_map(|line| line.strip_prefix("| ")?.strip_suffix(" |"));
    let cells = rows.filter_map(|row| Some((row.split_once(" | ")?.0, row.rsplit_once(" | ")?.1)));
    cells.filter(|(id, _)| is_rule_id(id)).map(|(id, last_cell)| (id.into(), last_cell.into())).collect()
}

/// Returns a pair for each function in `source` and each rule id with which its comment starts.
fn list_rule_functions(source: &str) -> Vec<(&str, &str)> {
    let items = source.split("\n\n").filter_map(|item| {
        let (_, documented_item) = item.split_once("/// ")?;
        let function = iter_words(documented_item.split_once("fn ")?.1).next()?;
        Some(iter_words(documented_item).take_while(|word| is_rule_id(word)).map(move |id| (function, id)))
    });
    items.flatten().collect()
}

#[test]
fn every_documented_rule_has_its_function() {
    for (id, last_cell) in list_documented_rules() {
        let (module, function) = (last_cell.trim_matches('`').split_once("::"))
            .unwrap_or_else(|| panic!("the row of rule {id} does not end with a cell `module::function`"));
        let path = resolve_path(&format!("src/{module}"));
        let source = read_files(&if path.is_dir() { path } else { path.with_extension("rs") });
        assert!(
            list_rule_functions(&source).contains(&(function, &id)),
            "no function {last_cell} has a comment that starts with {id}"
        );
    }
}

#[test]
fn code_cites_exactly_the_documented_rules() {
    let rules = list_documented_rules();
    let source = read_files(&resolve_path("src")) + &read_files(&resolve_path("../core/src"));
    let cited_ids: BTreeSet<_> = iter_words(&source).filter(|word| is_rule_id(word)).collect();
    assert!(!cited_ids.is_empty());
    assert_eq!(cited_ids, rules.iter().map(|(id, _)| id.as_str()).collect());
}

/// The compiler does not report an unused public function, which would be a rule that no node follows.
#[test]
fn every_rule_function_has_a_caller() {
    let [specification, core, store] =
        ["src", "../core/src", "../../engine/store/src"].map(|path| read_files(&resolve_path(path)));
    let lines = [&specification, &core, &store].into_iter().flat_map(|source| source.lines());
    let code: String = lines.filter(|line| !line.trim_start().starts_with("//")).collect();
    for (function, id) in list_rule_functions(&specification) {
        let is_call = |(offset, _)| !code[..offset].ends_with("fn ") && !code[..offset].ends_with('_');
        assert!(code.match_indices(&format!("{function}(")).any(is_call), "nothing calls {function} of rule {id}");
    }
}
