// A sweep's results in the terms that the page shows, and the rows of its tables.

/** Returns `point` with its labels, quantities and metrics multiplied by `factor` where they are protocol times. */
function scalePointTimes({ metrics, results: { axis_types } }, point, factor) {
  const scaleValue = (value, index) => (metrics[index].unit === "ms" ? scaleTime(value, factor) : value);
  const scaleEstimate = (estimate, index) =>
    estimate && {
      ...estimate,
      mean: scaleValue(estimate.mean, index),
      interval: estimate.interval?.map((limit) => scaleValue(limit, index)),
    };
  const getKeyFactor = (index) => (axis_types[index].has_protocol_times ? factor : 1);
  return {
    labels: point.labels.map((label, index) => scaleDurationsInText(label, getKeyFactor(index))),
    quantities: point.quantities.map((value, index) =>
      axis_types[index].unit === "ms" ? scaleTime(value, getKeyFactor(index)) : value,
    ),
    runs: point.runs.map((run) => ({ ...run, values: run.values.map(scaleValue) })),
    estimates: point.estimates.map(scaleEstimate),
    // The baseline may have another speedup, so no factor scales a difference.
    differences: point.differences.map((differences, axisIndex) =>
      differences?.map(
        (difference, index) => (isInRealTerms && point.scaled_differences[axisIndex][index]) || difference,
      ),
    ),
  };
}

/**
 * Returns the sweep's `axes`, `metrics` and `points` with their times in the terms that the page shows. Each point is
 * scaled by its own speedup, so `point.labels` can differ from `axis.labels`; `point.valueIndices` relates them.
 */
function prepareSweep(recordedSweep) {
  const { manifest, metrics, results } = recordedSweep;
  const points = results.points.map((point) => ({
    ...scalePointTimes(recordedSweep, point, getTimeFactor(point.runs[0]?.speedup ?? 1)),
    // A point without a run has no known speedup.
    ...(point.runs.length === 0 && { labels: point.labels.map(markUnscaled) }),
    valueIndices: point.labels.map((label, index) => manifest.axes[index].labels.indexOf(label)),
  }));
  const createAxis = ({ key, labels }, index) => {
    const { unit, has_protocol_times } = results.axis_types[index];
    const pointsByValue = d3.group(
      points.filter(({ runs }) => runs.length > 0),
      (point) => point.valueIndices[index],
    );
    const scaleLabel = (label, valueIndex) => {
      const scaledLabels = [...new Set(pointsByValue.get(valueIndex)?.map((point) => point.labels[index]))];
      return has_protocol_times && scaledLabels.length === 1 ? scaledLabels[0] : markUnscaled(label);
    };
    const timeUnit = isInRealTerms && !has_protocol_times ? `ms, ${UNSCALED_LABEL}` : getTimeUnit();
    const getQuantity = (valueIndex) => d3.min(pointsByValue.get(valueIndex) ?? [], (point) => point.quantities[index]);
    return {
      key,
      index,
      unit: unit === "ms" ? timeUnit : unit,
      labels: labels.map(scaleLabel),
      sortedIndices: d3.sort(labels.keys(), getQuantity),
    };
  };
  return {
    manifest,
    fixedSettings: manifest.fixed_settings.map(markUnscaled),
    points,
    axes: manifest.axes.map(createAxis),
    metrics: metrics.map((metric) =>
      metric.unit === "ms" ? { ...metric, unit: getTimeUnit(), difference_unit: getTimeUnit() } : metric,
    ),
    unfinishedRunCount: results.unfinished_run_count,
  };
}

const describeLabels = (axes, labels) => Object.fromEntries(axes.map(({ key }, index) => [key, labels[index]]));
const describePoint = (axes, labels) => axes.map(({ key, index }) => `${key} = ${labels[index]}`).join(", ");
const describeComparison = ({ key, labels }) => `Differences from ${key} = ${labels[0]}`;
const DIFFERENCE_NOTE =
  "A difference compares runs that share a seed. The interval of a percentage holds for the networks that these seeds drew.";

function listEstimateCells(metric, estimate) {
  const { run_count, mean, interval } = estimate ?? { run_count: 0, mean: null };
  const [ci_low, ci_high] = interval ?? [null, null];
  return { metric: metric.name, run_count, mean, ci_low, ci_high };
}

/** Returns a row of means.csv. */
const createMeanRow = ({ axes, metrics }, point, metricIndex) => ({
  ...describeLabels(axes, point.labels),
  ...listEstimateCells(metrics[metricIndex], point.estimates[metricIndex]),
  unit: metrics[metricIndex].unit,
});

/** Returns a row of differences.csv, or null if `point` has no pair of runs along `comparedAxis`. */
function createDifferenceRow({ axes, metrics }, point, metricIndex, comparedAxis) {
  const difference = point.differences[comparedAxis.index]?.[metricIndex];
  if (!difference) return null;
  const [all_seeds_ci_low, all_seeds_ci_high] = difference.all_seeds_interval ?? [null, null];
  return {
    ...describeLabels(axes, point.labels),
    compared_key: comparedAxis.key,
    baseline_label: comparedAxis.labels[0],
    ...listEstimateCells(metrics[metricIndex], difference),
    all_seeds_ci_low,
    all_seeds_ci_high,
    higher_count: difference.higher_count,
    lower_count: difference.lower_count,
    unit: metrics[metricIndex].difference_unit,
  };
}

/** Returns `mean [low, high]` with two significant digits of the distance to the nearer limit. */
function formatEstimate({ mean, ci_low, ci_high }) {
  if (ci_low === null) return formatNumber(mean);
  // A smaller distance is a rounding error.
  const distance = d3.min([mean - ci_low, ci_high - mean].filter((value) => value > 1e-10 * Math.abs(mean))) ?? 1;
  const format = d3.format(`,.${Math.max(0, Math.min(12, 1 - Math.floor(Math.log10(distance))))}f`);
  return `${format(mean)} [${format(ci_low)}, ${format(ci_high)}]`;
}

/** Adds the sign, and an asterisk for each of the two intervals that excludes zero. */
function formatDifference(row) {
  const getMarker = (prefix) => (row[`${prefix}_low`] > 0 || row[`${prefix}_high`] < 0 ? "*" : "");
  return `${row.mean > 0 ? "+" : ""}${formatEstimate(row)}${getMarker("ci")}${getMarker("all_seeds_ci")}`;
}
