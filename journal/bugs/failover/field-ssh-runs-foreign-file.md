# `--ssh` executed another user's file from a shared `--host-directory`

**Found by.** An independent test of deployments, by a model.

**How it showed.** A file `slotsim-BUILD_ID` of another user in a directory with mode 1777 ran with the bundle, and so with every key, as its input.

**Cause.** The remote script accepted any executable file in any directory.

**Fix.** The script opens the directory, and verifies through that descriptor that no other user can replace its files. It then requires a regular file that only the user can write, both when it installs and when it starts
the program. The descriptor keeps the owner of a parent directory from exchanging the directory in between. `slotsim host` refuses a `host-N` directory or link of another user.

Executing through a descriptor of the file itself would allow any directory. It was rejected because the process would be named after the descriptor's number.

**Cost.** A group-writable directory without the sticky bit is refused. The error names `chmod go-w`.

**Tests.** `file_or_directory_of_another_user_is_refused`, `directory_in_which_others_can_replace_files_is_refused` and `symbolic_link_is_not_executed` in `remote/ssh.rs`, and
`directory_or_link_of_another_user_is_refused` in the agent. Each failed with its check taken out.
