//! Tells a store from a copy of it, so that the checker can tell a restored backup from a store that has lost flushed data.

use slotsim_files::{Durability, replace_file};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

/// Keeps at `path` the inode and the change time of the `identity` file in `data_directory`. No copy of that file has both.
/// Returns whether an earlier call has kept other values.
pub fn update_store_fingerprint(data_directory: &Path, path: &Path) -> io::Result<bool> {
    let metadata = fs::metadata(data_directory.join("identity"))?;
    let fingerprint = format!("{} {}.{:09}", metadata.ino(), metadata.ctime(), metadata.ctime_nsec()).into_bytes();
    let previous = if path.exists() { Some(fs::read(path)?) } else { None };
    if previous.as_ref() == Some(&fingerprint) {
        return Ok(false);
    }
    // A file that a kill or a power cut has torn would excuse whatever the store lost at the same time.
    replace_file(path, &fingerprint, Durability::Synced).map(|()| previous.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_copy_changes_the_file_and_never_in_place() {
        let directory = tempfile::tempdir().unwrap();
        let [identity, copy, path, link] =
            ["identity", "copy", "store", "link"].map(|name| directory.path().join(name));
        let update_fingerprint = || update_store_fingerprint(directory.path(), &path).unwrap();
        fs::write(&identity, "node 0").unwrap();
        assert!(!update_fingerprint());
        fs::hard_link(&path, &link).unwrap();
        fs::File::open(&link).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert!(!update_fingerprint());

        fs::copy(&identity, &copy).and_then(|_| fs::rename(&copy, &identity)).unwrap();
        assert_eq!([update_fingerprint(), update_fingerprint()], [true, false]);
        assert_eq!(fs::metadata(&link).unwrap().mtime(), 0);
    }
}
