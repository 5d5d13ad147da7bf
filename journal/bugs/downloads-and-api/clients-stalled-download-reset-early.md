# A stalled download of 200 to 300 kB was reset before the documented 10 minutes

**Found by.** An independent test of the clients, by a model.

**Symptom.** A client that paused for 400 s got `ECONNRESET` after 128,000 bytes. Smaller and larger payloads were complete.

**Cause.** The rest of such a response fits in the socket's send buffer. The server took the connection for idle, and closed it after 10 s. Linux gives a closed socket less time than
its `TCP_USER_TIMEOUT`; that part is inferred from the sizes and times. The end of any download and any large JSON response had the same limit.

**Fix.** The server closes a connection only once the kernel has sent every byte, or has given up at the documented timeout.

**Cost.** A stalled client holds its connection for that whole timeout, whatever the size of its response. Each close takes two more system calls.

**Test.** `keeps_a_connection_open_until_the_end_of_its_response_has_been_sent` in `crates/live/api/tests/http.rs` failed without the fix.

The finder's script, which pauses for 400 s, passes. No test of the project waits that long.
