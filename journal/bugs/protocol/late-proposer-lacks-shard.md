# A `late` proposer lacked the shard for its own `proven` block

**Found by.** Fuzz seed 110167139, run by a model.

**Symptom.** Under `view-merge`, with 3 validators, one of them down, and 40 builders, a withheld 2 MB payload emptied slot 18 with `shard-missing`.

**Cause.** One validator was `timely` and the proposer was `late`, which is too few for `late` evidence. Only `proven` could pass, and its quorum needed the proposer.
Under A5 the proposer had asked two builders for its shard, but no honest builder had the payload. Gossip from the sole holder took 1.4 s.
The proposer had `timely` evidence that named this holder 257 ms before its slot, but asked it only after the block, and after the withholder.

**Fix.** Under `full`, if fewer than Q observers are `timely` and there is no `late` evidence, the proposer sends the `timely` evidence to every `late` validator, including itself.
One that lacks its shard asks a signer for it, as it already did after a slot without a vote certificate.

**Test.** The case `late-proposer-lacks-shard` and `successors::late_validators_request_their_shards_from_the_signers_of_timely_evidence` fail without the fix. The mutant is `a5-shard-sources`.

**Cost.** In such a slot, one message to each `late` validator, and a shard from one signer to each that lacks its own.
