# Changed regression cases still catch their mutants

Commits d8da38c and 8c72f15 changed the runs of up to 36 of the fuzzer's regression cases, which draw payloads under 108 bytes or use `bbr`.

In the mutation run of cbc6ee0, which has both commits, all 19 mutants that name a case were caught by it, and no other mutant survived. A case that no mutant names
was not shown to still reach its original bug.

That run failed for another reason: the pattern of `r1-clock-margin` matched twice. It now matches only `compute_restart_slot`.
