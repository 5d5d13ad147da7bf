# The memory estimate omitted the replay after `resume`

**Found by.** A review of the preflight, by a model.

**Symptom.** We killed runs in slot 60 or 62, resumed them, and sampled `RssAnon` plus `VmPTE` of all processes, in one run each. Values are in GB.

| Validators + builders | Payloads | Peak before | Peak after `resume` | Old estimate | New estimate |
|---|---|---|---|---|---|
| 3 + 1 | 8 MB | 0.74 | 1.21 | 0.78 | 1.26 |
| 3 + 2 | 8 MB | 0.86 | 1.24 | 0.93 | 1.41 |
| 16 + 2 | 8 MB | 1.20 | 1.66 | 1.48 | 1.96 |
| 16 + 8 | 8 MB | 1.69 | 2.36 | 2.38 | 2.86 |
| 4 + 40 | 2 MB | 1.46 | 1.61 | 2.69 | 2.81 |
| 50 + 8 | 2 MB | 0.91 | 1.27 | 1.34 | 1.46 |

**Cause.** A restarted builder replays the payloads since its own snapshot, up to 64. The estimate counted replays only for a scheduled crash.

**Fix.** The excess does not grow with the number of builders, so every run counts at least 60 payloads for all of them together. Counting them only at `resume`
would have refused a run that had started on the same machine.

**Where else.** The address space and each of several hosts use the same estimate.

**Test.** `estimate_covers_the_measured_peaks_with_large_shards_and_replaying_builders` has three of these runs. It was not run without the fix; the old estimates are from `preflight.json`.

**Cost.** A run needs 120 MB more free memory with payloads of 2 MB. The largest ratio of an estimate to a measured peak rises from 2.1 to 2.2.
