// The arrivals of one slot by region and link class, which `slotsim explain` adds to the report.

const ARRIVAL_ROW_HEIGHT = 20;

function createRegionFigure(slot, item, groups, classes) {
  const getLabel = (group) =>
    `${group.region}, ${group.class} (${group.validator_count - group.missing_count} of ${group.validator_count})`;
  const rows = d3.sort(groups, (group) => group.p50_ms ?? Infinity);
  const [y, color] = [(_, index) => index, (group) => PALETTE[classes.indexOf(group.class) % PALETTE.length]];
  const options = {
    id: `${item}-arrivals`,
    title: `Arrival of the ${item} of slot ${formatNumber(slot)}`,
    caption:
      "By region and link class, with the validators that received it. A line runs from the first arrival to the last, and a dot marks the median.",
    rows,
    hasProtocolTimes: true,
  };
  return createFigure(options, () => ({
    height: 70 + rows.length * ARRIVAL_ROW_HEIGHT,
    marginLeft: Math.min(d3.max(rows, (group) => measureText(getLabel(group))) + 16, FIGURE_WIDTH / 2),
    x: { label: "Time from the start of the slot (ms)", inset: 8, zero: true, ticks: 5 },
    y: { type: "point", label: null, domain: d3.range(rows.length), tickFormat: (index) => getLabel(rows[index]) },
    marks: [
      Plot.ruleY(rows, { y, x1: "min_ms", x2: "last_ms", stroke: color, strokeWidth: 3 }),
      Plot.dot(rows, { y, x: "p50_ms", r: 4, fill: color }),
    ],
  }));
}

/** Returns a plot for each item that any validator received. */
function createRegionFigures(slot, groups = []) {
  const classes = [...new Set(groups.map((group) => group.class))];
  return d3
    .groups(groups, (group) => group.item)
    .filter(([, itemGroups]) => itemGroups.some((group) => group.min_ms !== null))
    .map(([item, itemGroups]) => createRegionFigure(slot, item, itemGroups, classes));
}
