# Virtual engine: 100,000 validators, flat memory and the cost of CUBIC

All figures are CPU times on one thread of a machine with a load average near 300. Repeated runs differed by up to two times.

## 100,000 validators

Target: under 4 GB, with a time of at most N^1.15. **It was met** in a run of 8 slots without faults, and without pilots.

The first run did not finish those slots in 132 s, and took 8.8 GB. We expected signer sets in each node to be the cause, but nodes share those.
A block or a certificate has 12.5 kB of signers at that size, and goes to 316 relays. That takes 63 ms on a home uplink, against a relay timeout of 60 ms.
The proposer therefore retried with 6 and then 36 relays a group, behind its own first attempt. Its timeout is now at least twice the upload time of one attempt.
The next profile was mostly `Bitmap::subtract`, which worked bit by bit for each denial of a shard. We did not time the two changes apart.

| Validators | ms a slot | Peak memory |
|---|---|---|
| 1,000 | 16.3, 17.6, 19.0 | 29 MB |
| 10,000 | 160, 163, 224 | 180 MB |
| 30,000 | 827 | 518 MB |
| 100,000 | 2,775 | 2,055 MB |

That is N^1.10 from 1,000 to 100,000. `verify_aggregate` of the modelled backend is linear in N for each node, and has 5% of the samples at 100,000.

## Builders

After [the publisher's overload](../bugs/gossip-and-links/publisher-serves-every-builder.md) was fixed, 40 slots without faults took these times.

| Builders | 40 | 250 | 500 | 1,000 |
|---|---|---|---|---|
| ms a slot, three runs | 15.1, 17.4, 25.8 | 15.0, 22.1, 23.8 | 20.3, 29.5, 39.9 | 41.4, 55.8, 61.7 |

The cost for each builder is about 0.04 ms, and the profile has no function that is quadratic in them.

## Memory over the slots

Target: flat. **It was missed.** Old chunks of the chain now move to an unnamed file in the run's directory. With 7 validators and 32,000 slots:

| | Before | After |
|---|---|---|
| Growth between checkpoints | 1.4 kB a slot | About 0.3 kB a slot |
| At the last slot | 74 MB | 54 MB |
| Peak, after the last slot | 125 MB | 126 MB |

We had taken the chain for the whole growth. The checker's records remain, and a checkpoint reads the encoded chain back. The peak comes after the simulation,
while the final check, `slots.parquet` and the report are written. We did not find out which of them causes it.

## One thread

Target: 0.75 of the time of 0.5.0. **It was missed, and no change was aimed at it.** Before this work, 500 slots took 8.44 s against 8.90 s, started together on one core.
The profile is still flat: carrying out outputs has 14%, prefetching 14%, the event loop and the queue 11%, TCP 8% and the allocator 4%. No handler has 4%.
Another allocator would also replace that of the live nodes, which share the executable.

## CUBIC

Target: 1.2 times the time of `reno`, and then the default. **It was missed, so `reno` stays the default.** One pair of runs of 200 slots took 35.6 against 13.2 ms.

CUBIC has 58,200 events a slot against 38,000, and 64 MB against 43. `pop_socket_queues` and its heap have 27% of the samples, so even a free scheduler of flights would leave about twice the time.
A home uplink sends a chunk in six flights, and each needs an event because a later message can still delay it.
Sending flights lazily, and waking only at a lower bound of a message's last flight, would remove most of those events. We did not build it.
As the default, CUBIC would also lose [the segments](parallel-segments.md#limits).
