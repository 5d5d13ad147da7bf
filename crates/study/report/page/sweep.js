// The page of a sweep: each metric against the varied keys, with confidence intervals.

/** What a varied key does in the plots. A key without one of these roles is fixed at one value. */
const AXIS_ROLES = { x: "Horizontal axis", series: "Series", panels: "Panels" };
const MAX_VERDICT_RUN_COUNT = 3;

/**
 * Returns the selection in the view parameters: the index of the axis that has each role, the index of the compared
 * axis, and the index of each axis's fixed value. An axis index of -1 means none. Invalid parameters give the defaults.
 */
function readAxisSelection({ axes }) {
  const parameters = readViewParameters();
  const findAxis = (name) => axes.findIndex(({ key }) => key === parameters.get(name));
  const roles = {};
  for (const role of d3.sort(Object.keys(AXIS_ROLES), (role) => role !== "x" && !parameters.has(role))) {
    const freeIndices = d3.range(axes.length).filter((index) => !Object.values(roles).includes(index));
    const defaultIndex = role === "x" || !parameters.has(role) ? (freeIndices[0] ?? -1) : -1;
    roles[role] = freeIndices.includes(findAxis(role)) ? findAxis(role) : defaultIndex;
  }
  const comparedIndex = axes[findAxis("compare")]?.labels.length > 1 ? findAxis("compare") : -1;
  // The first value of the compared key is the baseline, which has no difference.
  const fixedIndices = axes.map(({ key, labels }, index) =>
    Math.max(index === comparedIndex ? 1 : 0, labels.indexOf(parameters.get(`fixed.${key}`))),
  );
  return { roles, fixedIndices, comparedIndex };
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

/** `entries` are pairs of an index and its text. */
function createSelect(title, entries, selectedIndex, selectIndex) {
  const options = entries.map(([value, text]) =>
    createElement("option", { value, selected: value === selectedIndex }, text),
  );
  const onchange = ({ target }) => selectIndex(Number(target.value));
  return createElement("label", {}, `${title} `, createElement("select", { onchange, ariaLabel: title }, options));
}

/** Returns the menus that write the view parameters which `readAxisSelection` reads. */
function createAxisControls({ axes, manifest }, { roles, fixedIndices, comparedIndex }, fixedAxes) {
  const createRoleSelect = ([role, title]) => {
    const entries = axes
      .map(({ key, index }) => [index, key])
      .filter(([index]) => roles[role] !== -1 || index !== roles.x);
    return createSelect(title, role === "x" ? entries : [[-1, "none"], ...entries], roles[role], (index) => {
      const previousRole = Object.keys(roles).find((other) => index !== -1 && roles[other] === index);
      const newRoles = { ...roles, ...(previousRole && { [previousRole]: roles[role] }), [role]: index };
      updateView(Object.fromEntries(Object.entries(newRoles).map(([name, index]) => [name, axes[index]?.key ?? ""])));
    });
  };
  const createValueSelect = ({ key, index, labels }) =>
    createSelect(key, [...labels.entries()].slice(index === comparedIndex ? 1 : 0), fixedIndices[index], (valueIndex) =>
      updateView({ [`fixed.${key}`]: manifest.axes[index].labels[valueIndex] }),
    );
  const comparisons = listComparableAxes(axes).map((axis) => [axis.index, describeComparison(axis)]);
  return createElement(
    "div",
    { className: "controls" },
    createSelect("Show", [[-1, "Means"], ...comparisons], comparedIndex, (index) =>
      updateView({ compare: axes[index]?.key ?? null }),
    ),
    Object.entries(AXIS_ROLES)
      .slice(0, axes.length > 1 ? undefined : 1)
      .map(createRoleSelect),
    fixedAxes.map(createValueSelect),
  );
}

/** Returns the metric plots and their menus, as the view parameters select them. */
function createMetricSection(sweep) {
  if (sweep.axes.length === 0) return "";
  const selection = readAxisSelection(sweep.manifest);
  const [{ axes }, { roles, fixedIndices, comparedIndex }] = [sweep, selection];
  const fixedAxes = axes.filter(({ index }) => !Object.values(roles).includes(index));
  const view = {
    x: axes[roles.x],
    series: axes[roles.series],
    panels: axes[roles.panels],
    compared: axes[comparedIndex],
    points: sweep.points.filter(({ valueIndices }) =>
      fixedAxes.every(({ index }) => valueIndices[index] === fixedIndices[index]),
    ),
    subtitle: describePoint(
      fixedAxes,
      axes.map(({ labels, index }) => labels[fixedIndices[index]]),
    ),
  };
  const note = `Points are means over seeds, and bars are 95% confidence intervals. ${describeSeeds(sweep)}`;
  return createSection(
    "Metrics",
    createMutedText(note, view.compared && ` ${DIFFERENCE_NOTE}`),
    createAxisControls(sweep, selection, fixedAxes),
    createFigureGrid(sweep.metrics.map((_, index) => createMetricFigure(sweep, index, view))),
  );
}

function describeRunResult({ exit_status, is_complete, promises }) {
  const violated = promises.filter(([, status]) => status === "violated").map(([name]) => name);
  if (violated.length > 0) return ["violated", `✗ violates ${violated.join(", ")}`];
  if (exit_status === 0) return ["holds", "✓ no violation"];
  const hasMissingData = !is_complete || promises.some(([, status]) => status === "incomplete");
  return ["incomplete", hasMissingData ? "? incomplete" : "? invalid timing"];
}

const hasExceededFaultModel = (run) => run.fault_model_exceeded_in_slot !== null;

/** Returns sentences on the faults that `--slots` dropped, and on the runs that exceeded the fault model. */
function describeSweepFaults(runs) {
  const describeShare = (count) => `${formatNumber(count)} of ${formatCount(runs.length, "finished run")}`;
  const droppedFaults = d3.groups(
    runs.flatMap((run) => [...new Set(run.dropped_faults)]),
    (fault) => fault,
  );
  const exceededCount = runs.filter(hasExceededFaultModel).length;
  return [
    ...droppedFaults.map(([fault, { length }]) => `Dropped by --slots in ${describeShare(length)}: ${fault}.`),
    exceededCount > 0 && `The fault model was exceeded in ${describeShare(exceededCount)}.`,
  ];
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
    ` (${[describePoint(axes, run.labels), `seed ${run.seed}`].filter(Boolean).join(", ")}) violates `,
    `${run.violations.map(({ promise, slot }) => `${promise} in slot ${formatNumber(slot)}`).join(" and ")}.`,
    hasExceededFaultModel(run) &&
      ` It exceeded the fault model in slot ${formatNumber(run.fault_model_exceeded_in_slot)}.`,
  ];
  const namedRuns = runs.filter(({ violations }) => violations.length > 0).slice(0, MAX_VERDICT_RUN_COUNT);
  if (counts.has("violated"))
    return createVerdict("violated", `A promise is violated in ${formatNumber(counts.get("violated"))} of ${total}.`, [
      ...namedRuns.map(describeViolatedRun),
      counts.get("violated") > namedRuns.length && "The table below has the others.",
      ...details,
      ...describeSweepFaults(runs),
    ]);
  if (details.some(Boolean))
    return createVerdict("incomplete", "No violation was found, but some results are incomplete.", [
      ...details,
      ...describeSweepFaults(runs),
    ]);
  const describeUnexercised = (name) => {
    const count = runs.filter((run) => run.unexercised_promises.includes(name)).length;
    return count > 0 && `${capitalizeText(name)} was not exercised in ${formatNumber(count)} of them.`;
  };
  const notes = Object.keys(PROMISES).map(describeUnexercised);
  return createVerdict(
    "holds",
    `All five promises hold in ${total}${notes.some(Boolean) ? ", as far as tested" : ""}.`,
    [...notes, ...describeSweepFaults(runs)],
  );
}

function drawSweepPage(main, metricContainer, recordedSweep) {
  const sweep = prepareSweep(recordedSweep);
  const { manifest, points } = sweep;
  const runs = points.flatMap(({ labels, quantities, valueIndices, runs }) =>
    runs.map((run) => ({ ...run, labels, quantities, valueIndices })),
  );
  const speedups = runs.map((run) => run.speedup);
  const facts = [
    `${manifest.engine} engine`,
    ...manifest.axes.map(({ key, labels }) => `${formatCount(labels.length, "value")} of ${key}`),
    ...sweep.fixedSettings,
    ...(runs.some((run) => run.dropped_faults.length > 0) ? ["--slots dropped faults"] : []),
    ...(runs.length > 0 ? [describeSpeedups(speedups)] : []),
    formatCount(manifest.seed_count, "seed"),
    describeBuild(manifest),
  ];
  const control = createTimeScaleControl(speedups);
  replaceContent(metricContainer, createMetricSection(sweep));
  replaceContent(
    main,
    createPageHeader(`Sweep of ${manifest.scenario}`, facts, control),
    createSweepVerdict(sweep, runs),
    ...createViolationSections(sweep, runs),
    metricContainer,
    createSection(
      "Tables",
      createFigureGrid(
        sweep.axes.length > 0 ? createMeanTable(sweep) : createMetricTable(sweep),
        listComparableAxes(sweep.axes).map((axis) => createDifferenceTable(sweep, axis)),
        createRunTable(sweep, runs),
      ),
    ),
  );
}

function showSweepPage(main, recordedSweep) {
  selectRealTermsLabel(recordedSweep.results.points.flatMap((point) => point.runs));
  const metricContainer = createElement("div");
  const drawPage = () => drawSweepPage(main, metricContainer, recordedSweep);
  redrawOnViewChange(drawPage, () => replaceContent(metricContainer, createMetricSection(prepareSweep(recordedSweep))));
  drawPage();
  keepPositionAcrossLinks(main);
}
