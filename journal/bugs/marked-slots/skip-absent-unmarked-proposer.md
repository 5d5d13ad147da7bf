# Under `skip-absent`, a lost host changed the proposer and the outcome of an unmarked slot

**Found by.** An independent test of the clients, by a model.

**Symptom.** A host was lost in slot 11, which marked slots 11 to 15. Slot 16 had another proposer, and was proven although a fault crashed its undisturbed proposer.

**Cause.** The first Q prevotes of a slot select the proposer two slots later (S2). Another proposer has other distances to the validators, and so
collects other signers. The difference can therefore propagate long after the recovery.

**Extent.** In virtual runs with 40 seeds, two validators crashed in slot 11. The last slot with another proposer was 16 with 7 validators, 18 with 20,
and 21 with 50. With proofs near the deadline, outcomes still differed in slot 30. No fixed bound exists. Any two quorums share a third of the
validators, and the seed draws the candidates, so a difference survives each step of two slots with a probability of at most 2/3.
After 72 slots that leaves about one case in a million.

**Fix.** For 72 slots after a recovery, the checker marks the slots of every fault as it does those of a `loss`, because a fault can affect either proposer.
In 162 virtual pairs of runs with six kinds of later fault, outcomes differed in 38, and never more than one slot after that fault.
A first version added one mark to every restart instead. That missed all later faults, and added nothing to fault-free runs but a mark.

**Still open.** Without any fault, the outcome depends on the proposer if the links are too slow for some proposers. At `network.time_scale` 0.3 and 0.4,
a later outcome differed in 1 of 80 pairs. The run that had the failure proved that slot, so nothing in it shows the difference. Marking all
72 slots would cover it, but would cost every restart twelve times its limit of marks.

**Tests.** `restart_under_skip_absent_marks_the_faults_that_another_proposer_can_meet` fails without the fix.
`restart_under_skip_absent_changes_later_outcomes_only_during_a_fault` requires equal outcomes outside the marks.
`outcomes_on_slow_links_under_skip_absent_do_not_depend_on_an_earlier_restart` is expected to fail.

**Cost.** Under `skip-absent` with a continuous fault, a restart marks about 78 slots. Runs without faults have further marks only for [proofs near the deadline](skip-absent-unmarked-deadline.md).
