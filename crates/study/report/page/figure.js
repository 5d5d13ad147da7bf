// Plots as stand-alone SVG, with the legend inside so that a download is complete.

/** Okabe and Ito's palette, which is distinguishable with every common colour vision deficiency. */
const COLORS = {
  blue: "#0072b2",
  vermillion: "#d55e00",
  green: "#009e73",
  purple: "#cc79a7",
  orange: "#e69f00",
  skyBlue: "#56b4e9",
  black: "#222222",
  gray: "#8c8c8c",
};
const PALETTE = Object.values(COLORS);
/** Series also differ in dashes or symbols, for printing in grayscale. */
const DASHES = [null, "6 3", "2 2", "8 3 2 3"];
const SYMBOLS = [d3.symbolCircle, d3.symbolSquare, d3.symbolTriangle, d3.symbolDiamond, d3.symbolCross, d3.symbolStar];

const FONT_FAMILY = "Helvetica, Arial, sans-serif";
const FONT_SIZE = 13;
const LINE_HEIGHT = 16;
const FIGURE_WIDTH = 560;
const WIDE_FIGURE_WIDTH = 1152;
const LEGEND_LINE_HEIGHT = 20;
const LEGEND_SWATCH_WIDTH = 28;
const MARGIN_LEFT = 78;
const MARGIN_RIGHT = 24;
const EXPORT_PADDING = 8;
/** 2,240 pixels across, which is above 300 dpi at the width of a page. */
const PNG_SCALE = 4;

const textContext = Object.assign(document.createElement("canvas").getContext("2d"), {
  font: `${FONT_SIZE}px ${FONT_FAMILY}`,
});
const measureText = (text) => textContext.measureText(text).width;

/** Splits `text` after spaces, and after the punctuation of keys and TOML values. Numbers stay whole. */
const splitWords = (text) => text.split(/(?<=[ =_]|[a-z][.-]|\D,)(?! )/i);

/** Returns the lines of `text`, each at most `width` wide. A word that is wider is broken. */
function wrapText(text, width) {
  const lines = [""];
  const exceedsWidth = (line) => measureText(line.trimEnd()) > width;
  for (const part of splitWords(text).flatMap((word) => (exceedsWidth(word) ? [...word] : word))) {
    if (lines.at(-1) && exceedsWidth(lines.at(-1) + part)) lines.push("");
    lines[lines.length - 1] += part;
  }
  return lines.map((line) => line.trimEnd());
}

/** Appends `lines` to the d3 selection `parent`, with the top left corner at `left` and `top`. */
function drawTextLines(parent, lines, left, top) {
  const group = parent.append("g").attr("text-anchor", "start");
  lines.forEach((line, index) =>
    group
      .append("text")
      .attr("x", left)
      .attr("y", top + FONT_SIZE + index * LINE_HEIGHT)
      .text(line),
  );
  return group;
}

/** An entry without a colour is the legend's title. */
const getSwatchWidth = ({ color }) => (color ? LEGEND_SWATCH_WIDTH : 0);

/** Returns `entries` with the position of each, wrapped to `width`. */
function layOutLegend(entries, left, top, width) {
  let [x, y] = [left, top + LEGEND_LINE_HEIGHT / 2 + 2];
  return entries.map((entry) => {
    const entryWidth = getSwatchWidth(entry) + measureText(entry.label) + 16;
    if (x > left && x + entryWidth > width) [x, y] = [left, y + LEGEND_LINE_HEIGHT];
    const placedEntry = { ...entry, x, y, lines: wrapText(entry.label, width - x - LEGEND_SWATCH_WIDTH) };
    x += entryWidth;
    y += (placedEntry.lines.length - 1) * LEGEND_LINE_HEIGHT;
    return placedEntry;
  });
}

function drawLegend(svg, entries) {
  const legend = d3.select(svg).append("g").attr("aria-label", "legend").attr("text-anchor", "start");
  for (const { lines, color, dash, symbol, x, y } of entries) {
    const entry = legend.append("g").attr("transform", `translate(${x},${y})`);
    if (symbol) {
      entry.append("path").attr("d", d3.symbol(symbol, 60)()).attr("transform", "translate(14,0)").attr("fill", color);
    } else if (color) {
      entry.append("line").attr("x2", 22).attr("stroke", color).attr("stroke-width", 2).attr("stroke-dasharray", dash);
    }
    drawTextLines(entry, lines, getSwatchWidth({ color }), 4.5 - FONT_SIZE);
  }
}

/** Draws Observable Plot `options` with the report's defaults. `legend` has `{ label, color, dash or symbol }`. */
function drawPlot({ title, subtitle, legend = [], isWide, hasProtocolTimes }, options) {
  const width = isWide ? WIDE_FIGURE_WIDTH : FIGURE_WIDTH;
  const left = options.marginLeft ?? MARGIN_LEFT;
  const subtitleText = [subtitle, hasProtocolTimes && isInRealTerms && `Times in ${realTermsLabel}`]
    .filter(Boolean)
    .join(" · ");
  const subtitleLines = subtitleText ? wrapText(subtitleText, width - left - MARGIN_RIGHT) : [];
  const subtitleHeight = subtitleLines.length * LINE_HEIGHT;
  const entries = layOutLegend(legend, left, subtitleHeight, width);
  const legendHeight =
    entries.length > 0 ? entries.at(-1).y + LEGEND_LINE_HEIGHT * (entries.at(-1).lines.length - 0.5) : subtitleHeight;
  const axisDefaults = { labelAnchor: "center", labelArrow: "none" };
  const svg = Plot.plot({
    width,
    marginLeft: MARGIN_LEFT,
    marginRight: MARGIN_RIGHT,
    marginBottom: 44,
    ariaLabel: title,
    ...options,
    height: (options.height ?? 290) + legendHeight,
    marginTop: (options.marginTop ?? 20) + legendHeight,
    x: { ...axisDefaults, labelOffset: 38, ...options.x },
    y: { ...axisDefaults, grid: true, ...options.y },
  });
  const selection = d3.select(svg).attr("font-family", FONT_FAMILY).attr("font-size", FONT_SIZE);
  selection.attr("color", COLORS.black).attr("role", "img");
  selection.insert("rect", ":first-child").attr("width", "100%").attr("height", "100%").attr("fill", "white");
  drawLegend(svg, entries);
  drawTextLines(selection, subtitleLines, left, 0);
  return svg;
}

/** Returns the text of an SVG file with `plot`, its title above, and what the page says about it below. */
function exportSvg(plot, { title, caption, exportNote = caption }) {
  const { width, height: plotHeight } = plot.viewBox.baseVal;
  // Bold text is wider than `measureText` says.
  const titleLines = wrapText(title, 0.85 * width);
  const noteLines = [exportNote, pageDescription]
    .filter(Boolean)
    .flatMap((note) => wrapText(note, width - 2 * EXPORT_PADDING));
  const plotTop = 2 * EXPORT_PADDING + titleLines.length * LINE_HEIGHT;
  const noteTop = plotTop + plotHeight + EXPORT_PADDING;
  const height = Math.ceil(noteTop + noteLines.length * LINE_HEIGHT + EXPORT_PADDING);
  const svg = d3
    .select(plot.cloneNode(true))
    .attr("height", height)
    .attr("viewBox", `0 ${-plotTop} ${width} ${height}`);
  svg.selectAll('.brush, [aria-label="tip"]').remove();
  svg.select("rect").attr("y", -plotTop);
  drawTextLines(svg, titleLines, EXPORT_PADDING, EXPORT_PADDING - plotTop).attr("font-weight", "bold");
  drawTextLines(svg, noteLines, EXPORT_PADDING, noteTop - plotTop).attr("fill", "#57606a");
  return new XMLSerializer().serializeToString(svg.node());
}

async function convertToPng(svgText) {
  const image = new Image();
  image.src = `data:image/svg+xml,${encodeURIComponent(svgText)}`;
  await image.decode();
  const canvas = createElement("canvas", { width: image.width * PNG_SCALE, height: image.height * PNG_SCALE });
  canvas.getContext("2d").drawImage(image, 0, 0, canvas.width, canvas.height);
  return new Promise((resolve) => canvas.toBlob(resolve));
}

/** Creates a figure of `options.rows`, with a CSV file as a table has. `getPlotOptions` is called only if there are rows. */
function createFigure(options, getPlotOptions) {
  const { id, rows, listCsvRows = (row) => [row] } = options;
  if (rows.length === 0) return createFigureFrame(options, null);
  const svg = drawPlot(options, getPlotOptions());
  return createFigureFrame(options, svg, [
    createButton("SVG", () => downloadBlob(id, "svg", new Blob([exportSvg(svg, options)], { type: "image/svg+xml" }))),
    createButton("PNG", async () => downloadBlob(id, "png", await convertToPng(exportSvg(svg, options)))),
    createCsvButton(id, () => rows.flatMap(listCsvRows)),
  ]);
}

/** Returns the marks of a labelled dashed line at `value` on `axis`, which is "x" or "y". `dx` and `dy` move the label. */
function createThresholdMarks(axis, value, label, { dx = 0, dy = 0 } = {}) {
  const style = { stroke: COLORS.black, strokeDasharray: "4 3" };
  const text = {
    [axis]: (datum) => datum,
    text: () => label,
    lineAnchor: "bottom",
    dx,
    dy: dy - 4,
    fontSize: 12,
  };
  return axis === "x"
    ? [Plot.ruleX([value], style), Plot.text([value], { ...text, frameAnchor: "top" })]
    : [
        Plot.ruleY([value], style),
        Plot.text([value], { ...text, frameAnchor: "right", stroke: "white", fill: COLORS.black }),
      ];
}

/**
 * Returns the `marks` of `thresholds`, which are pairs of a value on the horizontal axis and a label, in increasing order,
 * and the `marginTop` that they need. Each label takes the lowest line on which it overlaps no other, and stays to the right
 * of the vertical axis. `getOffset` converts a value to pixels from that axis.
 */
function layOutThresholds(thresholds, getOffset) {
  const lineEnds = [];
  const marks = thresholds.map(([value, label]) => {
    const halfWidth = measureText(label) / 2;
    const center = Math.max(getOffset(value), halfWidth);
    const lineIndex = [...lineEnds, -Infinity].findIndex((end) => end < center - halfWidth);
    lineEnds[lineIndex] = center + halfWidth;
    return createThresholdMarks("x", value, label, { dx: center - getOffset(value), dy: -lineIndex * LINE_HEIGHT });
  });
  return { marks, marginTop: 4 + Math.max(1, lineEnds.length) * LINE_HEIGHT };
}

/** Gives each of `labels` a colour and a dash pattern. */
const createLineLegend = (labels) =>
  labels.map((label, index) => ({ label, color: PALETTE[index], dash: DASHES[index % DASHES.length] }));

/** Returns at most about `count` whole-number ticks from `first` to `last`. */
const listIntegerTicks = (first, last, count) => d3.ticks(first, last, count).filter(Number.isInteger);

const formatTick = (value) => (Math.abs(value) >= 1e5 ? d3.format("~s")(value) : formatNumber(value));
