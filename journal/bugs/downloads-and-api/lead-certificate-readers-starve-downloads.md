# Readers of certificates slow downloads, and do not starve them

An independent test of the clients, by a model, suspected that unthrottled readers of certificates starve payload downloads.

One validator of seven served both, with 2 MB payloads that were each fetched once. The readers sent their next request without a pause. The 32-core host had a load
of about 140 from other programs, and each row was measured once.

| Connections that read certificates | Pipelined requests on each | Certificates a second | Downloads | Time of a download |
|---|---|---|---|---|
| 0 | | 0 | 8 | 0.13 to 0.23 s |
| 64 | 1 | 2,187 | 8 | 0.29 to 0.56 s |
| 1,000 | 1 | 3,306 | 8 | 1.2 to 3.1 s |
| 64 | 16 | 3,339 | 7 | 1.4 to 2.4 s |
| 1,000 | 16 | 5,074 | 2 | 3.6 and 12.9 s |

All 33 downloads returned their full length. A node serves its API from one thread, on which connections take turns, so a download slows with the number of busy connections,
which is limited to 1,280. Nothing was changed.
