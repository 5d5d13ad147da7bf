# Resuming a run whose hosts have all stopped

**Problem.** A Slurm time limit sends SIGTERM, and later SIGKILL, to the coordinator and every host. Version 0.2.0 then advised
`resume`, which refused. A host that failed its preflight told nobody: under `srun --kill-on-bad-exit=0` the launcher stays
up, so the coordinator waited. With four hosts on loopback and `ulimit -n 100` on one, it was still waiting when it was killed
after 40 s. It now exits with that host's cause after 1.6 s.

## Choices

The alternatives were rejected by reading the code; none was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the clock continues | Each host reports the last time in its logs and its state; the coordinator publishes the maximum | The coordinator's own last time: hosts may run on for hours without it. Draining the events first: the event cursor is a time, and would run ahead of the new clock. |
| A host that finds no coordinator or peer | Waits | Using its stored start time after 3 s, as 0.2.0 did: hosts started before `resume` would count the gap as slots, and end the run for good |
| Hosts left from the previous attempt | `resume` asks each to exit and waits until none answers | Serving them a released plan: hosts that the user has just started would exit too |
| How a failure reaches the coordinator | The host sends it | Serving it for the coordinator to fetch: a host that cannot bind its port has nothing to serve on. Killing on a bad exit: one host would end a healthy run. |
| Absent host data | An error, unless `--lost-hosts` names the host | Starting empty, as a replacement does during a run: one wrong `--host-directory` would lose every disk |
| The recorded launcher | Run only in the directory that recorded it, by inode | Always running it: `resume` on a downloaded run would execute a stranger's command |

## Stops that looked like data loss

The audit repeats a read until the host answers or is lost, and then counts the shards as absent. If all hosts end during a
read, that writes a lost payload into the evidence, which `resume` keeps. A read that ends by an interruption, or while no
host answers, now fails the check before it records anything.

## Test

Four runs of 110 slots, with 16 validators on four loopback hosts and 1 MB payloads, were stopped 43 times at random moments,
start-up included: SIGTERM or SIGKILL of everything, hosts first, or the coordinator first. All four completed with the five
promises holding; their timing was invalid, on a busy machine. One stop fell into an audit read. A stop typically cost three
empty slots. After SIGTERM the coordinator exited within 4.3 s, well inside Slurm's default 30 s before SIGKILL.
