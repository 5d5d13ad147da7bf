"""The benchmark's cases, as arguments of `slotsim run`."""

from dataclasses import dataclass, field

from .host import BenchmarkError

# These cases run the built-in scenario of their name.
SCENARIO_NAMES = ["standard", "prover-killer", "noop-run", "partition"]
CASE_NAMES = [
    *SCENARIO_NAMES,
    "standard-clients",
    "plain",
    "clients",
    "deadline",
    "failover",
    "repair",
    "shortest-slot",
]

# The defaults of a scenario that are not shares of the slot.
STANDARD_SLOT_MS = 1200
STANDARD_TIME_SCALE = 10
STANDARD_PROVING_COST_MS = 172
STANDARD_CLOCK_SKEW_MS = 2

KILL_PHASE_SLOT_COUNT = 3
CATCH_UP_PHASE_SLOT_COUNT = 10
MIN_FAILOVER_SLOT_COUNT = 30
# The clients' final audit takes wall time, in which this many times more slots pass on the `fast` clock.
FAST_AUDIT_FACTOR = 3


@dataclass
class Workload:
    """The options that apply to every case."""

    slot_count: int
    validator_count: int
    client_count: int
    slot_lengths_ms: list[int]
    clock: str
    overrides: list[str]


@dataclass
class Case:
    name: str
    scenario: str
    slot_count: int
    overrides: list[str]
    client_count: int = 0
    # The ranges of slots that are also reported separately, by name.
    phases: dict[str, range] = field(default_factory=dict)
    is_scaled: bool = False


def create_failover(slot_count: int) -> tuple[str, dict[str, range]]:
    """Returns the override that kills a tenth of the validators and the leading builder, and the phases."""
    if slot_count < MIN_FAILOVER_SLOT_COUNT:
        raise BenchmarkError(f"--slots is {slot_count}; `failover` needs at least {MIN_FAILOVER_SLOT_COUNT}")
    kill_slot, restart_slot = slot_count // 4 + 1, slot_count * 3 // 5 + 1
    # At a tenth of the slot, the payload is in transit and the previous block is not saved yet.
    fault = (
        'faults=[{ kind = "crash", validators = "random:10%", builders = "0", '
        f'slots = "{kill_slot}-{restart_slot - 1}", offset = "10%" }}]'
    )
    down_slot, recovered_slot = kill_slot + KILL_PHASE_SLOT_COUNT, restart_slot + CATCH_UP_PHASE_SLOT_COUNT
    return fault, {
        "before": range(2, kill_slot),
        "kill": range(kill_slot, down_slot),
        "down": range(down_slot, restart_slot),
        "catch-up": range(restart_slot, recovered_slot),
        "after": range(recovered_slot, slot_count + 2),
    }


def scale_timing(slot_ms: int) -> list[str]:
    """Returns the overrides that scale every modelled duration by `slot_ms / STANDARD_SLOT_MS`."""
    factor = slot_ms / STANDARD_SLOT_MS
    return [
        f"timing.slot={slot_ms}ms",
        f"timing.clock_skew={STANDARD_CLOCK_SKEW_MS * factor:.3f}ms",
        f"prover.cost.lognormal.median={STANDARD_PROVING_COST_MS * factor:.3f}ms",
        f"network.time_scale={STANDARD_TIME_SCALE / factor:.6f}",
    ]


def create_cases(name: str, workload: Workload) -> list[Case]:
    """Returns the cases of `name`: one for each slot length of `shortest-slot`, and otherwise one."""
    slot_count = workload.slot_count
    overrides = [f"validators.count={workload.validator_count}", *workload.overrides]
    # The clients' final audit fetches every payload again, and must end before the nodes stop.
    audit_override = f"extra_slots={(12 + slot_count // 10) * (FAST_AUDIT_FACTOR if workload.clock == 'fast' else 1)}"
    match name:
        case _ if name in SCENARIO_NAMES:
            return [Case(name, name, slot_count, overrides)]
        case "standard-clients":
            return [Case(name, "standard", slot_count, [audit_override, *overrides], workload.client_count)]
        case "plain":
            return [Case(name, "max-payload", slot_count, overrides)]
        case "clients":
            return [Case(name, "max-payload", slot_count, [audit_override, *overrides], workload.client_count)]
        case "deadline":
            return [Case(name, "prover-killer", slot_count, ["payload.size=2MB", *overrides])]
        case "failover":
            fault, phases = create_failover(slot_count)
            overrides = [audit_override, fault, *overrides]
            return [Case(name, "max-payload", slot_count, overrides, workload.client_count, phases)]
        case "repair":
            fault = f'{{ kind = "crash", validators = "random:10%", slots = "{slot_count // 2 + 1}", disk = "empty" }}'
            return [Case(name, "max-payload", slot_count, [f"faults=[{fault}]", *overrides])]
        case "shortest-slot":
            return [
                Case(f"slot-{slot_ms}ms", "max-payload", slot_count, scale_timing(slot_ms) + overrides, is_scaled=True)
                for slot_ms in workload.slot_lengths_ms
            ]
    raise BenchmarkError(f"unknown case {name!r}")
