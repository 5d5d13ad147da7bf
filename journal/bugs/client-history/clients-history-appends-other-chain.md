# `slotsim-history record` appended to the history of another chain

An independent test of the clients, by a model, found it. After two runs had been recorded to one file, `check` refused that file. Only the check
compared the sessions' chains. `record` now compares them before it writes, and exits with 2. It therefore reads an existing history once at its start.

The test is `history_continues_from_its_checkpoint_and_only_on_its_own_chain`, which does not compile without the fix. The finder's script passes.
