//! Starts a host through the system's `ssh`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

/// `ssh` must not prompt, because it has no terminal. The probes end it if its machine fails.
const SSH_OPTIONS: &str = "-T -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10";
/// Stores its standard input as the program `$2` in the directory `$1`, unless that exists. Machines may share the directory.
const INSTALL_SCRIPT: &str = r#"mkdir -p -- "$1" && { test -x "$2" || { file=$(mktemp -- "$2.XXXXXX") && cat >"$file" && test "$(wc -c <"$file")" -eq "$3" && chmod 755 -- "$file" && mv -- "$file" "$2"; }; }"#;

/// Returns a command that copies this program to `directory` on `machine`, and runs it there as the host at `position`.
pub fn create_ssh_command(machine: &str, position: usize, directory: &Path) -> Result<Command> {
    let directory =
        directory.to_str().with_context(|| format!("--ssh needs a UTF-8 path, not {}", directory.display()))?;
    let program = format!("{directory}/slotsim-{}", slotsim_results::get_build_id()?);
    // This path still names the running program after a rebuild has replaced its file.
    let local_program = format!("/proc/{}/exe", std::process::id());
    let (length, position) = (std::fs::metadata(&local_program)?.len().to_string(), position.to_string());
    let install = shlex::try_join(["sh", "-c", INSTALL_SCRIPT, "sh", directory, &program, &length])?;
    let start = shlex::try_join(["exec", &program, "host", "-", "--index", &position, "--directory", directory])?;
    let script =
        format!(r#"trap '' PIPE; ssh {SSH_OPTIONS} -- "$1" "$2" <"$4" && exec ssh {SSH_OPTIONS} -- "$1" "$3""#);
    let mut command = Command::new("sh");
    command.args(["-c", &script, "sh", machine, &install, &start, &local_program]);
    Ok(command)
}
