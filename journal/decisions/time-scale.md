# One time scale

## Problem

Version 0.2.0 had four defaults in absolute time: `network.time_scale = 10`, a median cost of 172 ms, 2 ms of clock skew
and unscaled CPU work. A 12 s slot therefore had a tenfold network and prover, and a 1.2 s slot had signatures and fsync
ten times too slow. With a `split-view` in every fourth of 80 slots, 1,000 validators and a 98% deadline, the outcomes of
17 slots differed between the two slot lengths, and 9 slots were empty at 1.2 s against none at 12 s.

## Options

| Option | Result |
|---|---|
| Let `network.time_scale` scale everything | Changes the meaning of a key that users set to slow the links alone. Rejected. |
| Compute absent keys after loading | `--set prover.cost.lognormal.sigma=0.5` needs the default's table before the slot is known. Used only for the two factors. |
| Shares as defaults | 172 ms is 14.333...% of the slot, and a share cannot be negative for `clock-offset`. |
| A ratio of durations, `"1.72s/12s"` | Exact, signed, and in the terms that papers use. Chosen. |

The recorded scenario omits the two factors unless they were set. Otherwise running it again with another slot would
scale the prover but not the links, which is the original fault. Version 0.2.0 recorded all four keys, so its runs need
no migration.

## Scaling the defaults was not enough

With only that change, the 1.2 s and 12 s runs of every built-in scenario diverged by slot 12 at 32 validators, and 14 of
the 50 outcomes of `gossip-overload` differed. Four draws were seeded with a time in nanoseconds: the sampled retrieval,
the first validator of a rebuild, mesh peers and disk damage. `Config::get_time_counter` counts thousandths of a slot
instead. The work factor also had 12 fractional bits, in which 0.1 is 0.15% too low; it is now a float.

After that, the split-view case, `standard`, `prover-killer`, `real-time-prover` and `third-down` (60 to 80 slots, 1,000
validators) had equal counts and outcomes, and times within 0.5 us. We had expected rounding to make such runs diverge
at once.

## Rounding

Under mesh gossip it does. Of 12 seeds at 16 validators, `gossip-overload` diverged in 3, with 1 to 5 different outcomes,
and `announced` with the default payloads in 8, with equal outcomes. The five scenarios with `segmented` diverged in
none of 60 runs. Rounding errors reach 1 to 2 us in a saturated queue; that they swap two events is our reading, and no
single swap was traced.

The test at first accepted three equal seeds in eight under mesh gossip, which would also have passed an unscaled time
that matters in half of the seeds. Two designs are exact:

| Design | Result |
|---|---|
| Simulate only 12 s slots and convert the results | Makes the test vacuous, and puts a second time unit into the evidence. Rejected. |
| Round each computed duration of a 12 s run to 10 ns | Chosen. We had feared that it must reach every timer; it took about a dozen sites. |

Rounding down to 10 ns gives exactly ten times what the 1.2 s run gets by rounding down to 1 ns. The sites are the link's
latencies and transmission times, CPU work, proving, clock skew, three random delays and the nodes' estimates of upload
times. No other change was needed, which confirms the reading: all 60 seeds of every case of
`crates/virtual/tests/time_scale.rs` then had equal rows, `gossip-overload` and `announced` included. The test requires
eight of eight.
