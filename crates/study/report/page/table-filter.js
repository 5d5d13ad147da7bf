// The filter of a table: terms of text, and comparisons of a column with a value.

const FILTER_HELP =
  "Rows must match every term. A term is text, or part of a column's title with a comparison, such as seed=2 or lost>0.";

/** For each operator, the results of `d3.ascending` that satisfy it. */
const OPERATOR_ORDERS = { "<": [-1], "<=": [-1, 0], "=": [0], "==": [0], "!=": [-1, 1], ">=": [0, 1], ">": [1] };

const MAX_LISTED_COLUMN_COUNT = 4;

class FilterError extends Error {}

const getSortValue = (column, row) => (column.getSortValue ?? column.getValue)(row);
const formatCell = (value) => (typeof value === "number" || value === null ? formatNumber(value) : value);
const normalizeText = (text) =>
  text
    .toLowerCase()
    .replaceAll("−", "-")
    .replace(/(?<=\d),(?=\d{3}(?!\d))/g, "");
/** Returns a form of a column's name in which spaces, underscores and other punctuation are equal. */
const joinWords = (text) => (text.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? []).join("_");
const stripUnit = (title) => title.replace(/ \(.*\)$/, "");

function getCellText(column, row) {
  const value = formatCell(column.getValue(row));
  return normalizeText(String(value?.textContent ?? value ?? ""));
}

/** Returns the first word of the column's `unit`, or of the parentheses that end its title. */
const getColumnUnit = ({ unit, title }) => (unit ?? /\((.*)\)$/.exec(title)?.[1] ?? "").split(/[, ]/)[0];

const hasCellText = (column, row, text) => getCellText(column, row) === text || column.getKeyword?.(row) === text;
const quoteTitle = ({ title }) => `"${title}"`;

/**
 * Returns the columns that `name` may mean. A whole name takes precedence over a part of one, and the table over its CSV
 * file. A part never matches the unit in a title.
 */
function listNamedColumns(name, { rows, columns, listCsvRows = (row) => [row] }) {
  const [csvRow, otherCsvRow] = listCsvRows(rows[0]);
  const csvColumns = Object.entries(otherCsvRow ? {} : csvRow).map(([title, value]) => ({
    title,
    getValue: (row) => listCsvRows(row)[0][title],
    isNumeric: typeof value === "number",
  }));
  const key = joinWords(name);
  if (!key) return [];
  const listNames = ({ title, name = "" }) => [stripUnit(title), name, name.replace(/_percent$/, "")].map(joinWords);
  const hasName = (column) => [joinWords(column.title), ...listNames(column)].includes(key);
  const hasLastPart = ({ title, isKey }) => isKey && joinWords(title).endsWith(`_${key}`);
  const hasPart = (column) => listNames(column).some((text) => text.includes(key));
  const matches = [
    columns.filter(({ title }) => title.toLowerCase() === name),
    ...[hasName, hasLastPart, hasPart].flatMap((isMatch) => [columns.filter(isMatch), csvColumns.filter(isMatch)]),
  ];
  return matches.find((list) => list.length > 0) ?? [];
}

function findFilterColumn(name, table) {
  const columns = listNamedColumns(name, table);
  if (columns.length === 0) throw new FilterError(`"${name}" names no column.`);
  if (columns.length === 1) return columns[0];
  const titles = columns.slice(0, MAX_LISTED_COLUMN_COUNT).map(quoteTitle).join(", ");
  const omittedCount = columns.length - MAX_LISTED_COLUMN_COUNT;
  throw new FilterError(
    `"${name}" is ambiguous: it matches ${titles}${omittedCount > 0 ? ` and ${omittedCount} more` : ""}.`,
  );
}

/** Returns the `matchesRow` predicate of `term`, and a `note` that names its column. */
function parseComparison(term, table) {
  const [, name, operator, operand] = /^([^<>=!]+)([<>=!]+)(.+)$/.exec(term) ?? [];
  const orders = OPERATOR_ORDERS[operator];
  if (!orders) throw new FilterError(`"${term}" is no comparison such as seed=2, seed!=2 or seed>2.`);
  const column = findFilterColumn(name, table);
  const note = `"${name}" is the column ${quoteTitle(column)}`;
  const hasOperand = (row) => hasCellText(column, row, operand);
  const [equalRow, quantity] = [table.rows.find(hasOperand), parseQuantity(operand, getColumnUnit(column))];
  const isEquality = !/[<>]/.test(operator);
  const hasNumber = (row) => ["number", "bigint"].includes(typeof getSortValue(column, row));
  if (isEquality && !column.isNumeric && !table.rows.some(hasNumber)) {
    return {
      matchesRow: (row) => hasOperand(row) === orders.includes(0),
      note: equalRow ? `${note}.` : `${note}, in which no row has "${operand}".`,
    };
  }
  // An operand that is a cell's text, such as `1s`, stands for that cell's value, unless the cell is a rounded number.
  const isCellValue = equalRow && (!column.isNumeric || Number.isNaN(quantity));
  const limit = isCellValue ? getSortValue(column, equalRow) : quantity;
  if (Number.isNaN(limit))
    throw new FilterError(`"${operand}" is neither a cell of "${column.title}" nor a number in its unit.`);
  const getOrder = (row) => (isEquality && hasOperand(row) ? 0 : d3.ascending(getSortValue(column, row), limit));
  return { matchesRow: (row) => orders.includes(getOrder(row)), note: `${note}.` };
}

function parseTextTerm(term, { rows, columns }) {
  const textColumns = columns.filter(({ isNumeric }) => !isNumeric);
  const hasEqualCell = (row, columns) => columns.some((column) => hasCellText(column, row, term));
  // `view-merge` selects that rule, and not `view-merge-unsigned` as well.
  if (rows.some((row) => hasEqualCell(row, textColumns))) return (row) => hasEqualCell(row, textColumns);
  return (row) =>
    textColumns.some((column) => getCellText(column, row).includes(term)) ||
    (/^[-\d.]+$/.test(term) && hasEqualCell(row, columns));
}

const isComparison = (term) => /[<>=]/.test(term);

/** Splits `filter` at its spaces. The words before an operator are one name, as far as they name a column together. */
function splitTerms(table, filter) {
  const text = normalizeText(filter)
    .replace(/\s*([<>=!]+)\s*/g, "$1")
    .replace(/(?<=\d)\s+(\S+)/g, (text, word) => (isUnitSuffix(word) ? word : text));
  const terms = [];
  for (const word of text.match(/\S+/g) ?? []) {
    const lastWord = word.split(/[<>=!]/)[0];
    const startsName = (index) => listNamedColumns([...terms.slice(index), lastWord].join(" "), table).length > 0;
    const indices = isComparison(word) ? d3.range(terms.findLastIndex(isComparison) + 1, terms.length) : [];
    terms.push([...terms.splice(indices.find(startsName) ?? terms.length), word].join(" "));
  }
  return terms;
}

/**
 * Returns the `rows` of `table` that match every term of `filter`, and `notes` on the columns that it compares. Throws a
 * `FilterError` for an invalid term.
 */
function filterRows(table, filter) {
  const conditions = splitTerms(table, filter).map((term) =>
    isComparison(term) ? parseComparison(term, table) : { matchesRow: parseTextTerm(term, table) },
  );
  return {
    rows: table.rows.filter((row) => conditions.every(({ matchesRow }) => matchesRow(row))),
    notes: [...new Set(conditions.flatMap(({ note }) => note ?? []))],
  };
}
