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

## Cases and limits of a recovery in 0.6.0

Each recovery begins a new *generation*, to which only the coordinator admits a host. `/v1/generations` lists them.

| Event | Reaction on the protocol clock |
|---|---|
| A host is stopped or cut off, and returns within `--failover-timeout`. | The clock waits, and the run continues unchanged. |
| `slotsim host` is started again in that time. | The run replays from its last checkpoint. |
| A host does not answer for `--failover-timeout`. | Its nodes move to the other hosts, and the run replays. Each needs memory, disk space and one port there. `endpoints.json` follows them. |
| Two hosts cannot reach each other for that long. | The host with more broken links counts as lost. |
| A host returns after its nodes have moved. | It stops its nodes and exits. |
| The coordinator is lost. | The clock waits for another one. |
| A second coordinator resumes the run. | The first one exits. |

Up to five hosts keep the run's log of generations and inputs, together with the coordinator if their number is even. A generation
needs a majority of them. If most of them have restarted, it needs every host. Otherwise the run waits until `resume --lost-hosts` declares the others dead.

If a part is lost, every node restarts from its disk, which disturbs the run. The lost, unrepaired and Byzantine
validators must then be fewer than a third, together with those that a fault will wipe later.

If the hosts have stopped too, start them yourself or add a launcher and `--host-directory`. A standby needs those options too, to replace failed hosts.
Hosts that keep their data in the run directory lose it with that directory.

A standby takes over once the hosts have had no coordinator for `--failover-timeout`. It writes nothing to its directory before that. It exits with 0
when the hosts have been gone for `--host-timeout`. A run may have several standbys.

An old copy of the run directory works without `--bundle`, unless it is from another timeline. If `resume` has changed the addresses since the copy
was made, pass the same `--hosts` and `--first-port` again.

- A service takes 4,096 connections and requests of 64 MiB.
- A copied run directory is recognized by its inode number and the times of `launcher.json`. Pass `--launcher` or `--no-launcher` for one that you do not trust.
- If a hypervisor pauses a host beyond its failover and also stops `CLOCK_BOOTTIME`, that host's nodes can report an old `run_time_ms` for up to 2.5 s.
