# A host did not wait for the ports of its killed processes

**Found by.** An independent test of several hosts, by a model.

**Symptom.** Once, a port was still in use seconds after SIGKILL of its host, so `resume` exited with 2.

**Cause.** A killed process keeps its sockets until each of its threads has left its disk I/O. With the file system of one validator frozen, that validator still listened after its host
had been killed and had exited, and its port was free after the thaw. What held the port in the first case is unknown. One machine waits 5 s for its ports, and a host did not wait.

**Fix.** Once it has its lock, a host waits up to 5 s while its own port or one of its nodes' is in use, with the function that one machine uses.

**Where else.** A coordinator or a host that has not exited yet also holds the lock of its directory, and the error then says that another process uses it.

**Test.** `host_waits_for_a_port_that_a_killed_process_still_has` fails without the fix.

**Cost.** A port that another program holds is reported 5 s later.
