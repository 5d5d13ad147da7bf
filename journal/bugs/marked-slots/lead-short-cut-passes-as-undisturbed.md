# On the wall clock, a short cut before a pause passed as undisturbed

**Found by** an independent test of the known limits, by a model.

**Symptom.** The datagrams to one host were dropped for 180 ms, and the scenario paused that host's validators for 20 ms just afterwards.
The slot was empty, no failure was listed, and the run exited with 0.

**Cause.** A node ignored every missing datagram that was sent earlier than a second after its latest start or pause.

**Fix.** A paused node's sockets still receive, so a pause explains a loss only if they have overflowed. The node now reads the kernel's
count of their drops. A start explains only the datagrams that were sent before it, with 100 ms for the error of the hosts' clocks.

**Cost.** One system call for each socket and slot.

**What remains.** A cut is still excused if it coincides with a pause in which the sockets overflow, or if its recipient crashes before
the sender's count arrives. The node cannot tell those losses from the ones that the fault causes.

**Tests.** `pause_explains_a_loss_only_if_the_sockets_have_dropped_a_datagram_in_it` and
`datagrams_beyond_the_receive_buffer_are_counted_as_drops`. They use the new functions, so they were not run without the fix. The
script of the report failed before and passes now.
