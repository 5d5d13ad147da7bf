# One wall-clock run on several hosts exited without a request (not reproduced)

An independent test of clients, by a model, saw it once, and kept no log.

We ran 10 validators and 3 builders on four hosts for 75 slots under `slotsim-history record`, at load averages of 100 to 150. Each run was complete, proved all
60 of its slots, and every host exited with 0.

| Clients | Payload | Slot | Exit status |
|---|---|---|---|
| 200 | 500 kB | 1.2 s | 0 |
| 1,000 | 2 MB | 1.2 s | 3, for an overloaded host |
| 500 | 200 kB | 300 ms | The same |
| 300 | 20 kB | 120 ms | The same |

Eight more runs of `quickstart`, for 30 slots on five hosts with 40 clients, were also complete, and every host exited with 0.

That does not show that there is no bug, so it stays among [the open leads](open-leads.md).
