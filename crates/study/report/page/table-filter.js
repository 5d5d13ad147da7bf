// The filter of a table: terms of text, and comparisons of a column with a value.

const FILTER_HELP =
  "Rows must match every term. A term is text, or part of a column's title with a comparison, such as seed=2 or lost>0.";

/** For each operator, the results of `d3.ascending` that satisfy it. */
const OPERATOR_ORDERS = { "<": [-1], "<=": [-1, 0], "=": [0], "==": [0], "!=": [-1, 1], ">=": [0, 1], ">": [1] };

class FilterError extends Error {}

const getSortValue = (column, row) => (column.getSortValue ?? column.getValue)(row);
const formatCell = (value) => (typeof value === "number" || value === null ? formatNumber(value) : value);
const normalizeText = (text) =>
  text
    .toLowerCase()
    .replaceAll("−", "-")
    .replace(/(?<=\d),(?=\d{3}(?!\d))/g, "");
const joinWords = (text) => text.toLowerCase().replace(/\s+/g, "_");
const stripUnit = (title) => title.replace(/ \(.*\)$/, "");

function getCellText(column, row) {
  const value = formatCell(column.getValue(row));
  return normalizeText(String(value?.textContent ?? value ?? ""));
}

/** Returns the first word of the column's `unit`, or of the parentheses that end its title. */
const getColumnUnit = ({ unit, title }) => (unit ?? /\((.*)\)$/.exec(title)?.[1] ?? "").split(/[, ]/)[0];

/** Finds a column of the table or of its CSV file. A whole name takes precedence over a part of one. */
function findFilterColumn(name, { rows, columns, listCsvRows = (row) => [row] }) {
  const [csvRow, otherCsvRow] = listCsvRows(rows[0]);
  const csvColumns = Object.entries(otherCsvRow ? {} : csvRow).map(([title, value]) => ({
    title,
    getValue: (row) => listCsvRows(row)[0][title],
    isNumeric: typeof value === "number",
  }));
  const findColumn = (isMatch) =>
    [...columns, ...csvColumns].find(({ title, name = title }) =>
      [title, stripUnit(title), name].map(joinWords).some(isMatch),
    );
  const column = findColumn((text) => text === name) ?? findColumn((text) => text.includes(name));
  if (!column) throw new FilterError(`"${name}" names no column.`);
  return column;
}

function parseComparison(term, table) {
  const [, name, operator, operand] = /^([^<>=!]+)([<>=!]+)(.+)$/.exec(term) ?? [];
  const orders = OPERATOR_ORDERS[operator];
  if (!orders) throw new FilterError(`"${term}" is no comparison such as seed=2, seed!=2 or seed>2.`);
  const column = findFilterColumn(name, table);
  // An operand that is a cell's text, such as `1s`, stands for that cell's value, unless the cell is a rounded number.
  const hasOperand = (row) => getCellText(column, row) === operand;
  const [equalRow, quantity] = [table.rows.find(hasOperand), parseQuantity(operand, getColumnUnit(column))];
  const isCellValue = equalRow && (!column.isNumeric || Number.isNaN(quantity));
  const limit = isCellValue ? getSortValue(column, equalRow) : quantity;
  if (Number.isNaN(limit))
    throw new FilterError(`"${operand}" is neither a cell of "${column.title}" nor a number in its unit.`);
  const isEquality = !/[<>]/.test(operator);
  return (row) => orders.includes(isEquality && hasOperand(row) ? 0 : d3.ascending(getSortValue(column, row), limit));
}

function parseTextTerm(term, { rows, columns }) {
  const textColumns = columns.filter(({ isNumeric }) => !isNumeric);
  const hasEqualCell = (row, columns) => columns.some((column) => getCellText(column, row) === term);
  // `view-merge` selects that rule, and not `view-merge-unsigned` as well.
  if (rows.some((row) => hasEqualCell(row, textColumns))) return (row) => hasEqualCell(row, textColumns);
  return (row) =>
    textColumns.some((column) => getCellText(column, row).includes(term)) ||
    (/^[-\d.]+$/.test(term) && hasEqualCell(row, columns));
}

/** Returns the rows of `table` that match every term of `filter`. Throws a `FilterError` for an invalid term. */
function filterRows(table, filter) {
  let text = normalizeText(filter).replace(/\s*([<>=!]+)\s*/g, "$1");
  // A title with spaces is one name if an operator follows it.
  const titles = table.columns.flatMap(({ title }) => [title, stripUnit(title)]).map(normalizeText);
  for (const title of d3.sort(titles, (title) => -title.length))
    for (const symbol of "<>=!") text = text.replaceAll(title + symbol, () => joinWords(title) + symbol);
  const terms =
    text.replace(/(?<=\d)\s+(\S+)/g, (text, word) => (isUnitSuffix(word) ? word : text)).match(/\S+/g) ?? [];
  const predicates = terms.map((term) => (/[<>=]/.test(term) ? parseComparison : parseTextTerm)(term, table));
  return table.rows.filter((row) => predicates.every((matchesRow) => matchesRow(row)));
}
