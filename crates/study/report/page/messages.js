// The messages of one slot, which `slotsim explain` adds to the report.

const STEP_ROW_HEIGHT = 18;
const STEP_STYLES = [
  { label: "message: first send to last receipt", color: COLORS.blue, symbol: d3.symbolCircle },
  { label: "event at a node", color: COLORS.vermillion, symbol: d3.symbolSquare },
];
const getStepStyle = (step) => STEP_STYLES[step.to ? 0 : 1];
const getStepLabel = (step) => (step.slot === null ? step.subject : `${step.subject}, slot ${step.slot}`);

const STEP_COLUMNS = [
  defineTextColumn("Message or event", "subject"),
  defineNumberColumn("Slot", "slot"),
  defineTextColumn("From", "from"),
  defineTextColumn("To", "to"),
];
const defineStepTimeColumn = (title, key) => defineNumberColumn(`${title} (${getTimeUnit()})`, key);

function createMessageFigure({ slot_ms, prevote_deadline_ms, observation_deadline_ms }, slot, { steps, note }) {
  const options = {
    id: "messages",
    title: `Messages that decided slot ${formatNumber(slot)}`,
    caption: `A symbol marks the median receipt or event. ${note}`,
    rows: steps,
    legend: STEP_STYLES,
    isWide: true,
    hasProtocolTimes: true,
  };
  const [y, color] = [(_, index) => index, (step) => getStepStyle(step).color];
  const getMedian = (step) => step.median_ms ?? step.start_ms;
  const describeStep = (step) => `${getStepLabel(step)}\n${step.count} × ${step.from}${step.to && ` → ${step.to}`}`;
  const marginLeft = d3.max(steps, (step) => measureText(getStepLabel(step))) + 16;
  const [start, end] = d3.extent([
    0,
    slot_ms,
    ...steps.flatMap((step) => [step.start_ms, step.median_ms, step.end_ms]),
  ]);
  const thresholds = [
    [0, "start"],
    [prevote_deadline_ms, "prevote"],
    [observation_deadline_ms, "observation"],
    [slot_ms, "end"],
  ];
  const thresholdLayout = layOutThresholds(
    thresholds,
    d3.scaleLinear([start, end], [0, WIDE_FIGURE_WIDTH - marginLeft - MARGIN_RIGHT]),
  );
  return createFigure(options, () => ({
    height: 50 + thresholdLayout.marginTop + steps.length * STEP_ROW_HEIGHT,
    marginTop: thresholdLayout.marginTop,
    marginLeft,
    x: { label: `Time from the start of slot ${formatNumber(slot)} (ms)`, inset: 8 },
    y: { type: "point", label: null, tickFormat: (index) => getStepLabel(steps[index]) },
    marks: [
      thresholdLayout.marks,
      Plot.ruleY(steps, {
        y,
        x1: (step) => step.start_ms ?? step.median_ms,
        x2: (step) => step.end_ms ?? step.start_ms,
        stroke: color,
        strokeWidth: 3,
      }),
      Plot.dot(steps, {
        y,
        x: getMedian,
        r: 4,
        fill: color,
        symbol: (step) => getStepStyle(step).symbol,
        title: describeStep,
        tip: true,
      }),
    ],
  }));
}

/** Returns the plot and the tables of the messages of `slot`, or the command that adds them. */
function createMessageElements({ explanations, parameters }, slot) {
  const timeline = explanations[slot];
  if (!timeline) return [createMutedText(`To add this slot's messages here, run: slotsim explain DIR --slot ${slot}`)];
  const totals = createTable({
    id: "message-totals",
    title: "Messages and events",
    isWide: true,
    rows: timeline.steps,
    columns: [
      ...STEP_COLUMNS,
      defineNumberColumn("Count", "count"),
      defineNumberColumn("Not received", "unreceived_count"),
      defineStepTimeColumn("Start", "start_ms"),
      defineStepTimeColumn("Median", "median_ms"),
      defineStepTimeColumn("End", "end_ms"),
    ],
  });
  const columns = [
    ...STEP_COLUMNS,
    defineStepTimeColumn("Sent", "start_ms"),
    defineStepTimeColumn("Received", "end_ms"),
  ];
  const listings = timeline.listings.map(({ title, steps }, index) =>
    createTable({ id: `message-listing-${index}`, title, isWide: true, rows: steps, columns }),
  );
  const summary = createElement("summary", {}, "Who sent what to whom");
  return [
    createFigureGrid(
      createMessageFigure(parameters, slot, timeline),
      ...createRegionFigures(slot, timeline.arrival_groups),
    ),
    createElement("details", {}, summary, createFigureGrid(totals, ...listings)),
  ];
}
