// Unplanned failures, and the slots that they mark.

const MARKED_LANE = "marked: unplanned failure";

/** Returns the verdict's sentences on unplanned failures, and on a host whose delay invalidates the timing. */
function describeFailures({
  summary,
  findings: { unplanned_failures, pendingMarkCount },
  statistics: { marked_slots },
}) {
  const counts = d3.rollups(
    unplanned_failures,
    (group) => group.length,
    ({ kind }) => kind,
  );
  const overloadedCount = summary?.timing_valid === false ? summary.host_overloaded_slots.slot_count : 0;
  const markedCount = marked_slots.slot_count + pendingMarkCount;
  const marks =
    markedCount > 0
      ? `They marked ${formatCount(markedCount, "slot")}, which shares, reasons and percentiles leave out.`
      : "They marked no slot.";
  return [
    counts.length > 0 &&
      `Unplanned failures: ${counts.map(([kind, count]) => `${formatNumber(count)} ${kind}`).join(", ")}. ${marks}`,
    Number.isInteger(summary?.disturbed_from_slot) &&
      `From slot ${formatNumber(summary.disturbed_from_slot)} on, any row can differ from an undisturbed run.`,
    overloadedCount > 0 &&
      (marked_slots.slot_count > 0
        ? `The host's added delay distorted ${formatCount(overloadedCount, "other slot")}.`
        : `${summary.complete ? "Timing is invalid: the" : "The"} host was overloaded in ${formatCount(overloadedCount, "slot")}.`),
  ];
}

/** Maps each marked slot after `rowCount`, which has no row, to the value that its `unplanned_failure` column will have. */
function collectPendingMarks(failures, rowCount) {
  const marks = failures.flatMap(({ kind, marked_slots }) =>
    marked_slots.ranges.flatMap(([first, last]) =>
      d3.range(Math.max(first, rowCount + 1), last + 1).map((slot) => ({ slot, kind })),
    ),
  );
  const joinKinds = (group) => [...new Set(group.map(({ kind }) => kind))].join("+");
  return d3.rollup(marks, joinKinds, ({ slot }) => slot);
}

function describeMarks(kinds) {
  return kinds ? [`This slot is in the outage of an unplanned failure: ${kinds.replaceAll("+", ", ")}.`] : [];
}

/** Returns whether shares and percentiles include the row with `index`: it is neither marked nor in the warm-up. */
function isMeasuredRow({ statistics, columns }, index) {
  return !columns.unplanned_failure[index] && columns.slot[index] > (statistics.warmup_slots ?? 0);
}

/** Returns the counts of the measured slots with each outcome, of those with an accepted late proof, and of all. */
function countMeasuredSlots(run) {
  const { outcomes, marked_outcomes, marked_slots, warmup_outcomes = {}, late_proofs_accepted } = run.statistics;
  const countSlots = ([outcome, count]) => [
    outcome,
    count - marked_outcomes[outcome] - (warmup_outcomes[outcome] ?? 0),
  ];
  const isUnmeasuredLateProof = (reason, index) => reason === "late-proof-accepted" && !isMeasuredRow(run, index);
  return {
    outcomes: Object.fromEntries(Object.entries(outcomes).map(countSlots)),
    late_proofs_accepted: late_proofs_accepted - run.columns.reason.filter(isUnmeasuredLateProof).length,
    slotCount: run.row_count - marked_slots.slot_count - d3.sum(Object.values(warmup_outcomes)),
  };
}

const MAX_LISTED_NODE_COUNT = 8;

function defineFailureTable(failures, { validator_count }, showSlot) {
  const formatNode = (node) => (node < validator_count ? `validator ${node}` : `builder ${node - validator_count}`);
  const createRow = ({ marked_slots, nodes, ...failure }) => ({
    ...failure,
    nodes: nodes.length > MAX_LISTED_NODE_COUNT ? formatCount(nodes.length, "node") : nodes.map(formatNode).join(", "),
    marked_slot_count: marked_slots.slot_count,
  });
  return {
    id: "unplanned-failures",
    title: "Unplanned failures",
    caption: "Outages that no fault asked for. The promises are checked in the slots that they mark, too.",
    rows: failures.map(createRow),
    columns: [
      { title: "Slot", getValue: ({ slot }) => createSlotLink(slot, showSlot), getSortValue: ({ slot }) => slot },
      defineTextColumn("Kind", "kind"),
      defineTextColumn("Nodes", "nodes"),
      defineNumberColumn("Host", "host"),
      defineNumberColumn("Marked slots", "marked_slot_count"),
      defineNumberColumn("Wall seconds lost", "wall_seconds_lost"),
    ],
  };
}
