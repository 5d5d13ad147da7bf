// The geometry of a sweep's plot: its horizontal axis and its grid of panels, sized so that no labels overlap.

/** The units in which sizes and rates are plotted, with their factors, largest first. */
const DISPLAY_UNITS = { B: { MB: 1e6, kB: 1e3 }, "bit/s": { "Mbit/s": 1e6, "kbit/s": 1e3 } };
const MIN_PANEL_WIDTH = 190;
const PANEL_HEIGHT = 230;
const PANEL_GAP = 16;
const LABEL_GAP = 12;
/** A label's word that is wider than this is broken. */
const MAX_WORD_WIDTH = 90;
const ROTATED_LABEL_WIDTH = 200;

/** Returns the panels' size, titles and positions. Each panel is at least `minPanelWidth` wide, if the page is. */
function layOutPanels(axis, points, minPanelWidth) {
  const valueIndices = axis ? listPresentIndices(axis, points) : [0];
  const getInnerWidth = (isWide) => (isWide ? WIDE_FIGURE_WIDTH : FIGURE_WIDTH) - MARGIN_LEFT - MARGIN_RIGHT;
  const countColumns = (isWide) => Math.floor((getInnerWidth(isWide) + PANEL_GAP) / (minPanelWidth + PANEL_GAP));
  const isWide = countColumns(false) < valueIndices.length;
  const rowCount = Math.ceil(valueIndices.length / Math.max(1, countColumns(isWide)));
  const columnCount = Math.ceil(valueIndices.length / rowCount);
  const panelWidth = (getInnerWidth(isWide) + PANEL_GAP) / columnCount - PANEL_GAP;
  const wrapTitle = (label) => {
    const lines = wrapText(`${axis.key}: ${label}`, panelWidth - LABEL_GAP);
    return lines.length === 1 ? lines : [`${axis.key}:`, label].flatMap((text) => wrapText(text, panelWidth));
  };
  const panels = valueIndices.map((valueIndex, rank) => ({
    column: rank % columnCount,
    row: Math.floor(rank / columnCount),
    titleLines: axis ? wrapTitle(axis.labels[valueIndex]) : [],
  }));
  const titleHeight = 14 + LINE_HEIGHT * d3.max(panels, ({ titleLines }) => titleLines.length);
  const createFacetScale = (count, size, gap) => ({
    domain: d3.range(count),
    axis: null,
    paddingInner: gap / (size + gap),
    paddingOuter: 0,
    round: false,
  });
  return {
    isWide,
    panels,
    panelWidth,
    titleHeight,
    height: rowCount * (PANEL_HEIGHT + titleHeight),
    fx: createFacetScale(columnCount, panelWidth, columnCount > 1 ? PANEL_GAP : 0),
    fy: createFacetScale(rowCount, PANEL_HEIGHT, rowCount > 1 ? titleHeight : 0),
    getPanel: (point) => panels[axis ? valueIndices.indexOf(point.valueIndices[axis.index]) : 0],
  };
}

/** Returns the indices of the values of `axis` that `points` have, sorted by quantity. */
function listPresentIndices(axis, points) {
  const presentIndices = new Set(points.map(({ valueIndices }) => valueIndices[axis.index]));
  return axis.sortedIndices.filter((valueIndex) => presentIndices.has(valueIndex));
}

function createQuantityAxis({ key, index, unit }, points) {
  const maxQuantity = d3.max(points, (point) => point.quantities[index]);
  const displayUnits = Object.entries(DISPLAY_UNITS[unit] ?? {});
  const [displayUnit, factor] = displayUnits.find(([, factor]) => maxQuantity >= factor) ?? [unit, 1];
  const getPosition = (point) => point.quantities[index] / factor;
  const positions = d3.sort(new Set(points.map(getPosition)));
  const fitToWidth = (panelWidth) => {
    const inset = Math.max(14, d3.max(positions, (position) => measureText(formatNumber(position))) / 2);
    const scale = d3.scaleLinear(d3.extent(positions), [inset, panelWidth - inset]);
    const isLegible = (ticks) =>
      d3
        .pairs(ticks)
        .every((pair) => scale(pair[1]) - scale(pair[0]) >= d3.mean(pair.map(formatNumber), measureText) + LABEL_GAP);
    const listTicks = positions.every(Number.isInteger) ? listIntegerTicks : d3.ticks;
    // The varied values themselves are the best ticks.
    const candidates = [
      positions,
      ...[5, 3, 2].map((count) => listTicks(...scale.domain(), count)).filter((ticks) => ticks.length > 1),
    ];
    return {
      scale: { inset },
      ticks: { ticks: candidates.find(isLegible) ?? scale.domain(), tickFormat: formatNumber },
      tickHeight: LINE_HEIGHT,
    };
  };
  const label = displayUnit ? `${key} (${displayUnit})` : key;
  return { label, getPosition, positionCount: positions.length, minWidth: MIN_PANEL_WIDTH, fitToWidth };
}

function createCategoryAxis(axis, points) {
  const domain = listPresentIndices(axis, points);
  const labels = domain.map((valueIndex) => axis.labels[valueIndex]);
  const wordWidth = Math.min(MAX_WORD_WIDTH, d3.max(labels.flatMap(splitWords), measureText));
  const minWidth = Math.max(MIN_PANEL_WIDTH, domain.length * (wordWidth + LABEL_GAP));
  const fitToWidth = (panelWidth) => {
    const [step, isRotated] = [panelWidth / domain.length, panelWidth < minWidth];
    const canWrapRotated = labels.every((label) => wrapText(label, ROTATED_LABEL_WIDTH).length * LINE_HEIGHT < step);
    const rotatedWidth = canWrapRotated ? ROTATED_LABEL_WIDTH : Infinity;
    const wrappedLabels = labels.map((label) => wrapText(label, isRotated ? rotatedWidth : step - LABEL_GAP));
    const rotation = { tickRotate: -90, textAnchor: "end", lineAnchor: "middle" };
    return {
      scale: { type: "point", domain, padding: 0.5, round: false },
      ticks: {
        tickFormat: (valueIndex) => wrappedLabels[domain.indexOf(valueIndex)].join("\n"),
        ...(isRotated && rotation),
      },
      tickHeight: isRotated
        ? d3.max(wrappedLabels.flat(), measureText) + 4
        : LINE_HEIGHT * d3.max(wrappedLabels, (lines) => lines.length),
    };
  };
  const getPosition = (point) => point.valueIndices[axis.index];
  return { label: axis.key, getPosition, positionCount: domain.length, minWidth, fitToWidth };
}
