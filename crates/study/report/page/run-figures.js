// The plots and tables that cover a whole run.

/** A CDF's axis ends at this quantile, so that a few outliers do not flatten the rest. */
const CDF_AXIS_QUANTILE = 0.999;
const MAX_BAR_BUILDER_COUNT = 8;
const GWEI_PER_ETH = 1e9;

/**
 * Returns `[time, count]` pairs in increasing time: the summary's histogram over all nodes, or without a summary the
 * median of each slot.
 */
function getHistogram(run, histogramName, medianColumn) {
  const { summary, columns } = run;
  if (summary) return summary.histograms[histogramName];
  const times = columns[medianColumn].filter((time, index) => time !== null && isMeasuredRow(run, index));
  return d3.sort(
    d3.rollups(
      times,
      (group) => group.length,
      (time) => time,
    ),
    ([time]) => time,
  );
}

/** `histograms` maps each label to its histogram. */
function createCdfFigure(run, { histograms, axisLabel, thresholds, ...options }) {
  const rows = Object.entries(histograms).flatMap(([series, bins]) => {
    const totals = d3.cumsum(bins, ([, count]) => count);
    return bins.map(([time_ms, count], index) => ({
      series,
      time_ms,
      count,
      cumulative_share: totals[index] / totals.at(-1),
    }));
  });
  const legend = createLineLegend(Object.keys(histograms));
  const caption = `${options.caption} ${run.summary ? "All nodes and slots are pooled." : "Until the run ends, each slot counts once, with its median."}`;
  return createFigure(
    { ...options, caption, rows, hasProtocolTimes: true, legend: legend.length > 1 ? legend : [] },
    () => {
      const tails = legend.map(({ label }) =>
        rows.find((row) => row.series === label && row.cumulative_share >= CDF_AXIS_QUANTILE),
      );
      const end = 1.15 * d3.max([...tails.map((row) => row?.time_ms), ...thresholds.map(([time]) => time), 1]);
      const createLine = ({ label, color, dash }) => {
        const points = rows.filter((row) => row.series === label && row.time_ms <= end);
        if (points.length === 0) return null;
        const steps = [
          { time_ms: points[0].time_ms, cumulative_share: 0 },
          ...points,
          { ...points.at(-1), time_ms: end },
        ];
        const style = { curve: "step-after", stroke: color, strokeDasharray: dash, strokeWidth: 2 };
        return Plot.line(steps, { x: "time_ms", y: "cumulative_share", ...style });
      };
      const thresholdLayout = layOutThresholds(
        thresholds,
        d3.scaleLinear([0, end], [0, FIGURE_WIDTH - MARGIN_LEFT - MARGIN_RIGHT]),
      );
      return {
        marginTop: thresholdLayout.marginTop,
        x: { label: axisLabel, domain: [0, end], ticks: 6 },
        y: { label: "Cumulative share (%)", domain: [0, 100], percent: true, ticks: 5 },
        marks: [Plot.ruleY([0]), thresholdLayout.marks, legend.map(createLine)],
      };
    },
  );
}

function createArrivalFigure(run) {
  const kinds = ["block", "payload", "proof"];
  return createCdfFigure(run, {
    id: "arrival-cdf",
    title: "Arrival of block, payload and proof",
    caption: "What never arrived is left out.",
    axisLabel: "Arrival at a validator (ms into the slot)",
    histograms: Object.fromEntries(
      kinds.map((kind) => [kind, getHistogram(run, `${kind}_arrival_ms`, `${kind}_p50_ms`)]),
    ),
    thresholds: [
      [run.parameters.prevote_deadline_ms, "prevote deadline"],
      [run.parameters.payload_deadline_ms, "payload deadline"],
      [run.parameters.observation_deadline_ms, "observation deadline"],
    ].filter(([time]) => time != null),
  });
}

function createTimeToSaveFigure(run) {
  return createCdfFigure(run, {
    id: "time-to-save-cdf",
    title: "Time to save",
    caption: "From the start of the following slot until a node reports the block.",
    axisLabel: "Time to save (ms)",
    histograms: { "time to save": getHistogram(run, "time_to_save_ms", "time_to_save_p50_ms") },
    thresholds: [],
  });
}

/** Returns the timely share against the proof's release time: over all releases, and close to the deadline. */
function createTimelyShareFigures(run) {
  const { columns, parameters } = run;
  const releases = columns.slot.flatMap((slot, index) => {
    const [proof_release_ms, outcome] = [columns.proof_release_ms[index], columns.outcome[index]];
    const stakePercent = columns.timely_stake_percent?.[index];
    const timely_share =
      stakePercent == null ? columns.timely_count[index] / parameters.validator_count : stakePercent / 100;
    return proof_release_ms === null || !isMeasuredRow(run, index)
      ? []
      : { slot, proof_release_ms, timely_share, outcome };
  });
  const deadline = parameters.observation_deadline_ms;
  const createScatterFigure = (domain, options) => {
    const rows = releases.filter((row) => row.proof_release_ms >= domain[0] && row.proof_release_ms <= domain[1]);
    const groups = d3.group(rows, (row) => row.outcome);
    const outcomes = Object.entries(OUTCOMES).filter(([name]) => groups.has(name));
    // Slots that would be drawn within two pixels of each other share one dot.
    const getCell = (row) =>
      Math.round((250 * row.proof_release_ms) / (domain[1] - domain[0])) * 101 + Math.round(100 * row.timely_share);
    const createDots = ([name, { color, symbol }]) =>
      Plot.dot(d3.rollup(groups.get(name), ([row]) => row, getCell).values(), {
        x: "proof_release_ms",
        y: "timely_share",
        symbol,
        fill: color,
        fillOpacity: 0.6,
        r: 2.5,
      });
    return createFigure(
      { ...options, rows, hasProtocolTimes: true, legend: outcomes.map(([, outcome]) => outcome) },
      () => ({
        x: { label: "Proof release (ms into the slot)", domain, ticks: 6 },
        y: {
          label: `Timely ${parameters.total_stake > parameters.validator_count ? "stake" : "validators"} (%)`,
          domain: [0, 100],
          percent: true,
          ticks: 5,
          inset: 6,
        },
        marks: [
          Plot.ruleY([parameters.quorum / parameters.total_stake], { stroke: COLORS.gray }),
          createThresholdMarks("x", deadline, "observation deadline"),
          outcomes.map(createDots),
        ],
      }),
    );
  };
  const end = d3.max([parameters.slot_ms, d3.max(releases, (row) => row.proof_release_ms)]);
  return [
    createScatterFigure([0, end], {
      id: "timely-share",
      title: "Timely share against proof release",
      caption: "One dot a slot, by its outcome. The gray line is the quorum.",
      placeholder: "No proof was released.",
    }),
    createScatterFigure([deadline - 0.08 * parameters.slot_ms, deadline + 0.02 * parameters.slot_ms], {
      id: "timely-share-near-deadline",
      title: "Timely share near the deadline",
      caption: "The same slots, for proofs released shortly before or after the deadline.",
      placeholder: "No proof was released near the deadline.",
    }),
  ];
}

/** Returns plot options for horizontal bars with their values. `bars` has `{ label, value, color }`. */
function createBarOptions(bars, axisLabel) {
  const [low, high] = d3.extent([0, ...bars.map((bar) => bar.value)]);
  const isIntegral = bars.every((bar) => Number.isInteger(bar.value));
  return {
    height: 64 + 26 * Math.max(bars.length, 3),
    marginLeft: d3.max(bars, (bar) => measureText(bar.label)) + 16,
    marginRight: 60,
    x: {
      label: axisLabel,
      grid: true,
      ticks: isIntegral ? listIntegerTicks(low, high, 5) : 5,
      tickFormat: formatNumber,
    },
    y: { label: null, domain: bars.map((bar) => bar.label), grid: false, tickSize: 0, padding: 0.25 },
    color: { type: "identity" },
    marks: [
      Plot.barX(bars, { x: "value", y: "label", fill: "color" }),
      Plot.text(bars, {
        x: (bar) => Math.max(0, bar.value),
        y: "label",
        text: (bar) => formatNumber(bar.value),
        textAnchor: "start",
        dx: 5,
      }),
      Plot.ruleX([0]),
    ],
  };
}

function createReasonFigure({ statistics }) {
  const listReasons = (outcome, counts) =>
    d3
      .sort(Object.entries(counts), ([, count]) => -count)
      .map(([reason, slot_count]) => ({ outcome, reason, slot_count }));
  const rows = [...listReasons("noop", statistics.noop_reasons), ...listReasons("empty", statistics.empty_reasons)];
  const createBar = ({ outcome, reason, slot_count }) => ({
    label: `${OUTCOMES[outcome].label}: ${reason}`,
    value: slot_count,
    color: OUTCOMES[outcome].color,
  });
  const options = {
    id: "reasons",
    title: "Reasons for no-ops and empty slots",
    placeholder: "No slot is a no-op or empty.",
  };
  const caption = "Reasons come from what the nodes reported, not from the fault schedule.";
  return createFigure({ ...options, caption, rows }, () => createBarOptions(rows.map(createBar), "Slots"));
}

function createLossCauseFigure({ statistics }) {
  const counts = d3.sort(Object.entries(statistics.loss_causes), ([, count]) => -count);
  const rows = counts.map(([loss_cause, slot_count]) => ({ loss_cause, slot_count }));
  const bars = counts.map(([label, value]) => ({ label, value, color: OUTCOMES.empty.color }));
  const options = { id: "loss-causes", title: "Causes of lost slots", caption: "The first step that failed.", rows };
  const placeholder = statistics.outcomes.empty > 0 ? "This run did not record the causes." : "No slot is empty.";
  return createFigure({ ...options, placeholder }, () => createBarOptions(bars, "Slots"));
}

function createRunLengthFigure({ statistics }) {
  const rows = statistics.noop_run_lengths;
  const options = { id: "noop-run-lengths", title: "Lengths of no-op runs", placeholder: "No block is a no-op." };
  return createFigure({ ...options, rows, caption: "An empty slot does not end a run." }, () => {
    const [maxLength, maxCount] = [rows.at(-1).length, d3.max(rows, (row) => row.count)];
    const ticks = d3.range(Math.ceil(Math.log10(maxCount + 1)) + 1).map((exponent) => 10 ** exponent);
    return {
      height: 240,
      x: {
        label: "Consecutive no-op blocks",
        domain: [0, maxLength + 1],
        ticks: listIntegerTicks(1, maxLength, 8),
        tickFormat: ",d",
      },
      y: { label: "Runs (log scale)", type: "log", domain: [0.5, ticks.at(-1)], ticks, tickFormat: ",d" },
      marks: [
        Plot.ruleY([0.5]),
        Plot.ruleX(rows, { x: "length", y1: 0.5, y2: "count", stroke: OUTCOMES.noop.color }),
        Plot.dot(rows, { x: "length", y: "count", fill: OUTCOMES.noop.color, r: 4, tip: true }),
      ],
    };
  });
}

function createBuilderFigures({ statistics }) {
  const rows = d3.sort(
    statistics.builders.filter((builder) => builder.wins > 0),
    (builder) => -builder.wins,
  );
  const createBar = (label, builders) => {
    const value = d3.sum(builders, (builder) => builder.profit) / GWEI_PER_ETH;
    return { label, value, color: value < 0 ? COLORS.vermillion : COLORS.blue };
  };
  const bars = rows.slice(0, MAX_BAR_BUILDER_COUNT).map((row) => createBar(`builder ${row.builder}`, [row]));
  const others = rows.slice(MAX_BAR_BUILDER_COUNT);
  if (others.length > 0) bars.push(createBar(formatCount(others.length, "other"), others));
  const defineEthColumn = (title, key) => ({
    title: `${title} (ETH)`,
    getValue: (row) => d3.format(",.3f")(row[key] / GWEI_PER_ETH),
    getSortValue: (row) => row[key] / GWEI_PER_ETH,
    isNumeric: true,
  });
  const listCsvRows = (row) => [{ ...row, currency_unit: "gwei" }];
  const caption = "A proven block earns its final value and pays its bid. A no-op pays its bid and any penalty.";
  return [
    createFigure({ id: "builder-profit", title: "Profit", caption, rows, listCsvRows }, () =>
      createBarOptions(bars, "Profit (ETH)"),
    ),
    createTable({
      id: "builders",
      title: "Wins, no-ops and profit",
      caption: "The CSV file is in gwei; 1 ETH is 10⁹ gwei.",
      rows,
      listCsvRows,
      columns: [
        defineNumberColumn("Builder", "builder"),
        defineNumberColumn("Wins", "wins"),
        defineNumberColumn("No-ops", "noops"),
        defineEthColumn("Bids paid", "bids_paid"),
        defineEthColumn("Lost to no-ops", "noop_loss"),
        ...(rows.some((row) => row.penalties_paid > 0) ? [defineEthColumn("Penalties", "penalties_paid")] : []),
        ...(rows.some((row) => row.options > 0) ? [defineNumberColumn("Options exercised", "options_exercised")] : []),
        defineEthColumn("Profit", "profit"),
      ],
    }),
  ];
}

function createDelayTable({ statistics: { delay_bound } }) {
  return createTable({
    id: "delay-bound",
    title: `Delay against the bound of ${formatMilliseconds(delay_bound.bound_ms)}`,
    caption:
      "Payloads and proofs: from the first honest holder to the p99 arrival. Votes: from the last vote of a quorum to the " +
      "certificate. Evidence: from the observation deadline until the next proposer has it.",
    rows: ["payload", "proof", "vote", "evidence"].map((kind) => ({
      kind,
      max_ms: delay_bound[kind].max_ms,
      slot_count: delay_bound[kind].slot_count,
    })),
    columns: [
      defineTextColumn("Message", "kind"),
      defineNumberColumn(`Highest delay (${getTimeUnit()})`, "max_ms"),
      defineNumberColumn("Slots above the bound", "slot_count"),
    ],
  });
}

function createTrafficTable(run) {
  const { parameters } = run;
  const { traffic } = run.statistics;
  const nodeSlotCount = (parameters.validator_count + parameters.builder_count) * countMeasuredSlots(run).slotCount;
  const defineColumn = (title, key) => ({
    title,
    getValue: (row) => (row.quantity === "messages" ? row[key] : formatBytes(row[key])),
    getSortValue: (row) => row[key],
    isNumeric: true,
  });
  const createRow = ([quantity, total]) => ({ quantity, total, per_node_and_slot: total / nodeSlotCount });
  return createTable({
    id: "traffic",
    title: "Traffic",
    caption: `Duplicate chunks are ${formatShare(traffic.duplicate_bytes, traffic.bytes)} of all bytes.`,
    rows: nodeSlotCount > 0 ? Object.entries(traffic).map(createRow) : [],
    columns: [
      defineTextColumn("Quantity", "quantity"),
      defineColumn("Total", "total"),
      defineColumn("Per node and slot", "per_node_and_slot"),
    ],
  });
}
