// DOM construction, number formats and downloads. Text only ever enters the page as text nodes.

/** Creates an element. `properties` are assigned to it, and false or null children are skipped. */
function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat().filter((child) => child !== null && child !== undefined && child !== false));
  return element;
}

const createButton = (text, onclick, properties) => createElement("button", { onclick, ...properties }, text);
const createMutedText = (...text) => createElement("p", { className: "muted" }, ...text);
const createSection = (title, ...children) => createElement("section", {}, createElement("h2", {}, title), ...children);
const createFigureGrid = (...figures) => createElement("div", { className: "figures" }, ...figures);
const createCardGrid = (cards) => createElement("div", { className: "cards" }, cards);

/** `status` is "holds", "violated" or "incomplete". */
function createVerdict(status, headline, details) {
  const paragraphs = details.filter(Boolean).map((detail) => createElement("p", {}, detail));
  return createElement("div", { className: `verdict ${status}` }, createElement("strong", {}, headline), paragraphs);
}

/** The title and the facts of the header, which exported plots repeat. */
let pageDescription = "";

function createPageHeader(title, facts, control) {
  pageDescription = [title, ...facts].join(" · ");
  document.title = `${title} · slotsim`;
  return createElement("header", {}, createElement("h1", {}, title), createMutedText(facts.join(" · ")), control);
}

/** Formats integers in full, and other numbers with four significant digits. */
function formatNumber(value) {
  if (value === null || value === undefined || Number.isNaN(value)) return "–";
  return d3.format(Number.isInteger(value) || Math.abs(value) >= 1000 ? ",.0f" : ",.4~r")(value);
}

const formatMilliseconds = (value) => `${d3.format(",.1~f")(value)} ms`;
const formatBytes = (value) =>
  d3
    .format(".3~s")(value)
    .replace(/([a-zA-Z]?)$/, " $1B");
/** Adds decimals where two would round a rare event to 0%, or its complement to 100%. */
function formatShare(count, total) {
  if (total === 0) return "–";
  return d3.format(Math.min(count, total - count) / total < 0.001 ? ".5~%" : ".2~%")(count / total);
}

const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
const describeBuild = ({ program_version, build_id }) =>
  `slotsim ${program_version}${build_id ? `, build ${build_id.slice(0, 8)}` : ""}`;
const abbreviateHashes = (text) => text.replace(/\b([0-9a-f]{8})[0-9a-f]{24,}\b/g, "$1…");
const capitalizeText = (text) => text[0].toUpperCase() + text.slice(1);

function downloadBlob(id, extension, blob) {
  const href = URL.createObjectURL(blob);
  createElement("a", { href, download: `${id}${isInRealTerms ? "-12s" : ""}.${extension}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Prefixes an apostrophe to text that a spreadsheet would evaluate. */
function escapeFormula(cell) {
  return typeof cell === "string" && /^[=+\-@\t\r]/.test(cell) && !Number.isFinite(Number(cell)) ? `'${cell}` : cell;
}

/** Writes a tiny number without an exponent, as the CSV files of a run or sweep do. */
function expandExponent(cell) {
  if (typeof cell !== "number") return cell;
  return String(cell).replace(
    /(\d)\.?(\d*)e-(\d+)/,
    (_, first, rest, exponent) => `0.${"0".repeat(exponent - 1)}${first}${rest}`,
  );
}

/** `listRows` returns objects with the same keys. */
function createCsvButton(id, listRows) {
  return createButton("CSV", () => {
    const rows = listRows().map((row) => (isInRealTerms ? { ...row, protocol_times: realTermsLabel } : row));
    const lines = [Object.keys(rows[0]), ...rows.map(Object.values)].map((cells) =>
      cells.map(escapeFormula).map(expandExponent),
    );
    downloadBlob(id, "csv", new Blob([`${d3.csvFormatRows(lines)}\n`], { type: "text/csv" }));
  });
}

/** Wraps a plot or table with its title, download buttons and caption. Without `content`, shows `placeholder`. */
function createFigureFrame({ id, title, caption, isWide, placeholder = "No data." }, content, buttons) {
  return createElement(
    "figure",
    { id, className: isWide ? "wide" : "" },
    createElement("header", {}, createElement("h3", {}, title), content && buttons),
    content ?? createElement("p", { className: "placeholder" }, placeholder),
    content && caption && createElement("figcaption", {}, caption),
  );
}
