# The fuzzer required a block in a slot that a Byzantine candidate may take

**Found by.** The fuzzer, in seed 3004663. Version 0.6.0 fails the shrunk case too.

**Symptom.** Under `skip-absent` and `withhold-block`, slot 38 was empty although its row named an honest proposer.

**Cause.** The Byzantine proposer of slot 37 delayed its certificate until 6 ms into slot 38. On the chain without that block, S3 applies, and the first candidate of slot 38 was Byzantine. Eight honest
validators prevoted its block at the start of the slot. The honest proposer on the chain of block 37 could propose only after that, and the final chain has block 37.

No rule can give it the slot. Until the certificate appears, the validators cannot tell this run from one in which it never does and the first candidate is honest, where they must prevote that candidate's block.
The coalition can hold the certificate until they have. This is part of the influence that [`skip-absent` gives Byzantine validators](../../decisions/absent-proposers.md).

**Fix.** The fuzzer counts the slot as the first candidate's if that candidate and the previous proposer are Byzantine, the previous slot has `withhold-block` or `withhold-certificate`, and a block was certified and orphaned.
Under `scheduled`, the first candidate is the row's proposer, so nothing changes. The protocol and the rows are unchanged.

**Test.** `takeover_excuses_a_slot_only_if_its_first_candidate_and_the_previous_proposer_are_byzantine` has the case, which failed before. It still fails if either validator counts as honest.

**Second reading.** An independent test, by a model, agreed that the expectation was false, and traced the signers in 1,500 variants. All seven excused slots were takeovers, and so were two with the reason `prevotes-late`,
which still failed. That reason now counts too, and the candidate must have a Byzantine fault instead of only being excluded.
The manual's condition of progress now names the first candidate, which is a weaker promise than before.

**The signer.** The excuse also covered an honest proposer's lost block, because a row does not name the signer. The fuzzer now runs such a case again, and requires that the first candidate
signed the slot's block with the most prevoting stake. `takeover_excuses_no_block_of_an_honest_signer` alters the rows to orphan an honest block, and failed before.
