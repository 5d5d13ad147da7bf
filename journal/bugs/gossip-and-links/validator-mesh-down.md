# A validator whose mesh peers were all down missed two payloads

**Found by.** Fuzz seed 120046553, run by a model.

**Symptom.** With a third of 30 validators down, under `announced` gossip and a committee that needs every other validator, slot 7 was empty with `outcome-rejected`.

**Cause.** The mesh peers of validator 12 were among those that crashed. `announced` sent IHAVE only to builders, so that validator got no payload until it moved its links
after slot 7. Its `late` view of block 6 left neither outcome with evidence.

**Fix.** A validator that has no chunk and no announcement one prevote round after the block sends IWANT to its validators outside the mesh. Those that hold the payload answer with IHAVE.

**Test.** The regression case `validator-mesh-down`, which fails without the fix.

**Cost.** Under `announced`, one timer for each validator and payload. If a payload is withheld for a prevote round, each validator sends one small message to each of its validators outside the mesh.
