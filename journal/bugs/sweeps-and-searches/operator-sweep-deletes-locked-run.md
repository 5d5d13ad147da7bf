# A sweep deleted a run that `resume` was using

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A repeated sweep removed an unfinished run while `resume` worked in it. On the live engine, two clusters then wrote into one
directory.

**Cause.** The sweep took only its own lock of the run before it removed the directory, and `resume` holds only the run's `lock` file.

**Fix.** The sweep takes the run's own lock too, and leaves a locked run to the other process. It removes `manifest.json` under that lock,
which stops any later `resume`, and the rest after it has closed the lock, as NFS requires. `NewRun::create` had the same mistake, and no
longer removes a directory whose lock another process holds; that window has no test.

**Tests.** `keeps_an_unfinished_run_while_another_command_has_locked_it` in the sweep crate. The finder's script passes.

**Cost.** None.
