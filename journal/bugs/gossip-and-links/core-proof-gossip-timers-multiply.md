# The repair timers of large proofs multiplied

**Found by.** An independent test of the core, by a model.

**Symptom.** With `announced` gossip, three or more proof systems and a builder that paused for four slots, a run of 24 nodes exhausted 2 GiB within seconds.

**Cause.** Each proof has its own repair timer, but the proof topic kept only the slot of the timer's key. Every expiry therefore ran the handlers of all proofs of the slot,
and each handler set a new timer. With k proofs and a announcers that do not answer, that makes about k^a timers. Two blocks of one slot shared the key too.

**Fix.** The timer keeps the prefix of the proof's commitment, so an expiry runs one handler.

**Cost.** None in messages or stored formats. The rows of runs with several proofs in a slot can change under `announced`, because no proof's retry follows another's timer.

**Test.** `each_proof_has_one_repair_timer_for_each_announcer`. Without the fix it counted 366 timers instead of 18.
