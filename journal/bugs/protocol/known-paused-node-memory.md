# A live pause grew memory without limit

**Found by.** An independent test of the limits that the manual admitted, by a model.

**Symptom.** Two paused validators added 1.2 MB a slot to the host agent.

**Cause.** The inbox of a paused node had no bound.

**Fix.** Of the messages that arrive during the pause, a node keeps the first 4,096 or 64 MiB. Messages that arrive after it are never
dropped. The first attempt had only the virtual engine's bound on the count, and the script still measured 0.89 MB a slot: 4,096 chunks are
about 200 MB. Both engines therefore got the bound on the bytes.

**Where else.** The inbox of a node that is down was already emptied as the clock advanced.

**Test.** `paused_node_holds_a_bounded_number_of_messages_and_loses_none_that_arrives_after_the_pause`. It uses the new code, so it was not
run without the fix.

**Script.** The unchanged script passed in its one run on the final fix.

**Cost.** After a longer pause a node fetches what it has missed. A virtual run in which a paused node is sent more than 64 MiB can have
other results than in 0.4.0.
