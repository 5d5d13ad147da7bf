# A wall-clock run on several hosts exited without a request (no bug)

An independent test of clients, by a model, saw it once, and kept no log. Twelve runs under client load alone did not repeat it.

That test's load script reports an `unrequested_exit` whenever the coordinator of an incomplete run ends without a signal from the script. We ran it 18 times on the wall clock,
with four or five hosts and random signals to nodes, hosts and the coordinator. It reported such an exit in 2 of 9 runs of 0.5.0, and in 1 of 9 of 0.4.0.

Each time, the script had sent SIGTERM to every host 1 to 5 s earlier. That is a request: once all hosts have stopped their nodes, the coordinator writes incomplete results
and exits with 3. `resume` finished all three runs. Without the original log we cannot prove that it had this cause, but no other one appeared.
