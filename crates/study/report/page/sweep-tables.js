// The tables of a sweep: means, differences, violations and runs.

const defineLabelColumns = (axes) =>
  axes.map(({ key, index, unit, labels, sortedIndices }) => ({
    title: key,
    choices: sortedIndices.map((valueIndex) => [valueIndex, labels[valueIndex]]),
    getChoice: (row) => row.valueIndices[index],
    getValue: (row) => row.labels[index],
    getSortValue: (row) => (unit === null ? row.labels : row.quantities)[index],
    isKey: true,
  }));

/** A seed is text, because it may exceed 2^53. */
const SEED_COLUMN = { ...defineTextColumn("Seed", "seed"), getSortValue: (run) => BigInt(run.seed), isKey: true };

/** Links to the run's report at `slot`, or at its first violation, in the terms that this page shows. */
function createRunLink({ name, is_reduced, violations, slot = violations[0]?.slot }) {
  if (is_reduced) return createElement("a", { href: `runs/${name}/summary.json` }, name);
  const parameters = String(
    new URLSearchParams({ ...(slot && { slot }), ...(isInRealTerms && { terms: REAL_TERMS_VALUE }) }),
  );
  return createElement("a", { href: `runs/${name}/report.html${parameters && `#${parameters}`}` }, name);
}

/** Says what the links of `runs` open. A run that `--keep summary` has reduced has no report. */
function describeRunLinks(runs) {
  if (!runs.some((run) => run.is_reduced)) return "Each link opens the report in the run's directory.";
  if (runs.every((run) => run.is_reduced))
    return "Each link opens the run's summary.json, because the sweep kept no reports.";
  return "Each link opens the run's report, or its summary.json if the sweep kept no report of it.";
}

function createMeanTable(sweep) {
  const defineMetricColumn = ({ title, unit }, index) => ({
    title: `${title} (${unit})`,
    getValue: (point) => formatEstimate(createMeanRow(sweep, point, index)),
    getSortValue: (point) => point.estimates[index]?.mean,
    isNumeric: true,
  });
  return createTable({
    id: "means",
    title: "Means with 95% confidence intervals",
    isWide: true,
    rows: sweep.points,
    listCsvRows: (point) => sweep.metrics.map((_, index) => createMeanRow(sweep, point, index)),
    columns: [
      ...defineLabelColumns(sweep.axes),
      { title: "Runs", getValue: (point) => point.runs.length, isNumeric: true },
      ...sweep.metrics.map(defineMetricColumn),
    ],
  });
}

/** Returns the means of a sweep that varies no key, with a row for each metric. */
function createMetricTable(sweep) {
  const rows = sweep.metrics.map((metric, index) => ({ metric, mean: createMeanRow(sweep, sweep.points[0], index) }));
  return createTable({
    id: "means",
    title: "Means with 95% confidence intervals",
    isWide: true,
    rows,
    listCsvRows: ({ mean }) => [mean],
    columns: [
      { title: "Metric", getValue: ({ metric }) => metric.title },
      {
        title: "Mean",
        getValue: ({ mean }) => formatEstimate(mean),
        getSortValue: ({ mean }) => mean.mean,
        isNumeric: true,
      },
      { title: "Unit", getValue: ({ metric }) => metric.unit },
    ],
  });
}

function createDifferenceTable(sweep, axis) {
  const defineMetricColumn = ({ title, difference_unit }, index) => ({
    title: `${title} (${difference_unit})`,
    getValue: (point) => {
      const row = createDifferenceRow(sweep, point, index, axis);
      return row && formatDifference(row);
    },
    getSortValue: (point) => point.differences[axis.index][index]?.mean,
    isNumeric: true,
  });
  return createTable({
    id: `differences-${axis.index}`,
    title: describeComparison(axis),
    isWide: true,
    caption: `${DIFFERENCE_NOTE} *: it excludes zero. **: so does the interval for all seeds, which is in the CSV file.`,
    rows: sweep.points.filter(({ differences }) => differences[axis.index]?.some(Boolean)),
    listCsvRows: (point) => sweep.metrics.flatMap((_, index) => createDifferenceRow(sweep, point, index, axis) ?? []),
    columns: [...defineLabelColumns(sweep.axes), ...sweep.metrics.map(defineMetricColumn)],
    placeholder: "No pair of runs has finished.",
  });
}

/** Returns a section with the first violation of each promise in each run, or nothing if there is none. */
function createViolationSections({ axes }, runs) {
  const rows = runs.flatMap((run) => run.violations.map((violation) => ({ ...run, ...violation })));
  if (rows.length === 0) return [];
  const table = createTable({
    id: "violations",
    title: "First violation of each promise in each run",
    isWide: true,
    rows,
    listCsvRows: ({ labels, seed, name, promise, slot, message, fault_model_exceeded_in_slot }) => [
      {
        ...describeLabels(axes, labels),
        seed,
        run: `runs/${name}`,
        promise,
        slot,
        message,
        fault_model_exceeded_in_slot,
      },
    ],
    caption: describeRunLinks(rows),
    columns: [
      ...defineLabelColumns(axes),
      SEED_COLUMN,
      { title: "Report", getValue: createRunLink, getSortValue: (run) => run.name },
      defineTextColumn("Promise", "promise"),
      defineNumberColumn("Slot", "slot"),
      defineNumberColumn("Fault model exceeded in slot", "fault_model_exceeded_in_slot"),
      defineTextColumn("Finding", "message"),
    ],
  });
  return [createSection("Violations", createFigureGrid(table))];
}

function createRunTable({ axes, metrics }, runs) {
  const createStatus = ([status, text]) => createElement("span", { className: `status ${status}` }, text);
  const createCsvRow = ({ labels, seed, exit_status, promises, values, name, digest, speedup }) => ({
    ...describeLabels(axes, labels),
    seed,
    exit_status,
    ...Object.fromEntries([...promises, ...metrics.map((metric, index) => [metric.name, values[index]])]),
    run: `runs/${name}`,
    digest,
    speedup,
  });
  const defineMetricColumn = ({ title, unit }, index) => ({
    title: `${title} (${unit})`,
    getValue: (run) => run.values[index],
    isNumeric: true,
  });
  return createTable({
    id: "runs",
    title: "Runs",
    isWide: true,
    caption: describeRunLinks(runs),
    rows: runs,
    listCsvRows: (run) => [createCsvRow(run)],
    columns: [
      ...defineLabelColumns(axes),
      SEED_COLUMN,
      {
        title: "Promises",
        getValue: (run) => createStatus(describeRunResult(run)),
        getSortValue: (run) => describeRunResult(run).join(),
      },
      { title: "Report", getValue: createRunLink, getSortValue: (run) => run.name },
      ...metrics.map(defineMetricColumn),
    ],
  });
}
