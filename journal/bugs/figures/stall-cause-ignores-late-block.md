# A stall was blamed on absent builders although its slots had blocks

**Found by.** Fuzz seed 110058637.

**Symptom.** The stall of slots 64 and 65 had the cause `builders-down`, and both rows were proven.

**Cause.** The builders were down in slot 64. All clocks then stepped back by almost three slots, and the slot got a block after all. Only the cause `no-block` was revised for such a block.

**Fix.** A late block refutes all three causes that rest on a missing block.

**Test.** The regression case `stall-cause-ignores-late-block`, which fails without the fix.

**Cost.** None.
