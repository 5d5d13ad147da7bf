# `resume` beside running hosts trusted its clock file

**Found by.** A review of the state files, by a model, which noted that `clock-<attempt>.json` has no checksum.

**Symptom.** The coordinator of three hosts was killed, and its clock file changed. On the wall clock, a value that was 10 s too early left 39 of 50 slots empty, and one that was 10 s too
late set the nodes' clocks back without a mark. With an empty file, `resume` exited with 3 on either clock, and advised another `resume`.

**Cause.** `resume` took the start of slot 0 from the hosts only if their plan was newer than its own. The hosts then followed its value.

**Fix.** A host's answer bounds that time, to within the duration of the request. The stored value stays if it is in that range, so that an intact file steps no clock, and is replaced
otherwise. A checksum would not have helped a coordinator on a machine with another system time, and clients read the file as a bare number.

**Where else.** A `resume` that starts nodes chooses a new value, and a host that starts again takes it from a running process. The agent on one machine read the file again after each change
of the plan. It now keeps its first value.

**Tests.** `stored_start_of_slot_0_is_kept_exactly_unless_the_hosts_contradict_it` uses the new code. `resume_beside_running_hosts_does_not_need_its_clock_file` fails without the fix.
With the early value or the empty file, the run now has no empty or marked slot.

**Cost.** None.
