# A client that read 4 kB a second was disconnected

**Found by.** An independent test of installations, by a model.

**Symptom.** A download of 600 kB ended with a reset after about 195 kB.

**Cause.** A connection is closed once its client has accepted no data for 30 s. Linux reopens the receive window only when its buffer of
128 KiB is nearly empty. On loopback, the server saw no acknowledged byte for 32 s at 4 kB/s, and for 64 s at 2 kB/s.

**Fix.** No server can tell such a client from a stalled one within 30 s, so the short timeout applies only where it protects other clients.
A connection that is accepted while fewer than half of the connections are in use gets 10 minutes. The manual states both, and the rate that
they require.

**Also.** Segments of 1,400 to 16,000 bytes (`TCP_MAXSEG`) left the gap at 32 s, and so would a timeout on the acknowledged bytes.

**Test.** `closes_a_connection_whose_client_accepts_no_data_unless_half_of_the_connections_were_free` failed without the fix. It replaces
the test of the 30 s, which it still requires for the 641st connection. The finder's script passes.

**Cost.** Stalled clients can hold half of the connections for 10 minutes. On a node that busy, a new client must still read about 4.4 kB/s.
