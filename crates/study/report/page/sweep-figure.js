// The plot of one metric of a sweep: its means, or its paired differences.

/** Returns the legend's entry and the data of each series. More series than the palette has get a sequential scale. */
function listSeries(axis, entries) {
  const valueIndices = axis?.sortedIndices ?? [0];
  const getColor = (rank) =>
    valueIndices.length <= PALETTE.length ? PALETTE[rank] : d3.interpolateViridis((0.9 * rank) / valueIndices.length);
  const series = valueIndices.map((valueIndex, rank) => ({
    label: axis?.labels[valueIndex],
    data: entries.filter(({ point }) => !axis || point.valueIndices[axis.index] === valueIndex),
    color: getColor(rank),
    symbol: SYMBOLS[rank % SYMBOLS.length],
    dash: DASHES[rank % DASHES.length],
  }));
  return series.filter(({ data }) => data.length > 0);
}

const MAX_NAMED_POINTS = 3;

/** Returns a note on `points`, which have finished runs and no value of `metric`, or undefined if there are none. */
function describeOmittedPoints({ axes }, metric, points) {
  if (points.length === 0) return undefined;
  const names = points.slice(0, MAX_NAMED_POINTS).map(({ labels }) => describePoint(axes, labels));
  if (points.length > names.length) names.push(`and ${points.length - names.length} more`);
  const cause = metric.title.includes("arrival")
    ? " A percentile is unknown if, in any run, it falls among the arrivals that never happened."
    : "";
  return `Not plotted for lack of a value: ${names.join("; ")}.${cause}`;
}

/**
 * `view` has the axis of each role, the `points` that match the fixed keys, and a `subtitle` that names those. With a
 * `compared` axis, the plot shows the differences from its first value.
 */
function createMetricFigure(sweep, metricIndex, view) {
  const [metric, { x, compared, subtitle }] = [sweep.metrics[metricIndex], view];
  const [createRow, formatRow, unit] = compared
    ? [createDifferenceRow, formatDifference, metric.difference_unit]
    : [createMeanRow, formatEstimate, metric.unit];
  const entries = view.points
    .map((point) => ({ point, row: createRow(sweep, point, metricIndex, compared) }))
    .filter(({ row }) => row?.run_count > 0);
  const title = compared ? `${metric.title}: difference from ${compared.labels[0]}` : metric.title;
  const points = entries.map(({ point }) => point);
  const omittedPoints = [...d3.difference(view.points, points)].filter(
    ({ runs, differences }) => runs.length > 0 && (!compared || differences[compared.index]),
  );
  const caption = describeOmittedPoints(sweep, metric, omittedPoints);
  if (entries.length === 0) {
    const hasRunValue = omittedPoints.some(({ runs }) => runs.some(({ values }) => values[metricIndex] !== null));
    const placeholder = hasRunValue ? caption : compared ? "No pair of runs has a value." : "No run has a value.";
    return createFigureFrame({ id: metric.name, title, placeholder }, null);
  }

  const axis = x.unit === null ? createCategoryAxis(x, points) : createQuantityAxis(x, points);
  const grid = layOutPanels(view.panels, points, axis.minWidth);
  const { scale, ticks, tickHeight } = axis.fitToWidth(grid.panelWidth);
  const series = listSeries(view.series, entries);
  // A small offset keeps equal values of different series visible.
  const seriesOffset = Math.min(
    x.unit === null ? 10 : Math.min(4, 20 / series.length),
    (0.7 * grid.panelWidth) / axis.positionCount / series.length,
  );
  const isPartial = ({ row }) => row.run_count < sweep.manifest.seed_count && sweep.unfinishedRunCount > 0;
  const createSeriesMarks = ({ data, color, symbol, dash }, index) => {
    const position = {
      x: ({ point }) => axis.getPosition(point),
      fx: ({ point }) => grid.getPanel(point).column,
      fy: ({ point }) => grid.getPanel(point).row,
      dx: (index - (series.length - 1) / 2) * seriesOffset,
    };
    const mean = { ...position, y: ({ row }) => row.mean };
    const title = ({ row }) => `${formatRow(row)} ${unit}, from ${formatCount(row.run_count, "seed")}`;
    const dot = { ...mean, symbol, r: 3.8, title };
    return [
      x.unit === null ? null : Plot.line(d3.sort(data, position.x), { ...mean, stroke: color, strokeDasharray: dash }),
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
  const context = { scenario: sweep.manifest.scenario, fixed_settings: sweep.fixedSettings.join("; ") };
  const rows = entries.map(({ row }) => ({ ...row, ...context }));
  const legend = view.series ? [{ label: `${view.series.key}:` }, ...series] : [];
  const exportNote = [
    `${compared ? describeComparison(compared) : "Means over seeds"}, with 95% confidence intervals.`,
    compared && DIFFERENCE_NOTE,
    entries.some(isPartial) && "Hollow points lack seeds.",
    caption,
  ]
    .filter(Boolean)
    .join(" ");
  const [marginBottom, lineHeight] = [tickHeight + 32, LINE_HEIGHT / FONT_SIZE];
  return createFigure(
    {
      id: metric.name,
      title,
      subtitle,
      caption,
      exportNote,
      rows,
      legend,
      isWide: grid.isWide,
      hasProtocolTimes: isProtocolTime(metric.name),
    },
    () => ({
      height: grid.height + marginBottom,
      marginTop: grid.titleHeight,
      marginBottom,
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
      fx: grid.fx,
      fy: grid.fy,
      marks: [
        Plot.frame({ stroke: "#bbbbbb" }),
        Plot.axisX({
          ...ticks,
          lineHeight,
          label: axis.label,
          labelAnchor: "center",
          labelArrow: "none",
          labelOffset: marginBottom - 4,
        }),
        Plot.text(grid.panels, {
          fx: "column",
          fy: "row",
          text: ({ titleLines }) => titleLines.join("\n"),
          frameAnchor: "top",
          lineAnchor: "bottom",
          lineHeight,
          dy: -6,
        }),
        compared && Plot.ruleY([0]),
        series.map(createSeriesMarks),
      ],
    }),
  );
}
