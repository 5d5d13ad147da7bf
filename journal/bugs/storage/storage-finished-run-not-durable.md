# A finished run was marked complete before its stores were durable

An independent test of storage, by a model, found the bug of [operator-complete-run-not-durable.md](operator-complete-run-not-durable.md),
which has the cause, the fix and the test. Its script passes.

The script once reported the bug again, with an I/O error, while other scripts ran. That log was not kept, but the script has a flaw with this symptom. It mounts its
image in the shared mount namespace, and a process that creates a namespace meanwhile keeps a copy of the mount. The file system that the script has shut down then survives
`umount`, and the next `mount` returns it again. With one such process, `check` and `resume` failed at `manifest.json` with `EIO`. Without it, the same build passed.
The tests in `tests/cli/power_loss.rs` use private mounts and a new image.
