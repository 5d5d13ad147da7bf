// The page of a sweep: each metric against the varied keys, with confidence intervals.

/** What a varied key does in the plots. A key without one of these roles is fixed at one value. */
const AXIS_ROLES = { x: "Horizontal axis", series: "Series", panels: "Panels" };
const MAX_VERDICT_RUN_COUNT = 3;
const DIFFERENCE_NOTE =
  "A difference compares runs that share a seed. The interval of a percentage holds for the networks that these seeds drew.";

/** Returns the initial role of each key, as the index of the axis that has each role or -1, and the fixed values. */
function createAxisSelection(axes) {
  const roles = Object.keys(AXIS_ROLES).map((role, index) => [role, index < axes.length ? index : -1]);
  return { roles: Object.fromEntries(roles), fixedIndices: axes.map(() => 0), comparedIndex: -1 };
}

/** States which runs the means rest on. In an unfinished sweep, points may have finished different seeds. */
function describeSeeds({ points }) {
  const seedLists = points.map(({ runs }) => runs.map((run) => run.seed).join());
  const [minCount, maxCount] = d3.extent(points, ({ runs }) => runs.length);
  if (new Set(seedLists).size > 1) {
    const counts = minCount === maxCount ? formatCount(maxCount, "run") : `${minCount} to ${maxCount} runs`;
    return `The points have finished different seeds (${counts} each), and a difference uses only those that both of its points have. Hollow points lack seeds.`;
  }
  if (maxCount === 0) return "No run has finished.";
  return maxCount === 1
    ? "Every point uses the same seed. With one seed only rates have intervals, which hold for that seed's network."
    : `Every point uses the same ${formatCount(maxCount, "seed")}.`;
}

const listComparableAxes = (axes) => axes.filter(({ labels }) => labels.length > 1);
const describeComparison = ({ key, labels }) => `Differences from ${key} = ${labels[0]}`;

/** Returns the metric plots with the controls that assign the keys to roles, which modify the selection. */
function createMetricSection(sweep, selection) {
  const [{ axes }, { roles, fixedIndices }] = [sweep, selection];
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
    const comparisons = listComparableAxes(axes).map((axis) => [axis.index, describeComparison(axis)]);
    controls.replaceChildren(
      createSelect(
        "Show",
        [[-1, "Means"], ...comparisons],
        selection.comparedIndex,
        (index) => (selection.comparedIndex = index),
      ),
      ...Object.entries(AXIS_ROLES).slice(0, axes.length).map(createRoleSelect),
      ...fixedAxes.map(createValueSelect),
    );
    const points = sweep.points.filter(({ valueIndices }) =>
      fixedAxes.every((index) => valueIndices[index] === fixedIndices[index]),
    );
    const layout = {
      x: axes[roles.x],
      series: axes[roles.series],
      panels: axes[roles.panels],
      compared: axes[selection.comparedIndex],
      points,
    };
    figures.replaceChildren(...sweep.metrics.map((_, index) => createMetricFigure(sweep, index, layout)));
  }

  drawSection();
  const note = `Points are means over seeds, and bars are 95% confidence intervals. ${describeSeeds(sweep)} ${DIFFERENCE_NOTE}`;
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
    rows: sweep.points,
    csvRows: sweep.points.flatMap((point) => sweep.metrics.map((_, index) => createMeanRow(sweep, point, index))),
    columns: [
      ...defineLabelColumns(sweep.axes),
      { title: "Runs", getValue: (point) => point.runs.length, isNumeric: true },
      ...sweep.metrics.map(defineMetricColumn),
    ],
  });
}

function createDifferenceTable(sweep, axis) {
  const defineMetricColumn = ({ title, unit }, index) => ({
    title: `${title} (${getDifferenceUnit(unit)})`,
    getValue: (point) => {
      const row = createDifferenceRow(sweep, point, index, axis);
      return row && formatDifference(row);
    },
    isNumeric: true,
  });
  const points = sweep.points.filter(({ differences }) => differences[axis.index]?.some(Boolean));
  return createTable({
    id: `differences-${axis.index}`,
    title: describeComparison(axis),
    isWide: true,
    caption: `${DIFFERENCE_NOTE} *: it excludes zero. **: so does the interval for all seeds, which is in the CSV file.`,
    rows: points,
    csvRows: d3
      .cross(points, sweep.metrics.keys(), (point, index) => createDifferenceRow(sweep, point, index, axis))
      .filter(Boolean),
    columns: [...defineLabelColumns(sweep.axes), ...sweep.metrics.map(defineMetricColumn)],
    placeholder: "No pair of runs has finished.",
  });
}

const createRunLink = ({ name }) => createElement("a", { href: `runs/${name}/report.html` }, name);

/** Returns a section with the first violation of each promise in each run, or nothing if there is none. */
function createViolationSections({ axes }, runs) {
  const rows = runs.flatMap((run) => run.violations.map((violation) => ({ ...run, ...violation })));
  if (rows.length === 0) return [];
  const createCsvRow = ({ labels, seed, name, promise, slot, message }) => ({
    ...describeLabels(axes, labels),
    seed,
    run: name,
    promise,
    slot,
    message,
  });
  const table = createTable({
    id: "violations",
    title: "First violation of each promise in each run",
    isWide: true,
    rows,
    csvRows: rows.map(createCsvRow),
    columns: [
      ...defineLabelColumns(axes),
      defineTextColumn("Seed", "seed"),
      { title: "Report", getValue: createRunLink },
      defineTextColumn("Promise", "promise"),
      defineNumberColumn("Slot", "slot"),
      defineTextColumn("Finding", "message"),
    ],
  });
  return [createSection("Violations", createFigureGrid(table))];
}

function describeRunResult({ exit_status, is_complete, promises }) {
  const violated = promises.filter(([, status]) => status === "violated").map(([name]) => name);
  if (violated.length > 0) return ["violated", `✗ violates ${violated.join(", ")}`];
  if (exit_status === 0) return ["holds", "✓ no violation"];
  const hasMissingData = !is_complete || promises.some(([, status]) => status === "incomplete");
  return ["incomplete", hasMissingData ? "? incomplete" : "? invalid timing"];
}

function createRunTable({ axes, metrics }, runs) {
  const createStatus = ([status, text]) => createElement("span", { className: `status ${status}` }, text);
  const createCsvRow = ({ labels, seed, exit_status, promises, values, name, digest }) => ({
    ...describeLabels(axes, labels),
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
      ...defineLabelColumns(axes),
      defineTextColumn("Seed", "seed"),
      { title: "Promises", getValue: (run) => createStatus(describeRunResult(run)) },
      { title: "Report", getValue: createRunLink },
    ],
  });
}

function createSweepVerdict({ axes, unfinishedRunCount: unfinishedCount }, runs) {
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
  const describeViolatedRun = (run) => [
    createRunLink(run),
    ` (${describePoint(axes, run.labels)}, seed ${run.seed}) violates `,
    `${run.violations.map(({ promise, slot }) => `${promise} in slot ${formatNumber(slot)}`).join(" and ")}.`,
  ];
  const namedRuns = runs.filter(({ violations }) => violations.length > 0).slice(0, MAX_VERDICT_RUN_COUNT);
  if (counts.has("violated"))
    return createVerdict("violated", `A promise is violated in ${formatNumber(counts.get("violated"))} of ${total}.`, [
      ...namedRuns.map(describeViolatedRun),
      counts.get("violated") > namedRuns.length && "The table below has the others.",
      ...details,
    ]);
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

function showSweepPage(main, recordedSweep, selection = createAxisSelection(recordedSweep.manifest.axes)) {
  const sweep = prepareSweep(recordedSweep);
  const { manifest, points } = sweep;
  const runs = points.flatMap(({ labels, runs }) => runs.map((run) => ({ ...run, labels })));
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
    createSweepVerdict(sweep, runs),
    ...createViolationSections(sweep, runs),
    createMetricSection(sweep, selection),
    createSection(
      "Tables",
      createFigureGrid(
        createMeanTable(sweep),
        listComparableAxes(sweep.axes).map((axis) => createDifferenceTable(sweep, axis)),
        createRunTable(sweep, runs),
      ),
    ),
  );
}
