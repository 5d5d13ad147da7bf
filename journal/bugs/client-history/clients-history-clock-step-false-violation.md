# A backward step of the system clock gave false violations in a history

**Found by.** An independent test of the clients, by a model.

**Symptom.** After a step of 5 s, `slotsim-history` reported that builders had denied executed transfers.

**Cause.** The checks order requests and responses by their times, which came from the system clock.

**Fix.** The recorder reads the system clock once and then adds monotonic time. A session that appends starts no earlier than the last response in the file.

**Where else.** Every client of the recorder uses that one function.

**Test.** The script, which steps the clock through a preloaded library, passed 5 of 5 times. `time_continues_after_a_history_that_is_ahead_of_the_system_clock` covers a step
between sessions, and fails without the fix.

**Cost.** After a step, the times in a history differ from the system's. The format is unchanged, and a history that already contains a step keeps its verdict.
