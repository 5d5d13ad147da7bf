//! A file system without `flock`, for which a preloaded library stands in.

use std::fs;
use std::process::Command;

use crate::cluster::{Workspace, assert_output};

const FLOCK_SOURCE: &str = "#include <errno.h>\nint flock(int file, int operation) { errno = ENOSYS; return -1; }\n";

#[test]
fn failed_lock_leaves_nothing_that_blocks_the_retry() {
    let workspace = Workspace::new(3, "");
    fs::write(workspace.get_path("flock.c"), FLOCK_SOURCE).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "flock.c", "-o", "flock.so"]).current_dir(workspace.get_path(""));
    assert!(compiler.status().unwrap().success());
    let execute_without_flock = |arguments| {
        workspace.create_command(arguments).env("LD_PRELOAD", workspace.get_path("flock.so")).output().unwrap()
    };

    assert_output(&execute_without_flock("run small.toml --output out"), 2, "a file system that supports flock");
    assert!(!workspace.get_path("out").exists());
    fs::create_dir(workspace.get_path("out")).unwrap();
    for arguments in [
        "run small.toml --engine virtual --output out",
        "sweep small.toml --vary builders.count=2 --seeds 1 --output grid",
    ] {
        assert_output(&execute_without_flock(arguments), 2, "cannot lock");
        assert!(workspace.get_path("out").exists());
        assert_output(&workspace.execute(arguments), 0, "report.html");
    }
}
