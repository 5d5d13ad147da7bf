# A replay discarded the stores of a later generation

**Symptom.** A backup was extracted over a resumed run. `resume` had refused that, but now it renamed all nine stores and replayed, without the inputs since the backup.

**Cause.** Only the limit of a third on the losses had refused it, and a replay has no such limit. The simulation excused it, because every log was an old copy.
With a check of the stores, it fails 15 of 10,000 histories.

| Option | Result |
|---|---|
| Refuse one foreign store. | A single store from a resumed copy would stop the run. |
| Refuse a third, unless a running process knows the lineage. | It failed in the simulation. A running coordinator had missed the start of its own generation. |
| Count only the stores of each host's own nodes. | It failed too, because the nodes had moved in the lost generation. |
| **Always refuse a third, on whichever host they are.** | Chosen. The user can delete stores that really are foreign. |

**Tests.** `third_of_foreign_stores_is_refused_until_it_is_deleted`, `refusal_names_its_cause_and_changes_no_file`.
