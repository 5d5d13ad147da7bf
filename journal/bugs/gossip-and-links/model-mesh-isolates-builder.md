# A third of the stake down cut builders off from the mesh

**Found by.** An independent test of the protocol, by a model. With 270 of 300 validators down, which held 31% of the stake, 6 of 17 blocks were no-ops under
`whole` and `announced`.

**Cause.** Peers were drawn uniformly, and the number of connections that counted as sufficient assumed that a third of the validators are down by count.

**Fix.** With unequal stakes, each node also connects to 10 draws by stake. Grafts, announcements and new dials are drawn by stake, and a builder publishes to
validators outside its mesh too. Runs with equal stakes keep their meshes and draws.

**Cost.** With 30 validators of stake 20 and 270 of stake 1, and 100 kB payloads, a slot's traffic went from 144 to 138 MB under `whole`, and from 87.1 to 87.5 MB
under `announced`. A builder uploads up to `degree` more copies, and a large validator has a connection to most nodes.

**Test.** `mesh_connects_the_large_validators_if_the_small_ones_crash` in `crates/virtual/tests/faulty_minorities.rs` failed without the fix.
