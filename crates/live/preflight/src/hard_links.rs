//! Tests whether a file system has hard links, without which the stores make copies.

use std::fs;
use std::path::Path;

/// Returns false if the existing `directory` takes a file and no link to it, as on exFAT and many SMB mounts.
pub fn has_hard_links(directory: &Path) -> bool {
    let Ok(file) = tempfile::NamedTempFile::new_in(directory) else { return true };
    let link_path = file.path().with_added_extension("link");
    fs::hard_link(file.path(), &link_path).and_then(|()| fs::remove_file(link_path)).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_finds_the_links_of_the_temporary_directory_and_leaves_no_file() {
        let directory = tempfile::tempdir().unwrap();
        assert!(has_hard_links(directory.path()));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
