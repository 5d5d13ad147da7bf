# Memory and time of Reed-Solomon coding

## Problem

A live validator used 8 MB until it first encoded or rebuilt a payload. Over a soak the mean rose to 20-28 MB, with peaks of 44 MB.
`reed-solomon-simd` builds 8.4 MB of multiplication tables on first use and never frees them. Its work buffers hold whole shards:
6 MB to encode 2 MB for 1,000 validators, and 12 MB to decode. Each cached payload kept its bytes, its chunks and its recovery shards.

## Changes

1. **Stripes.** The library gets 512 bytes of each shard at a time, so its work buffer is 0.5 MB, or 1 MB for decoding.
2. **One locator polynomial.** The decoder evaluates it on 65,536 points in every call, which is now every stripe. `Engine::eval_poly`
   has no `self`, so a thread-local variable holds the last result until the decoder is dropped.
3. **GFNI.** A product with a constant is two `vgf2p8affineqb` and a shuffle for 64 bytes. A constant's matrices are the XOR of those
   of its two bytes, so 16 kB of tables suffice. The library's tables are private to its engines and cannot be filled lazily, and
   its only engine without them is scalar. Other CPUs keep the default engine and its tables.
4. **Chunks only.** An encoded or rebuilt payload discards its shards. A validator requests only its own, which costs one more
   encoding, as before. A request for a second index, which only a builder makes, restores all shards. A built payload keeps its
   shards, so the winning builder no longer encodes twice.

## Measurements

`cargo run --release -p slotsim-backend --example payload_memory` runs each operation in a fresh process, on 2 MB and 1,000 validators.
Encode and rebuild include the chunks and one recovery shard, as on a validator. Times are thread CPU time, as the range of three
interleaved rounds, on an AMD Zen 5 host with a load average of 160 to 260, so differences below a third are noise. Memory is the
growth of the process, and repeats within 0.2 MB. "Cached" is with the payload alive, and "evicted" is after it is dropped.

The rows between the first and the last came from temporary switches in the final code. "None" differs from "before" by holding
all shards in one buffer.

| Rebuild from every third shard | First (ms) | Steady (ms) | Peak (MB) | Cached (MB) | Evicted (MB) |
|---|---|---|---|---|---|
| Before | 43-100 | 23-47 | 23.7 | 17.4 | 9.0 |
| None | 58-64 | 23-37 | 23.4 | 17.1 | 9.0 |
| 1 | 46-52 | 23-27 | 18.3 | 17.1 | 9.0 |
| 1 and 2 | 30-43 | 13-19 | 18.2 | 17.1 | 9.0 |
| 3 | 29-37 | 20-28 | 15.0 | 8.7 | 0.6 |
| 1, 2 and 4, as on a CPU without GFNI | 35-44 | 16-22 | 18.4 | 11.1 | 9.0 |
| 1, 2 and 3 | 23-24 | 15-16 | 9.8 | 8.7 | 0.6 |
| All | 24-30 | 12-17 | 9.8 | 2.7 | 0.6 |

| Encode | First (ms) | Steady (ms) | Peak (MB) | Cached (MB) | Evicted (MB) |
|---|---|---|---|---|---|
| Before | 28-37 | 8-11 | 23.5 | 17.2 | 8.8 |
| None | 35-36 | 8-10 | 23.0 | 16.9 | 8.8 |
| 1 | 27-32 | 6-8 | 17.3 | 16.9 | 8.8 |
| 3 | 17-18 | 6-7 | 14.6 | 8.5 | 0.4 |
| 1 and 4, as on a CPU without GFNI | 32-34 | 11-12 | 17.5 | 10.9 | 8.8 |
| 1 and 3 | 13-15 | 6-7 | 9.0 | 8.5 | 0.4 |
| All | 14-16 | 7-8 | 9.1 | 2.5 | 0.4 |

| A builder's generation and encoding | First (ms) | Steady (ms) | Peak (MB) | Cached (MB) | Evicted (MB) |
|---|---|---|---|---|---|
| Before | 22-31 | 8-10 | 17.1 | 17.0 | 15.0 |
| All | 15-17 | 6-11 | 9.0 | 6.5 | 0.4 |

Stripes of 128, 256, 512 and 1,024 bytes rebuild in 18-26, 16-18, 12-17 and 16-20 ms, with peaks of 9.1 to 11.0 MB.

## Wrong guesses and limits

- Stripes and GFNI were expected to speed up the builders, and there is no measurable gain. In a profile of 42 calls the transforms
  fell from 625 samples to 246, but copying rose from 160 to 234, and hashing and generation take 1,000.
- Stripes without change 2 gain little time on a rebuild.
- The peak is the 6 MB of shards beside the 2 MB payload. A leaf hash needs a whole shard, and hashing stripe by stripe would
  lose BLAKE3's parallel blocks. That was not built.
- The preflight's estimate for a validator never included the tables or the buffers, so it is unchanged.
