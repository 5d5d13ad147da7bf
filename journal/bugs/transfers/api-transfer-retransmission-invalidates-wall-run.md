# Retransmitted transfers overflowed a builder's send queue

**Found by.** An independent test of clients, by a model.

**Symptom.** Under `--clock wall`, a client within the documented limits caused `message-loss`, and the run exited with 3.

**Cause.** A builder sent every due transfer to every other builder in one handler: 58,080 messages for a queue of 32,768.

**Fix.** It retransmits at most 8,192 messages a slot, and the rest in the next slots.

**Where else.** First transmissions follow the rate limit of the API.

**Test.** `retransmissions_beyond_the_limit_of_a_slot_follow_in_the_next_ones`, which was not run without the fix. The script passes.

**Cost.** With 40 builders, 204 transfers are retransmitted in a slot.
