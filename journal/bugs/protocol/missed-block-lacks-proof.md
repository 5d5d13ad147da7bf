# A validator behind a failed relay missed the block or its proof

**Found by.** Fuzz seed 1003154.

**Symptom.** Three of 10 validators do not forward. Under `committee` with a threshold of all seats, one honest validator was `late`, which made an honest block a no-op.

**Causes.** There were two, in slots 5 and 10.

- A validator fetches a missing block once it has seen data of the current slot (A11). On a LAN, all of that data arrived while its clock, which was 1 ms behind, still showed the previous slot.
- It fetched the block at the prevote deadline, 198 ms. Its one query for the proof before the observation deadline (F3) was due at 192 ms, when it had no block to ask about.

**Fix.** Data of the next slot counts once the current slot's observation deadline has passed. A block that arrives after the time of the query causes the query at once.

**Cost.** Only a validator that gets a block within a delay bound of the deadline, without its proof, sends more: up to three small queries. The rows of such runs change.

**Test.** The regression case `missed-block-lacks-proof` failed in slot 5 without the fixes, and in slot 10 with only the first.
