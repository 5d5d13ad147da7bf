# Runs on a real network had invalid timing

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model.

**Symptom.** Of 18 runs with `network.transport = "host"` on 55 to 97 machines, 10 exited with 3.

**Cause.** The prover burned seconds on one thread, so a few percent of CPU steal made the proof late. Also, a packet keeps its kernel timestamp while it waits for a lost one,
so its frame could seem to precede a deadline that it missed. The second cause was read from the code.

**Fix.** With that transport the prover uses half of the cores, and the proof waits for its declared time. A frame's receipt is no earlier than the socket's last data in order.

**Where else.** Retransmissions can also stall the coordinator's connection to a host for a second, which marks slots. The unreleased work counted the host's polls of the plan as contact.
We did not take that, because it marks fewer slots after a real cut too.

**Test.** `proof_uses_half_of_the_cores_on_a_real_network`, and `frame_is_received_no_earlier_than_the_retransmission_of_its_first_packet`, which drops a packet on loopback with a socket filter.
Each fails without its fix. We did not run a real network. The unreleased work saw four of six such set-ups pass with these two fixes.

**Cost.** One more system call for each frame, with that transport only.
