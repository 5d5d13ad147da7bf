// The tasks of a live run in segments, on the wall clock.

/** The parts of an attempt in order, each with the phases of segments.csv that it covers. */
const ATTEMPT_PARTS = [
  { label: "start", color: COLORS.skyBlue, phases: ["fetch", "expand", "start"] },
  { label: "slots", color: COLORS.blue, phases: ["run"] },
  { label: "stop and report", color: COLORS.green, phases: ["stop", "report", "upload"] },
];
/** An attempt with one of these outcomes is one bar, because its work does not count. */
const UNUSED_ATTEMPTS = [
  { label: "failed or lost", color: COLORS.vermillion, outcomes: ["failed", "lost"] },
  { label: "rejected", color: COLORS.purple, outcomes: ["rejected", "unanswered"] },
  { label: "duplicate or cancelled", color: COLORS.gray, outcomes: ["duplicate", "cancelled"] },
];
const MAX_LABELLED_LANE_COUNT = 32;
const LAST_ATTEMPT_COUNT = 10;

/** Returns the rows of segments.csv that have their times. */
function parseAttempts(text) {
  const [header = [], ...lines] = d3.csvParseRows(text);
  const parseCell = (name, cell) => (!cell ? null : /_(s|slot|count|percent)$/.test(name) ? Number(cell) : cell);
  return lines
    .map((cells) => Object.fromEntries(header.map((name, index) => [name, parseCell(name, cells[index])])))
    .filter((attempt) => Number.isFinite(attempt.started_at_s) && Number.isFinite(attempt.ended_at_s));
}

/** Gives the attempts of each worker the fewest lanes in which none overlap. Returns a list of attempts for each lane. */
function assignLanes(attempts) {
  const workers = d3.groups(
    d3.sort(attempts, (attempt) => attempt.started_at_s),
    (attempt) => String(attempt.worker),
  );
  workers.sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }));
  return workers.flatMap(([, workerAttempts]) => {
    const lanes = [];
    for (const attempt of workerAttempts) {
      const lane = lanes.find((lane) => lane.at(-1).ended_at_s <= attempt.started_at_s);
      if (lane) lane.push(attempt);
      else lanes.push([attempt]);
    }
    return lanes;
  });
}

function listAttemptBars(attempt, lane) {
  const seconds = formatNumber(attempt.ended_at_s - attempt.started_at_s);
  const title = `Slots ${attempt.first_slot}-${attempt.last_slot} on ${attempt.worker}\n${attempt.outcome} after ${seconds} s\n${attempt.error ?? ""}`;
  const unused = UNUSED_ATTEMPTS.find(({ outcomes }) => outcomes.includes(attempt.outcome));
  if (unused) return [{ ...unused, lane, title, start: attempt.started_at_s, end: attempt.ended_at_s }];
  // The phases end with the attempt, and the first part includes the time until the worker's process has started.
  const durations = ATTEMPT_PARTS.map(({ phases }) => d3.sum(phases, (phase) => attempt[`${phase}_s`]));
  const ends = durations.map((_, index) => attempt.ended_at_s - d3.sum(durations.slice(index + 1)));
  return ATTEMPT_PARTS.map((part, index) => ({
    ...part,
    lane,
    title,
    start: ends[index - 1] ?? attempt.started_at_s,
    end: ends[index],
  }));
}

/** Returns the times at which half, 90% and all of the slots with a result had it, each with a label. */
function listCompletionTimes(results) {
  const counts = d3.cumsum(results, (attempt) => attempt.last_slot - attempt.first_slot + 1);
  const findTime = (share) => results[counts.findIndex((count) => count >= share * counts.at(-1))].ended_at_s;
  return results.length > 0 ? [0.5, 0.9, 1].map((share) => [findTime(share), `${100 * share}%`]) : [];
}

function createAttemptFigure(attempts, results) {
  const lanes = assignLanes(attempts);
  const bars = lanes.flatMap((lane, index) => lane.flatMap((attempt) => listAttemptBars(attempt, index)));
  const legend = [...ATTEMPT_PARTS, ...UNUSED_ATTEMPTS]
    .filter(({ label }) => bars.some((bar) => bar.label === label))
    .map(({ label, color }) => ({ label, color, symbol: d3.symbolSquare }));
  const caption =
    "A bar is one attempt of a segment, and a gap is time in which the worker had no task. The lines show when that share of the slots had run; the time from 90% to 100% is the tail.";
  const options = {
    id: "segment-timeline",
    title: "Tasks of each worker",
    caption,
    isWide: true,
    rows: attempts,
    legend,
  };
  return createFigure(options, () => {
    const end = 1.03 * d3.max(attempts, (attempt) => attempt.checked_at_s ?? attempt.ended_at_s);
    const marginLeft = 140;
    const thresholds = layOutThresholds(
      listCompletionTimes(results),
      d3.scaleLinear([0, end], [0, WIDE_FIGURE_WIDTH - marginLeft - MARGIN_RIGHT]),
    );
    const firstLanes = d3
      .range(lanes.length)
      .filter((index) => lanes[index][0].worker !== lanes[index - 1]?.[0].worker);
    const tickStep = Math.ceil(firstLanes.length / MAX_LABELLED_LANE_COUNT);
    return {
      marginLeft,
      marginTop: thresholds.marginTop,
      height: 90 + Math.min(22 * lanes.length, 640),
      x: { label: "Wall time (s)", domain: [0, end] },
      y: {
        label: null,
        grid: false,
        domain: d3.range(lanes.length),
        ticks: firstLanes.filter((_, index) => index % tickStep === 0),
        tickFormat: (index) => String(lanes[index][0].worker).slice(0, 18),
      },
      marks: [Plot.barX(bars, { x1: "start", x2: "end", y: "lane", fill: "color", title: "title" }), thresholds.marks],
    };
  });
}

function defineLastAttemptTable(results) {
  const createRow = (attempt) => ({
    ...attempt,
    slots: `${attempt.first_slot}-${attempt.last_slot}`,
    waited_s: attempt.started_at_s - attempt.queued_at_s,
    slot_ms: (1000 * attempt.run_s) / (attempt.last_slot - attempt.first_slot + 1),
  });
  const medianTime = d3.median(results.map(createRow), (row) => row.slot_ms);
  return {
    id: "last-segments",
    title: "Segments that finished last",
    caption: `In the median segment a slot took ${formatMilliseconds(medianTime)} of wall time. A late queue time means that the plan was the limit.`,
    isWide: true,
    rows: results.slice(-LAST_ATTEMPT_COUNT).reverse().map(createRow),
    columns: [
      defineTextColumn("Slots", "slots"),
      defineTextColumn("Worker", "worker"),
      defineNumberColumn("Queued at (s)", "queued_at_s"),
      defineNumberColumn("Waited (s)", "waited_s"),
      defineNumberColumn("Ended at (s)", "ended_at_s"),
      defineNumberColumn("Wall ms a slot", "slot_ms"),
      defineNumberColumn("Machine idle (%)", "machine_idle_percent"),
      defineNumberColumn("Steal (%)", "machine_steal_percent"),
    ],
  };
}

/** Returns no section for a run without segments.csv. */
function createSegmentSections({ segments_text }) {
  const attempts = parseAttempts(segments_text ?? "");
  if (attempts.length === 0) return [];
  const results = d3.sort(
    attempts.filter(({ outcome }) => ["completed", "accepted"].includes(outcome)),
    (attempt) => attempt.ended_at_s,
  );
  const figures = [createAttemptFigure(attempts, results), createTable(defineLastAttemptTable(results))];
  return [createSection("Segments", createFigureGrid(...figures))];
}
