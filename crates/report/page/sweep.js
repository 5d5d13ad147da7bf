// The page of a sweep: each metric against the varied keys, with confidence intervals.

/** What a varied key does in the plots. A key without one of these roles is fixed at one value. */
const AXIS_ROLES = { x: "Horizontal axis", series: "Series", panels: "Panels" };
/** The unit in which labels of mixed units are plotted, and the factor that converts to it. */
const UNIT_CONVERSIONS = {
  us: ["ms", 1e-3],
  ms: ["ms", 1],
  s: ["ms", 1e3],
  b: ["MB", 1e-6],
  kb: ["MB", 1e-3],
  mb: ["MB", 1],
};

/** Returns `{ unit, values }` if all `labels` are distinct quantities of one kind, and otherwise null. */
function parseQuantities(labels) {
  let quantities = labels.map((label) => /^(-?\d+(?:\.\d+)?)\s*([a-z%/]*)$/i.exec(label));
  if (quantities.includes(null)) return null;
  quantities = quantities.map(([, number, unit]) => ({ value: Number(number), unit }));
  const hasOneUnit = () => quantities.every(({ unit }) => unit === quantities[0].unit);
  if (!hasOneUnit()) {
    quantities = quantities.map(({ value, unit }) => {
      const [commonUnit, factor] = UNIT_CONVERSIONS[unit.toLowerCase()] ?? [unit, 1];
      return { value: value * factor, unit: commonUnit };
    });
  }
  const values = quantities.map(({ value }) => value);
  return hasOneUnit() && new Set(values).size === values.length ? { unit: quantities[0].unit, values } : null;
}

const describeLabels = (axes, labels) => Object.fromEntries(axes.map(({ key }, index) => [key, labels[index]]));

function createMeanRow({ manifest, metrics }, point, metricIndex) {
  const { run_count, mean, interval } = point.estimates[metricIndex] ?? { run_count: 0, mean: null };
  const [ci_low, ci_high] = interval ?? [null, null];
  return {
    ...describeLabels(manifest.axes, point.labels),
    metric: metrics[metricIndex].name,
    run_count,
    mean,
    ci_low,
    ci_high,
  };
}

/** Returns `mean [low, high]` with two significant digits of the distance to the nearer limit. */
function formatEstimate({ mean, ci_low, ci_high }) {
  if (ci_low === null) return formatNumber(mean);
  const distance = d3.min([mean - ci_low, ci_high - mean].filter((value) => value > 0)) ?? 1;
  const format = d3.format(`,.${Math.max(0, Math.min(12, 1 - Math.floor(Math.log10(distance))))}f`);
  return `${format(mean)} [${format(ci_low)}, ${format(ci_high)}]`;
}

/** `layout` has the axis of each role, and the `points` that match the fixed keys. */
function createMetricFigure(sweep, metricIndex, { x, series, panels, points }) {
  const { name, title, unit } = sweep.metrics[metricIndex];
  const rows = points.map((point) => createMeanRow(sweep, point, metricIndex)).filter((row) => row.mean !== null);
  const legend = (series?.labels ?? [null]).map((label, index) => ({
    label,
    color: PALETTE[index % PALETTE.length],
    symbol: SYMBOLS[index % SYMBOLS.length],
    dash: DASHES[index % DASHES.length],
  }));
  const quantities = parseQuantities(x.labels);
  const getPosition = (row) => (quantities ? quantities.values[x.labels.indexOf(row[x.key])] : row[x.key]);
  const isPartial = (row) => row.run_count < sweep.manifest.seed_count && sweep.results.unfinished_run_count > 0;
  const createSeriesMarks = ({ label, color, symbol, dash }, index) => {
    const data = rows.filter((row) => !series || row[series.key] === label);
    // A small offset keeps equal values of different series visible.
    const dx = (index - (legend.length - 1) / 2) * (quantities ? 3 : 10);
    const position = { x: getPosition, fx: panels && ((row) => row[panels.key]), dx };
    const title = (row) => `${formatEstimate(row)} ${unit}, from ${formatCount(row.run_count, "run")}`;
    const dot = { ...position, y: "mean", symbol, r: 3.8, title };
    return [
      quantities &&
        Plot.line(d3.sort(data, getPosition), { ...position, y: "mean", stroke: color, strokeDasharray: dash }),
      Plot.ruleX(
        data.filter((row) => row.ci_high > row.ci_low),
        { ...position, y1: "ci_low", y2: "ci_high", stroke: color, marker: "tick" },
      ),
      Plot.dot(data.filter(isPartial), { ...dot, stroke: color, fill: "white" }),
      Plot.dot(
        data.filter((row) => !isPartial(row)),
        { ...dot, fill: color },
      ),
    ];
  };
  const panelCount = panels?.labels.length ?? 1;
  const isWide =
    panelCount > 2 || (!quantities && panelCount * d3.sum(x.labels, (label) => measureText(label) + 16) > 450);
  const options = { id: name, title, rows, isWide, legend: series ? legend : [], placeholder: "No run has a value." };
  return createFigure(options, () => ({
    marginTop: panels ? 34 : 14,
    x: quantities
      ? {
          label: quantities.unit ? `${x.key} (${quantities.unit})` : x.key,
          inset: 14,
          ticks: quantities.values.every(Number.isInteger) ? listIntegerTicks(...d3.extent(quantities.values), 5) : 5,
          tickFormat: formatNumber,
        }
      : { label: x.key, type: "point", domain: x.labels, padding: 0.5 },
    y: {
      label: `${title} (${unit})`,
      nice: true,
      zero: true,
      ticks: 6,
      insetBottom: 8,
      insetTop: 6,
      tickFormat: formatTick,
      ...(rows.every((row) => row.mean === 0 && !row.ci_high) && { domain: [0, 1] }),
    },
    ...(panels && {
      fx: { label: null, domain: panels.labels, tickFormat: (label) => `${panels.key}: ${label}`, padding: 0.06 },
    }),
    marks: [Plot.frame({ stroke: "#bbbbbb" }), legend.map(createSeriesMarks)],
  }));
}

const formatTick = (value) => (Math.abs(value) >= 1e5 ? d3.format("~s")(value) : formatNumber(value));

/** Returns the initial role of each key, as the index of the axis that has each role or -1, and the fixed values. */
function createAxisSelection(axes) {
  const roles = Object.keys(AXIS_ROLES).map((role, index) => [role, index < axes.length ? index : -1]);
  return { roles: Object.fromEntries(roles), fixedIndices: axes.map(() => 0) };
}

/** States which runs the means rest on. In an unfinished sweep, points may have finished different seeds. */
function describeSeeds({ points }) {
  const seedLists = points.map(({ runs }) => runs.map((run) => run.seed).join());
  const [minCount, maxCount] = d3.extent(points, ({ runs }) => runs.length);
  if (new Set(seedLists).size > 1) {
    const counts = minCount === maxCount ? formatCount(maxCount, "run") : `${minCount} to ${maxCount} runs`;
    return `The points have finished different seeds (${counts} each), so their differences are not paired yet. Hollow points lack seeds.`;
  }
  if (maxCount === 0) return "No run has finished.";
  return maxCount === 1
    ? "Every point uses the same seed. With one seed only rates have intervals, which hold for that seed's network."
    : `Every point uses the same ${formatCount(maxCount, "seed")}.`;
}

/** Returns the metric plots with the controls that assign the keys to roles, which modify the selection. */
function createMetricSection(sweep, { roles, fixedIndices }) {
  const { axes } = sweep.manifest;
  const [controls, figures] = [createElement("div", { className: "controls" }), createFigureGrid()];

  const createSelect = (title, entries, selectedValue, setValue) => {
    const options = entries.map(([value, text]) =>
      createElement("option", { value, selected: value === selectedValue }, text),
    );
    const onchange = ({ target }) => {
      setValue(Number(target.value));
      drawSection();
    };
    return createElement("label", {}, `${title} `, createElement("select", { onchange, ariaLabel: title }, options));
  };
  const createRoleSelect = ([role, title]) => {
    const entries = axes
      .map(({ key }, index) => [index, key])
      .filter(([index]) => roles[role] !== -1 || index !== roles.x);
    return createSelect(title, role === "x" ? entries : [[-1, "none"], ...entries], roles[role], (index) => {
      const previousRole = Object.keys(roles).find((other) => index !== -1 && roles[other] === index);
      if (previousRole) roles[previousRole] = roles[role];
      roles[role] = index;
    });
  };

  function drawSection() {
    const fixedAxes = d3.range(axes.length).filter((index) => !Object.values(roles).includes(index));
    const createValueSelect = (index) =>
      createSelect(
        axes[index].key,
        [...axes[index].labels.entries()],
        fixedIndices[index],
        (value) => (fixedIndices[index] = value),
      );
    controls.replaceChildren(
      ...Object.entries(AXIS_ROLES).slice(0, axes.length).map(createRoleSelect),
      ...fixedAxes.map(createValueSelect),
    );
    const points = sweep.results.points.filter(({ labels }) =>
      fixedAxes.every((index) => labels[index] === axes[index].labels[fixedIndices[index]]),
    );
    const layout = { x: axes[roles.x], series: axes[roles.series], panels: axes[roles.panels], points };
    figures.replaceChildren(...sweep.metrics.map((_, index) => createMetricFigure(sweep, index, layout)));
  }

  drawSection();
  const note = `Points are means over seeds, and bars are 95% confidence intervals. ${describeSeeds(sweep.results)}`;
  return createSection("Metrics", createMutedText(note), controls, figures);
}

const defineLabelColumns = (axes) =>
  axes.map(({ key }, index) => ({ title: key, getValue: (row) => row.labels[index] }));

function createMeanTable(sweep) {
  const defineMetricColumn = ({ title, unit }, index) => ({
    title: `${title} (${unit})`,
    getValue: (point) => formatEstimate(createMeanRow(sweep, point, index)),
    isNumeric: true,
  });
  return createTable({
    id: "means",
    title: "Means with 95% confidence intervals",
    isWide: true,
    rows: sweep.results.points,
    csvRows: sweep.results.points.flatMap((point) =>
      sweep.metrics.map((_, index) => createMeanRow(sweep, point, index)),
    ),
    columns: [
      ...defineLabelColumns(sweep.manifest.axes),
      { title: "Runs", getValue: (point) => point.runs.length, isNumeric: true },
      ...sweep.metrics.map(defineMetricColumn),
    ],
  });
}

function describeRunResult({ exit_status, is_complete, promises }) {
  const violated = promises.filter(([, status]) => status === "violated").map(([name]) => name);
  if (violated.length > 0) return ["violated", `✗ violates ${violated.join(", ")}`];
  if (exit_status === 0) return ["holds", "✓ no violation"];
  const hasMissingData = !is_complete || promises.some(([, status]) => status === "incomplete");
  return ["incomplete", hasMissingData ? "? incomplete" : "? invalid timing"];
}

function createRunTable({ manifest, metrics }, runs) {
  const createStatus = ([status, text]) => createElement("span", { className: `status ${status}` }, text);
  const createCsvRow = ({ labels, seed, exit_status, promises, values, name, digest }) => ({
    ...describeLabels(manifest.axes, labels),
    seed,
    exit_status,
    ...Object.fromEntries([...promises, ...metrics.map((metric, index) => [metric.name, values[index]])]),
    run: name,
    digest,
  });
  return createTable({
    id: "runs",
    title: "Runs",
    isWide: true,
    caption: "Each link opens the report in the run's directory.",
    rows: runs,
    csvRows: runs.map(createCsvRow),
    columns: [
      ...defineLabelColumns(manifest.axes),
      defineTextColumn("Seed", "seed"),
      { title: "Promises", getValue: (run) => createStatus(describeRunResult(run)) },
      { title: "Report", getValue: ({ name }) => createElement("a", { href: `runs/${name}/report.html` }, name) },
    ],
  });
}

function createSweepVerdict(runs, unfinishedCount) {
  const counts = d3.rollup(
    runs,
    (group) => group.length,
    (run) => describeRunResult(run)[0],
  );
  const total = formatCount(runs.length + unfinishedCount, "run");
  const details = [
    unfinishedCount > 0 && `Unfinished: ${formatNumber(unfinishedCount)} of ${total}. The plots show the others.`,
    counts.has("incomplete") &&
      `With unsaved slots, missing data or invalid timing: ${formatNumber(counts.get("incomplete"))} of ${total}.`,
  ];
  if (counts.has("violated"))
    return createVerdict(
      "violated",
      `A promise is violated in ${formatNumber(counts.get("violated"))} of ${total}.`,
      details,
    );
  if (details.some(Boolean))
    return createVerdict("incomplete", "No violation was found, but some results are incomplete.", details);
  const describeUnexercised = (name) => {
    const count = runs.filter((run) => run.unexercised_promises.includes(name)).length;
    return count > 0 && `${capitalizeText(name)} was not exercised in ${formatNumber(count)} of them.`;
  };
  const notes = Object.keys(PROMISES).map(describeUnexercised);
  return createVerdict(
    "holds",
    `All five promises hold in ${total}${notes.some(Boolean) ? ", as far as tested" : ""}.`,
    notes,
  );
}

/** Returns `sweep` with its times in the terms that the page shows. Points may differ in their slot length. */
function scaleSweepTimes(sweep) {
  const isTime = (index) => sweep.metrics[index].unit === "ms";
  const scalePoint = (point) => {
    const factor = point.runs.length > 0 ? getTimeFactor(point.runs[0].slot_ms) : 1;
    const scaleValue = (value, index) => (isTime(index) ? scaleTime(value, factor) : value);
    const scaleEstimate = (estimate, index) =>
      estimate && {
        ...estimate,
        mean: scaleValue(estimate.mean, index),
        interval: estimate.interval?.map((limit) => scaleValue(limit, index)),
      };
    const runs = point.runs.map((run) => ({ ...run, values: run.values.map(scaleValue) }));
    return { ...point, runs, estimates: point.estimates.map(scaleEstimate) };
  };
  return {
    ...sweep,
    metrics: sweep.metrics.map((metric, index) => (isTime(index) ? { ...metric, unit: getTimeUnit() } : metric)),
    results: { ...sweep.results, points: sweep.results.points.map(scalePoint) },
  };
}

function showSweepPage(main, recordedSweep, selection = createAxisSelection(recordedSweep.manifest.axes)) {
  const sweep = scaleSweepTimes(recordedSweep);
  const { manifest, results } = sweep;
  const runs = results.points.flatMap(({ labels, runs }) => runs.map((run) => ({ ...run, labels })));
  const facts = [
    `${manifest.engine} engine`,
    ...manifest.axes.map(({ key, labels }) => `${formatCount(labels.length, "value")} of ${key}`),
    formatCount(manifest.seed_count, "seed"),
    describeBuild(manifest),
  ];
  const slotDurations = runs.map((run) => run.slot_ms);
  const control = createTimeScaleControl(slotDurations, () => showSweepPage(main, recordedSweep, selection));
  main.replaceChildren(
    createPageHeader(`Sweep of ${manifest.scenario}`, facts, control),
    createSweepVerdict(runs, results.unfinished_run_count),
    createMetricSection(sweep, selection),
    createSection("Tables", createFigureGrid(createMeanTable(sweep), createRunTable(sweep, runs))),
  );
}
