//! Starts a host through the system's `ssh`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

/// `ssh` must not prompt, because it has no terminal. The probes end it if its machine fails.
const SSH_OPTIONS: &str = "-T -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10";
/// Defines the operations `install`, `start` and `start-once` of the remote shell.
const REMOTE_SCRIPT: &str = include_str!("ssh_remote.sh");

/// Returns a command that copies this program to `directory` on `machine`, and runs it there as the host at `position`.
pub fn create_ssh_command(machine: &str, position: usize, directory: &Path) -> Result<Command> {
    let name = format!("slotsim-{}", slotsim_results::get_build_id()?);
    create_command(machine, directory, &name, &["start", "host", "-", "--index", &position.to_string()])
}

/// Like [`create_ssh_command`], for a worker. Its copy of the program is removed as it starts.
pub fn create_ssh_worker_command(machine: &str, directory: &Path) -> Result<Command> {
    let name = format!("slotsim-{}", hex::encode(slotsim_channel::generate_random_bytes::<8>()?));
    create_command(machine, directory, &name, &["start-once", "worker", "-", "--name", machine])
}

/// `arguments` are an operation of the remote script, and the program's arguments without `--directory`.
fn create_command(machine: &str, directory: &Path, name: &str, arguments: &[&str]) -> Result<Command> {
    let directory =
        directory.to_str().with_context(|| format!("--ssh needs a UTF-8 path, not {}", directory.display()))?;
    // This path still names the running program after a rebuild has replaced its file.
    let local_program = format!("/proc/{}/exe", std::process::id());
    // The login shell may be a csh, which accepts no line break in an argument.
    let remote_script =
        Vec::from_iter(REMOTE_SCRIPT.lines().map(str::trim).filter(|it| !it.starts_with('#'))).join(" ");
    let prefix = shlex::try_join(["exec", "sh", "-c", &remote_script, "sh", directory, name])?;
    let arguments = shlex::try_join(arguments.iter().copied().chain(["--directory", directory]))?;
    let script = format!(
        r#"trap '' PIPE; ssh {SSH_OPTIONS} -- "$1" "$2 install '$(cksum <"$4")'" <"$4" && exec ssh {SSH_OPTIONS} -- "$1" "$2 $3""#
    );
    let mut command = Command::new("sh");
    command.args(["-c", &script, "sh", machine, &prefix, &arguments, &local_program]);
    Ok(command)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::io::Write;
    use std::os::unix::fs::{PermissionsExt, chown, symlink};
    use std::process::{Output, Stdio};

    use super::*;

    const PROGRAM: &str = "#!/bin/sh\necho started $1\n";
    /// The output of `cksum` for [`PROGRAM`].
    const CHECKSUM: &str = "3522528964 26";

    fn run_script(directory: &Path, arguments: [&str; 2], input: &str) -> Output {
        let mut command = Command::new("sh");
        command.args(["-c", REMOTE_SCRIPT, "sh"]).arg(directory).arg("program").args(arguments);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // The script reads no input if it needs no copy.
        _ = child.stdin.take().unwrap().write_all(input.as_bytes());
        child.wait_with_output().unwrap()
    }

    fn create_directory(mode: u32) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(mode)).unwrap();
        directory
    }

    #[track_caller]
    fn assert_refused(directory: &Path, expected_text: &str) {
        for arguments in [["install", CHECKSUM], ["start", "host"]] {
            let output = run_script(directory, arguments, PROGRAM);
            assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
            assert!(String::from_utf8_lossy(&output.stderr).contains(expected_text), "{output:?}");
        }
    }

    #[test]
    fn damaged_copy_is_replaced() {
        let directory = create_directory(0o1777);
        for contents in [String::new(), PROGRAM.replace("started", "damaged")] {
            assert!(run_script(directory.path(), ["install", CHECKSUM], PROGRAM).status.success());
            fs::write(directory.path().join("program"), contents).unwrap();
            assert!(run_script(directory.path(), ["install", CHECKSUM], PROGRAM).status.success());
            assert_eq!(run_script(directory.path(), ["start", "host"], "").stdout, b"started host\n");
        }
    }

    #[test]
    fn incomplete_copy_leaves_no_file() {
        let directory = create_directory(0o755);
        assert!(!run_script(directory.path(), ["install", CHECKSUM], &PROGRAM[..12]).status.success());
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }

    #[test]
    fn directory_in_which_others_can_replace_files_is_refused() {
        for mode in [0o775, 0o757] {
            assert_refused(create_directory(mode).path(), "other users can replace the files");
        }
    }

    #[test]
    fn symbolic_link_is_not_executed() {
        let directory = create_directory(0o1777);
        symlink("/bin/echo", directory.path().join("program")).unwrap();
        assert_refused(directory.path(), "is not a file that only this user can write");
    }

    #[test]
    #[ignore = "needs root"]
    fn file_or_directory_of_another_user_is_refused() {
        let directory = create_directory(0o1777);
        assert!(run_script(directory.path(), ["install", CHECKSUM], PROGRAM).status.success());
        chown(directory.path().join("program"), Some(61_002), None).unwrap();
        assert_refused(directory.path(), "is not a file that only this user can write");
        chown(&directory, Some(61_002), None).unwrap();
        assert_refused(directory.path(), "other users can replace the files");
    }

    #[test]
    fn remote_command_has_only_quotes_that_a_csh_accepts() {
        let command = create_ssh_command("machine", 0, Path::new("disks")).unwrap();
        let prefix = command.get_args().nth(4).unwrap().to_str().unwrap();
        let words = Vec::from_iter(prefix.split('\''));
        assert!(words.len() == 3 && words[0] == "exec sh -c " && !prefix.contains(['\\', '!', '\n']), "{prefix}");
    }
}
