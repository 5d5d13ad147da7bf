# A live sweep leaked descriptors and a thread for each run

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With a limit of 460 files, run 150 and all later ones failed.

**Cause.** The thread of the fault socket never ended, and kept the listener and the run's clock table.

**Fix.** The run owns the server. Dropping it shuts the listener down, which ends the thread.

**Where else.** The plan service also lasts as long as its process, but only a run on several hosts has one, and no command has two of
those.

**Test.** `dropped_server_releases_its_socket_and_its_handler`. It uses the new code, so it was not run without the fix.

**Script.** The unchanged script passed in its one run on the final fix.

**Cost.** None.
