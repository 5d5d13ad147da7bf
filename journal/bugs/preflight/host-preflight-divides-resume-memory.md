# A host's memory estimate had only a share of the replay after `resume`

**Found by.** A test of the preflight, by a model.

**Symptom.** With 8 hosts, 8 validators, 8 builders and payloads of 8 MB, each host estimated 541 MB. We killed the run in slot 60 and resumed it.
In four runs, the largest host peaked at 602 to 631 MB of `RssAnon` plus `VmPTE`.

**Cause.** [The 60 payloads for the replay](restore-preflight-omits-resume.md) were divided among all builders of the run, although one builder alone can need them all.

**Fix.** Each host with a builder counts all 60, which gives 961 MB. Twenty for each builder gave 641 MB, too close to the peaks.

**Where else.** The estimate for one machine is unchanged.

**Test.** `estimate_covers_the_measured_peak_of_one_of_eight_hosts_after_resume`. It was not run without the fix; the old estimate is from `preflight.json`.

**Cost.** With payloads of 2 MB, one of several hosts needs up to 120 MB more free memory.
