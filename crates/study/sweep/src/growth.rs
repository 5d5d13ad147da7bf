//! Relates a requested grid to the one that a directory holds. `journal/decisions/growing-sweeps.md` has the alternatives.

use crate::Manifest;
use slotsim_types::Digest;
use std::collections::{HashMap, HashSet, VecDeque};

/// Returns why the runs of `stored` cannot serve `requested`. The scenario's name may differ, since a file has many paths.
pub(crate) fn describe_conflict(stored: &Manifest, requested: &Manifest) -> Option<String> {
    let describe_change = |name: &str, describe_field: fn(&Manifest) -> String| {
        let [stored, requested] = [stored, requested].map(describe_field);
        (stored != requested).then(|| format!("{name} was `{stored}`, and is now `{requested}`"))
    };
    let list_seeds = |manifest: &Manifest| manifest.first_seed..manifest.first_seed + manifest.seed_count;
    let has_common_seed =
        list_seeds(stored).contains(&requested.first_seed) || list_seeds(requested).contains(&stored.first_seed);
    let digests: HashSet<_> = stored.point_digests.iter().collect();
    let has_common_point = requested.point_digests.iter().any(|digest| digests.contains(digest))
        && stored.axes.iter().all(|axis| requested.axes.iter().any(|other| other.key == axis.key));
    let describe_points = || {
        let describe_axes = |manifest: &Manifest| {
            Vec::from_iter(manifest.axes.iter().map(|axis| format!("{}={}", axis.key, axis.labels.join(",")))).join(" ")
        };
        let causes = describe_change("--vary", describe_axes);
        let message = "the scenario, a variant, --set or --slots has changed";
        causes
            .map_or(message.into(), |change| format!("{change}, which omits a key, or keeps the scenario of no point"))
    };
    describe_change("--engine", |manifest| manifest.engine.clone())
        .or_else(|| describe_change("the program version", |manifest| manifest.program_version.clone()))
        .or_else(|| {
            describe_change("the build (the hash of the executable)", |manifest| {
                manifest.build_id.unwrap_or_default().to_string()
            })
        })
        .or_else(|| (!has_common_point).then(describe_points))
        .or_else(|| describe_change("--seed", |manifest| manifest.first_seed.to_string()).filter(|_| !has_common_seed))
}

/// Returns the number in the names of each point's run directories, and appends the points that `directory_digests` lacks.
/// Points with equal scenarios have their own numbers.
pub(crate) fn assign_directory_numbers(point_digests: &[Digest], directory_digests: &mut Vec<Digest>) -> Vec<usize> {
    let mut free_numbers: HashMap<Digest, VecDeque<usize>> = HashMap::new();
    for (number, &digest) in directory_digests.iter().enumerate() {
        free_numbers.entry(digest).or_default().push_back(number);
    }
    let assign_number = |digest: &Digest| {
        free_numbers.get_mut(digest).and_then(VecDeque::pop_front).unwrap_or_else(|| {
            directory_digests.push(*digest);
            directory_digests.len() - 1
        })
    };
    point_digests.iter().map(assign_number).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn point_keeps_its_number_in_every_later_grid() {
        let mut directory_digests = Vec::new();
        for (points, expected) in [("ab", &[0, 1][..]), ("cab", &[2, 0, 1]), ("bbd", &[1, 3, 4]), ("abb", &[0, 1, 3])] {
            let point_digests = Vec::from_iter(points.bytes().map(|byte| Digest::compute("test", &byte)));
            assert_eq!(assign_directory_numbers(&point_digests, &mut directory_digests), expected, "{points}");
        }
    }
}
