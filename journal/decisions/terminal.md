# Closed terminals and Ctrl-Z

## Closed output

Rust's print macros panic when a write fails. Ctrl-C through `tee`, or a terminal that closed after `disown`, therefore aborted
a run before it wrote its summary.

| Option | Result |
|---|---|
| Restore the default action of SIGPIPE | The process still dies without results. |
| Ignore only `EPIPE` | A closed terminal returns `EIO`. |
| New macro names at every call | The next `eprintln!` brings the fault back. |
| Replace the macros for the whole crate (chosen) | No call changes. `scenarios`, whose output is its result, still reports a full disk. |

A launcher shares the coordinator's streams, so it starts with SIGPIPE ignored. SIGHUP is ignored too. Treating it like Ctrl-C
would also leave results, but would let a dropped SSH connection interrupt a run of hours.

## Ctrl-Z

The agent and the nodes have their own process groups, so that Ctrl-C reaches only the coordinator. SIGTSTP missed them too.

| Option | Result |
|---|---|
| One process group | The shell's SIGCONT would wake the nodes that a `pause` fault holds. |
| An event in the agent's loop | It needs a handshake with the coordinator, and does nothing before and after that loop. |
| Stop the process tree, parents first (chosen) | It skips the processes that are already stopped, and so needs no knowledge of faults. |

Only the chosen options were built. A `slotsim host` in a terminal is both the root of the tree and the agent, so a lock keeps it
from starting or pausing a node meanwhile. Launchers such as `srun` are not stopped, because their connections could time out.

In an interactive bash on a pseudo-terminal, we pressed Ctrl-Z for 8 s in a run of 20 slots, then ran `bg` and `disown` and closed
the terminal. All 20 nodes stopped, and all 20 slots were proven. With `--clock wall`, 7 were empty and the timing was invalid.

## The signals in 0.6.0

This table applies to `run`, `resume`, `fork` and `sweep`.

| Event | Effect |
|---|---|
| Ctrl-C or SIGTERM | The command stops the nodes, writes results marked incomplete and exits with 3. Another one, at least a second later, exits at once. |
| Ctrl-Z | The command stops, with every node that it has started on this machine. `fg` or `bg` continues them, and a `pause` fault stays in effect. Under `--clock wall` the slots in between are lost, and the run is disturbed. |
| SIGHUP, or a closed terminal or pipe | The command finishes with its usual files and exit status, and discards the text that it cannot print. It needs no `nohup`. |
| SIGUSR1, SIGUSR2 | They are ignored, because batch systems send them as warnings. |

`slotsim host` treats Ctrl-Z, SIGHUP and closed output in the same way.
