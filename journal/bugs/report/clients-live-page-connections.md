# Idle connections to the live page ended the run

An independent test of the clients, by a model, found it. With 1,100 idle connections and a limit of 1,024 descriptors, the run stopped
with "Too many open files".

**Cause.** The page's server, which is part of the run's process, accepted connections without a limit.

**Fix.** It keeps 32, within the descriptors that the preflight reserves, and closes the oldest to admit a new one. A plain limit would let idle connections keep viewers
out. Each response closes its connection, so a viewer's is never old.

**Elsewhere.** A node's API had a limit already. The services between hosts are [a bug of their own](../preflight/hosts-coordinator-open-files.md).

**Test.** `server_keeps_at_most_32_idle_connections_and_still_serves_the_page`, which was not run without the fix. With the finder's script the run exits with 0.

**Cost.** A page opens a connection for each poll. More than 32 new idle connections a second make polls fail, but do not affect the run.
