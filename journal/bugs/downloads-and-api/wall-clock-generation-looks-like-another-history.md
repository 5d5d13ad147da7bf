# On the wall clock, an intact record seemed to be of another history

**Symptom.** A node served a record, and later listed a generation that began at or before its slot.

**Cause.** A generation's time is that of its seal, and the nodes keep saving slots until it starts.

**Fix.** A generation that keeps a host's process continues its history, so its `first_slot` is null on the wall clock. A later time would not do, because nothing limits the delay until a node learns of it.

**Test.** `only_a_generation_of_new_hosts_can_begin_another_history_on_the_wall_clock`. Every random history also requires each listed time to follow the published records.
