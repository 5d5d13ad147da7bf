# The nodes of a lost host counted as down before their loss

**Found by.** A test of the fix for backdated losses, by a model.

**Symptom.** If a host was lost while the check caught up, its nodes counted as down in every unchecked slot, which once gave a stall the wrong cause.

**Cause.** The check said that it could not read their disks with the entry for missing events, which also means that a node is down.

**Fix.** A separate entry says only that the disk cannot be read.

**Where else.** Nodes whose events were never gathered still count as down, because nothing shows that they ran.

**Test.** `validators_whose_disks_the_audit_cannot_read_are_not_down` and `host_that_is_lost_while_the_check_catches_up_is_not_backdated`. They do not compile without the fix.
It was not repeated on running nodes.

**Cost.** A further kind of action in the evidence.
