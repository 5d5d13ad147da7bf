# One wall-clock run on several hosts exited without a request

An independent test of clients, by a model, saw this once under client load. We have neither its output nor its exit status.

We ran `quickstart` eight times for 30 slots on five hosts, with `slotsim-history` and 40 clients, at load averages above 100. Every run was complete, and every host exited with 0.
That does not show that it was no bug, so it stays among [the open leads](open-leads.md).
