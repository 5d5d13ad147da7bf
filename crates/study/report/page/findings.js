// Violations, stalls and excesses of the fault model: their lanes, sentences and tables.

const PROMISES = {
  agreement: "Every honest node reports the same state for a saved block.",
  validity: "No state is accepted without a valid, on-time proof and an available payload.",
  availability: "Proven payloads stay retrievable with a third of the nodes down.",
  order: "Clients see states in slot order, with no gap and no rollback.",
  recovery: "A restarted node catches up to the same states.",
};

const VIOLATION_COLOR = "#a63d00";
const STALL_LANE = "finality stalled";
const EXCESS_LANE = "fault model exceeded";
const UNKNOWN_CAUSE = "the cause was not recorded";
const getViolationLane = (promise) => `violation: ${promise}`;
const FINDING_LANES = [
  ...Object.keys(PROMISES).map((promise) => ({ label: getViolationLane(promise), color: VIOLATION_COLOR })),
  { label: STALL_LANE, color: COLORS.orange },
  { label: EXCESS_LANE, color: COLORS.green },
  { label: MARKED_LANE, color: COLORS.black },
];

function createStall([first_slot, last_slot], { cause = null, message = UNKNOWN_CAUSE, faults = "" } = {}) {
  return { first_slot, last_slot, slot_count: last_slot - first_slot + 1, cause, message, faults };
}

/** A summary of version 0.3.0 has the causes of the first 200 stalls, and of the later ones only the last range. */
function listStalls(stalls, { ranges, last_range }) {
  const knownRanges = [...ranges, ...(last_range ? [last_range] : [])];
  const unlistedRanges = knownRanges.filter(
    ([first], index) => first > Math.max(stalls.at(-1)?.last_slot ?? 0, knownRanges[index - 1]?.[1] ?? 0),
  );
  return [
    ...stalls.map((stall) => createStall([stall.first_slot, stall.last_slot], stall)),
    ...unlistedRanges.map((range) => createStall(range)),
  ];
}

/** A summary of format version 1 lists only the first violation, and no cause of a stall or an excess. */
function listFindings({ promises, stalls, finality_stalls, fault_model_excesses, fault_model_exceeded_in_slot }) {
  const listViolations = ([promise, { violations, first_violation }]) =>
    (violations.length > 0 ? violations : [first_violation ?? []].flat()).map((found) => ({ ...found, promise }));
  const first_slot = fault_model_exceeded_in_slot ?? null;
  const message = "a third or more of the validators were faulty";
  const firstExcess =
    first_slot === null ? [] : [{ first_slot, message, slots: { ranges: [[first_slot, first_slot]] } }];
  return {
    violations: d3.sort(Object.entries(promises).flatMap(listViolations), ({ slot }) => slot),
    stalls: listStalls(stalls, finality_stalls),
    excesses: fault_model_excesses.length > 0 ? fault_model_excesses : firstExcess,
  };
}

/** Versions up to 0.4.0 listed this many violated slots of a promise. */
const OLD_VIOLATION_LIMIT = 1000;

/** Returns each list that an earlier version truncated, with its `lastSlot` and a `message` that says so. */
function listTruncations({ promises = {}, fault_model_excesses = [] }, { program_version }) {
  const createTruncation = (subject, lastSlot) => ({
    lastSlot,
    message: `Version ${program_version} did not list ${subject} after slot ${formatNumber(lastSlot)}, so a later slot may have one.`,
  });
  const isTruncated = ({ violations, violation_count }) =>
    /^0\.[0-4]\./.test(program_version) &&
    violations.length === OLD_VIOLATION_LIMIT &&
    violation_count > violations.length;
  return [
    ...Object.entries(promises)
      .filter(([, result]) => isTruncated(result))
      .map(([name, { violations }]) => createTruncation(`violations of ${name}`, violations.at(-1).slot)),
    ...fault_model_excesses
      .filter(({ slots }) => slots.range_count > slots.ranges.length)
      .map(({ slots }) => createTruncation("excesses of the fault model", slots.ranges.at(-1)[1])),
  ];
}

/** Returns what the checker has found, from the summary or during a live run, with the lanes of each slot. */
function collectFindings({ summary, findings, columns, parameters, manifest, omitted_row_count }) {
  const source = summary ?? findings;
  const lists = source ? listFindings(source) : { violations: [], stalls: [], excesses: [] };
  const slotLanes = new Map();
  const addRange = (lane, first, last = first) => {
    for (let slot = first; slot <= Math.min(last, parameters.slot_count); slot++) {
      slotLanes.set(slot, (slotLanes.get(slot) ?? new Set()).add(lane));
    }
  };
  lists.violations.forEach(({ promise, slot }) => addRange(getViolationLane(promise), slot));
  // The list of violations is bounded, and the rows are not.
  columns.reason.forEach(
    (reason, index) => reason === "late-proof-accepted" && addRange(getViolationLane("validity"), index + 1),
  );
  lists.stalls.forEach((stall) => addRange(STALL_LANE, stall.first_slot, stall.last_slot));
  lists.excesses.flatMap(({ slots }) => slots.ranges).forEach((range) => addRange(EXCESS_LANE, ...range));
  const marks = [...columns.unplanned_failure];
  const pendingMarks = collectPendingMarks(source?.unplanned_failures ?? [], marks.length + omitted_row_count);
  pendingMarks.forEach((kinds, slot) => (marks[slot - 1] = kinds));
  marks.forEach((kinds, index) => kinds && addRange(MARKED_LANE, index + 1));
  return {
    promises: {},
    unplanned_failures: [],
    ...source,
    ...lists,
    slotLanes,
    marks,
    pendingMarkCount: pendingMarks.size,
    truncations: listTruncations(source ?? {}, manifest),
  };
}

function createSlotLink(slot, showSlot, lastSlot = slot) {
  const text =
    lastSlot > slot ? `Slots ${formatNumber(slot)} to ${formatNumber(lastSlot)}` : `Slot ${formatNumber(slot)}`;
  return createButton(text, () => showSlot(slot), { className: "slot-link" });
}

function describeStalls({ findings: { finality_stalls: totals, stalls }, state, ended_slot }, showSlot) {
  if (stalls.length === 0) return [];
  const createStallText = (text, { first_slot, last_slot, message }) => [
    `${text}${message}. `,
    createSlotLink(first_slot, showSlot, last_slot),
  ];
  const latest = stalls.at(-1);
  const longest = stalls.find((stall) => stall.slot_count === totals.longest_range_slots);
  // The findings can be one slot behind the evidence.
  const isOpen = state === "live" && latest.last_slot >= ended_slot - 1;
  const total = `Finality stalled ${formatCount(totals.range_count, "time")}, for at most ${formatCount(totals.longest_range_slots, "slot")}: `;
  return [
    isOpen && createStallText(`Finality is stalled, for ${formatCount(latest.slot_count, "slot")} so far: `, latest),
    (!isOpen || stalls.length > 1) && (longest ? createStallText(total, longest) : `${total}${UNKNOWN_CAUSE}.`),
  ];
}

/** Returns the verdict's paragraphs on lost payloads, the fault model and stalls. */
function describeFindings(run, showSlot) {
  const { lost_payload_count, excesses, truncations } = run.findings;
  return [
    lost_payload_count > 0 &&
      `Lost: ${formatCount(lost_payload_count, "proven payload")}, which the remaining shards could not rebuild.`,
    ...excesses.map(({ first_slot, message }) => [
      `The fault model was exceeded: ${message}. `,
      createSlotLink(first_slot, showSlot),
    ]),
    ...truncations.map(({ message }) => message),
    ...describeStalls(run, showSlot),
  ];
}

function describeSlotFindings({ violations, stalls, excesses, marks, truncations }, slot) {
  const isInRange = ([first, last]) => slot >= first && slot <= last;
  const describeStall = ({ first_slot, last_slot, message }) =>
    `Finality stalled from slot ${formatNumber(first_slot)} to ${formatNumber(last_slot)}: ${message}.`;
  return [
    ...describeMarks(marks[slot - 1]),
    ...truncations.filter(({ lastSlot }) => slot > lastSlot).map(({ message }) => message),
    ...violations
      .filter((found) => found.slot === slot)
      .map(({ promise, message }) => `Violation of ${promise}: ${message}.`),
    ...stalls.filter((stall) => isInRange([stall.first_slot, stall.last_slot])).map(describeStall),
    ...excesses
      .filter(({ slots }) => slots.ranges.some(isInRange))
      .map(
        ({ first_slot, message }) =>
          `The fault model was exceeded, first in slot ${formatNumber(first_slot)}: ${message}.`,
      ),
  ];
}

/** Returns a section with the tables of violations, unplanned failures and stalls, or nothing if all are empty. */
function createFindingSections({ findings, parameters }, showSlot) {
  const { promises, violations, unplanned_failures, stalls, finality_stalls } = findings;
  const violationCount = d3.sum(Object.values(promises), (promise) => promise.violation_count);
  const tables = [
    {
      id: "violations",
      title: "Violations",
      caption: `${formatCount(violationCount, "violation")} in total. The table has the first of each promise in each slot.`,
      rows: violations,
      columns: [
        { title: "Slot", getValue: ({ slot }) => createSlotLink(slot, showSlot), getSortValue: ({ slot }) => slot },
        defineTextColumn("Promise", "promise"),
        defineTextColumn("Finding", "message"),
      ],
    },
    defineFailureTable(unplanned_failures, parameters, showSlot),
    {
      id: "stalls",
      title: "Finality stalls",
      caption:
        finality_stalls?.range_count > stalls.length &&
        `This run recorded only ${stalls.length} of its ${formatCount(finality_stalls.range_count, "stall")}.`,
      rows: stalls,
      columns: [
        {
          title: "Slots",
          getValue: (stall) => createSlotLink(stall.first_slot, showSlot, stall.last_slot),
          getSortValue: (stall) => stall.first_slot,
        },
        defineNumberColumn("Length", "slot_count"),
        defineTextColumn("Cause", "message"),
        defineTextColumn("Injected faults", "faults"),
      ],
    },
  ].filter(({ rows }) => rows.length > 0);
  const figures = tables.map((table) => createTable({ ...table, isWide: true }));
  return figures.length > 0 ? [createSection("Findings", createFigureGrid(figures))] : [];
}
