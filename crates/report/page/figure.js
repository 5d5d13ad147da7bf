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
const FIGURE_WIDTH = 560;
const WIDE_FIGURE_WIDTH = 1152;
const LEGEND_LINE_HEIGHT = 20;
const LEGEND_SWATCH_WIDTH = 28;
const MARGIN_LEFT = 78;
/** 2,240 pixels across, which is above 300 dpi at the width of a page. */
const PNG_SCALE = 4;

const textContext = Object.assign(document.createElement("canvas").getContext("2d"), {
  font: `${FONT_SIZE}px ${FONT_FAMILY}`,
});
const measureText = (text) => textContext.measureText(text).width;

/** Returns `entries` with the position of each, wrapped to `width`. */
function layOutLegend(entries, left, width) {
  let [x, y] = [left, LEGEND_LINE_HEIGHT / 2 + 2];
  return entries.map((entry) => {
    const entryWidth = LEGEND_SWATCH_WIDTH + measureText(entry.label) + 16;
    if (x > left && x + entryWidth > width) [x, y] = [left, y + LEGEND_LINE_HEIGHT];
    x += entryWidth;
    return { ...entry, x: x - entryWidth, y };
  });
}

function drawLegend(svg, entries) {
  const legend = d3.select(svg).append("g").attr("aria-label", "legend").attr("text-anchor", "start");
  for (const { label, color, dash, symbol, x, y } of entries) {
    const entry = legend.append("g").attr("transform", `translate(${x},${y})`);
    if (symbol) {
      entry.append("path").attr("d", d3.symbol(symbol, 60)()).attr("transform", "translate(14,0)").attr("fill", color);
    } else {
      entry.append("line").attr("x2", 22).attr("stroke", color).attr("stroke-width", 2).attr("stroke-dasharray", dash);
    }
    entry.append("text").attr("x", LEGEND_SWATCH_WIDTH).attr("y", 4.5).text(label);
  }
}

/** Draws Observable Plot `options` with the report's defaults. `legend` has `{ label, color, dash or symbol }`. */
function drawPlot({ title, legend = [], isWide, hasProtocolTimes }, options) {
  const width = isWide ? WIDE_FIGURE_WIDTH : FIGURE_WIDTH;
  const entries = layOutLegend(legend, options.marginLeft ?? MARGIN_LEFT, width);
  const legendHeight = entries.length > 0 ? entries.at(-1).y + LEGEND_LINE_HEIGHT / 2 : 0;
  const axisDefaults = { labelAnchor: "center", labelArrow: "none" };
  const svg = Plot.plot({
    width,
    marginLeft: MARGIN_LEFT,
    marginRight: 24,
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
  if (hasProtocolTimes && isInRealTerms) {
    const label = selection.append("text").text(REAL_TERMS_LABEL).attr("text-anchor", "end").attr("font-size", 11);
    label.attr("x", width - 4).attr("y", svg.getAttribute("height") - 6);
  }
  return svg;
}

function serializeSvg(svg) {
  const copy = svg.cloneNode(true);
  d3.select(copy).selectAll('.brush, [aria-label="tip"]').remove();
  return new XMLSerializer().serializeToString(copy);
}

async function convertToPng(svg) {
  const image = new Image();
  image.src = `data:image/svg+xml,${encodeURIComponent(serializeSvg(svg))}`;
  await image.decode();
  const canvas = createElement("canvas", { width: image.width * PNG_SCALE, height: image.height * PNG_SCALE });
  canvas.getContext("2d").drawImage(image, 0, 0, canvas.width, canvas.height);
  return new Promise((resolve) => canvas.toBlob(resolve));
}

/** Creates a figure whose CSV file holds `options.rows`. `getPlotOptions` is called only if there are rows. */
function createFigure(options, getPlotOptions) {
  const { id, rows } = options;
  if (rows.length === 0) return createFigureFrame(options, null);
  const svg = drawPlot(options, getPlotOptions());
  return createFigureFrame(options, svg, [
    createButton("SVG", () => downloadBlob(id, "svg", new Blob([serializeSvg(svg)], { type: "image/svg+xml" }))),
    createButton("PNG", async () => downloadBlob(id, "png", await convertToPng(svg))),
    createCsvButton(id, rows),
  ]);
}

/** Returns the marks of a labelled dashed line at `value` on `axis`, which is "x" or "y". */
function createThresholdMarks(axis, value, label) {
  const style = { stroke: COLORS.black, strokeDasharray: "4 3" };
  const text = { [axis]: (datum) => datum, text: () => label, lineAnchor: "bottom", dy: -4, fontSize: 12 };
  return axis === "x"
    ? [Plot.ruleX([value], style), Plot.text([value], { ...text, frameAnchor: "top" })]
    : [
        Plot.ruleY([value], style),
        Plot.text([value], { ...text, frameAnchor: "right", stroke: "white", fill: COLORS.black }),
      ];
}

/** Gives each of `labels` a colour and a dash pattern. */
const createLineLegend = (labels) =>
  labels.map((label, index) => ({ label, color: PALETTE[index], dash: DASHES[index % DASHES.length] }));

/** Returns at most about `count` whole-number ticks from `first` to `last`. */
const listIntegerTicks = (first, last, count) => d3.ticks(first, last, count).filter(Number.isInteger);
