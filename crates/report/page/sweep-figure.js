// The plot of one metric of a sweep: its means, or its paired differences.

/** The units in which sizes and rates are plotted, with their factors, largest first. */
const DISPLAY_UNITS = { B: { MB: 1e6, kB: 1e3 }, "bit/s": { "Mbit/s": 1e6, "kbit/s": 1e3 } };

const formatTick = (value) => (Math.abs(value) >= 1e5 ? d3.format("~s")(value) : formatNumber(value));

/** Returns the scale of the horizontal `axis`, and `getPosition`, which maps a point to its domain. */
function createHorizontalScale({ key, index, unit, labels }, points) {
  if (unit === null) {
    const scale = { label: key, type: "point", domain: labels, padding: 0.5 };
    return { scale, getPosition: (point) => labels[point.valueIndices[index]] };
  }
  const maxQuantity = d3.max(points, (point) => point.quantities[index]);
  const displayUnits = Object.entries(DISPLAY_UNITS[unit] ?? {});
  const [displayUnit, factor] = displayUnits.find(([, factor]) => maxQuantity >= factor) ?? [unit, 1];
  const getPosition = (point) => point.quantities[index] / factor;
  const positions = points.map(getPosition);
  const ticks = positions.every(Number.isInteger) ? listIntegerTicks(...d3.extent(positions), 5) : 5;
  const label = displayUnit ? `${key} (${displayUnit})` : key;
  return { scale: { label, inset: 14, ticks, tickFormat: formatNumber }, getPosition };
}

/**
 * `layout` has the axis of each role, and the `points` that match the fixed keys. With a `compared` axis, the plot shows
 * the differences from its first value.
 */
function createMetricFigure(sweep, metricIndex, { x, series, panels, compared, points }) {
  const metric = sweep.metrics[metricIndex];
  const [createRow, formatRow, unit] = compared
    ? [createDifferenceRow, formatDifference, getDifferenceUnit(metric.unit)]
    : [createMeanRow, formatEstimate, metric.unit];
  const entries = points
    .map((point) => ({ point, row: createRow(sweep, point, metricIndex, compared) }))
    .filter(({ row }) => row?.run_count > 0);
  const legend = (series?.sortedIndices ?? [0])
    .map((valueIndex, rank) => ({
      label: series?.labels[valueIndex],
      data: entries.filter(({ point }) => !series || point.valueIndices[series.index] === valueIndex),
      color: PALETTE[rank % PALETTE.length],
      symbol: SYMBOLS[rank % SYMBOLS.length],
      dash: DASHES[rank % DASHES.length],
    }))
    .filter(({ data }) => data.length > 0);
  const isNumeric = x.unit !== null;
  const { scale, getPosition } = createHorizontalScale(
    x,
    entries.map(({ point }) => point),
  );
  const isPartial = ({ row }) => row.run_count < sweep.manifest.seed_count && sweep.unfinishedRunCount > 0;
  const createSeriesMarks = ({ data, color, symbol, dash }, index) => {
    // A small offset keeps equal values of different series visible.
    const dx = (index - (legend.length - 1) / 2) * (isNumeric ? 3 : 10);
    const fx = panels && (({ point }) => point.valueIndices[panels.index]);
    const position = { x: ({ point }) => getPosition(point), fx, dx };
    const mean = { ...position, y: ({ row }) => row.mean };
    const title = ({ row }) => `${formatRow(row)} ${unit}, from ${formatCount(row.run_count, "seed")}`;
    const dot = { ...mean, symbol, r: 3.8, title };
    return [
      isNumeric ? Plot.line(d3.sort(data, position.x), { ...mean, stroke: color, strokeDasharray: dash }) : null,
      Plot.ruleX(
        data.filter(({ row }) => row.ci_high > row.ci_low),
        { ...position, y1: ({ row }) => row.ci_low, y2: ({ row }) => row.ci_high, stroke: color, marker: "tick" },
      ),
      Plot.dot(data.filter(isPartial), { ...dot, stroke: color, fill: "white" }),
      Plot.dot(
        data.filter((entry) => !isPartial(entry)),
        { ...dot, fill: color },
      ),
    ];
  };
  const panelCount = panels?.labels.length ?? 1;
  const isWide =
    panelCount > 2 || (!isNumeric && panelCount * d3.sum(x.labels, (label) => measureText(label) + 16) > 450);
  const rows = entries.map(({ row }) => row);
  const title = compared ? `${metric.title}: difference from ${compared.labels[0]}` : metric.title;
  const options = {
    id: metric.name,
    title,
    rows,
    isWide,
    legend: series ? legend : [],
    placeholder: "No run has a value.",
  };
  return createFigure(options, () => ({
    marginTop: panels ? 34 : 14,
    x: scale,
    y: {
      label: `${compared ? "Difference" : title} (${unit})`,
      nice: true,
      zero: true,
      ticks: 6,
      insetBottom: 8,
      insetTop: 6,
      tickFormat: formatTick,
      ...(rows.every((row) => row.mean === 0 && !row.ci_high) && { domain: [compared ? -1 : 0, 1] }),
    },
    ...(panels && {
      fx: {
        label: null,
        domain: panels.sortedIndices,
        tickFormat: (index) => `${panels.key}: ${panels.labels[index]}`,
        padding: 0.06,
      },
    }),
    marks: [Plot.frame({ stroke: "#bbbbbb" }), compared && Plot.ruleY([0]), legend.map(createSeriesMarks)],
  }));
}
