# Batch systems and unusual disks

**Found by.** Independent tests by models, two of them on Slurm 22.05.8.

| Symptom | Cause | Fix |
|---|---|---|
| `scancel` left no results | SIGTERM ended the guide's shell, and Slurm then killed the rest | The scripts use `exec` |
| The launcher started too many hosts | `srun` prefers the job's task count to `--ntasks-per-node` | The guide passes `--ntasks` |
| SIGUSR1 killed a run | It had its default action | SIGUSR1 and SIGUSR2 are ignored, and the nodes inherit that |
| A run on tmpfs passed the preflight | Disk and memory were compared separately | Files on tmpfs and ramfs count as memory too |
| ramfs was refused with "has 0 B" | A total of 0 blocks means an unknown size | No limit applies then |

Treating SIGUSR1 as an interrupt was the other option. A warning comes minutes before the limit, and the SIGTERM that follows already writes the results, so
stopping early would only waste those minutes. The fixes were checked against a mock of Slurm, not against Slurm itself.
