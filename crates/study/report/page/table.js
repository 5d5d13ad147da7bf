// Tables that sort and filter their rows, and keep their key columns in view.

/** A table displays this many cells until more rows are requested, which keeps typing in its filters responsive. */
const INITIAL_CELL_COUNT = 4000;
const MIN_FILTERED_ROW_COUNT = 11;
/** A printed table has its key columns and this many more, which fit on a page. */
const MAX_PRINTED_COLUMN_COUNT = 6;

/** The filters and the sort order of each table by its id, so that a redraw and Back keep them. */
const tableStates = new Map(history.state?.tableStates);

/** Keeps the copy in the current history entry up to date, because a reload restores it. */
function updateStoredTableStates() {
  if (history.state) history.replaceState({ ...history.state, tableStates }, "");
}
addEventListener("popstate", updateStoredTableStates);

const defineTextColumn = (title, key) => ({ title, getValue: (row) => row[key] });
const defineNumberColumn = (title, key) => ({ ...defineTextColumn(title, key), isNumeric: true });

/** Rows without a value are last in either direction. */
function sortRows(rows, column, isDescending) {
  const compareValues = isDescending ? d3.descending : d3.ascending;
  const entries = rows.map((row) => ({ row, value: getSortValue(column, row) }));
  return d3.sort(entries, (first, second) => compareValues(first.value, second.value)).map(({ row }) => row);
}

/** Offsets each sticky key column by the widths of those before it. */
const keyColumnObserver = new ResizeObserver((entries) => {
  for (const { target } of entries) {
    if (!target.isConnected) keyColumnObserver.unobserve(target);
    let offset = 0;
    for (const cell of target.parentElement.querySelectorAll(".key")) {
      target.closest("table").style.setProperty(`--key-offset-${cell.cellIndex}`, `${offset}px`);
      offset += cell.getBoundingClientRect().width;
    }
  }
});

function createTableRow(tag, columns, getContent) {
  const keyCount = columns.filter(({ isKey }) => isKey).length;
  const createCell = (column, index) => {
    const content = getContent(column, index);
    const cell = createElement(tag, {}, column.isKey ? createElement("div", {}, content) : content);
    cell.classList.toggle("number", Boolean(column.isNumeric));
    cell.classList.toggle("screen-only", index >= keyCount + MAX_PRINTED_COLUMN_COUNT);
    cell.classList.toggle("key", Boolean(column.isKey));
    if (column.isKey) cell.style.cssText = `left: var(--key-offset-${index}); --key-count: ${keyCount}`;
    return cell;
  };
  return createElement("tr", {}, columns.map(createCell));
}

/** Lets a scenario key wrap after its dots and underscores. */
const insertWordBreaks = (text) => text.split(/(?<=[._])/).flatMap((part) => [part, createElement("wbr")]);

/**
 * Creates a table of `options.rows`. `options.listCsvRows` maps a row to those of the CSV file.
 *
 * A column has a `title`, and `getValue`, which returns a number, text or an element. Optionally it has `getSortValue`,
 * `isNumeric`, and `isKey`, which keeps it in view. Key columns come first. Its filter lists `choices`, if it has them:
 * pairs of a result of its `getChoice` and a label.
 */
function createTable(options) {
  const { id, title, rows, columns, listCsvRows = (row) => [row] } = options;
  if (rows.length === 0) return createFigureFrame(options, null);
  if (!tableStates.has(id))
    tableStates.set(id, {
      filters: new Map(),
      sortIndex: null,
      isDescending: false,
      rowLimit: Math.ceil(INITIAL_CELL_COUNT / columns.length),
    });
  const state = tableStates.get(id);
  const updateState = (changes) => {
    Object.assign(state, changes);
    updateStoredTableStates();
    drawRows();
  };
  const createSortButton = (column, sortIndex) =>
    createButton(insertWordBreaks(column.title), () =>
      updateState({ sortIndex, isDescending: state.sortIndex === sortIndex && !state.isDescending }),
    );
  const [header, body] = [createTableRow("th", columns, createSortButton), createElement("tbody")];
  const rowCountNote = createMutedText();
  const moreRowsButton = createButton("Show more rows", () => updateState({ rowLimit: 2 * state.rowLimit }));
  const hasFilters = rows.length >= (columns[0].isKey ? 2 : MIN_FILTERED_ROW_COUNT);
  const filters = hasFilters ? columns.map((column) => ({ ...defineFilter(column, rows), name: column.title })) : [];
  // The title of a time has its terms, so a limit never applies in other terms than it was typed in.
  const getFilterState = ({ name }) => state.filters.get(name) ?? {};
  const listPredicates = () => filters.flatMap((filter) => filter.createPredicate(getFilterState(filter)) ?? []);
  const createFilterControl = (_, index) =>
    filters[index].createControl(getFilterState(filters[index]), (filterState) =>
      updateState({ filters: state.filters.set(filters[index].name, filterState) }),
    );
  const filterRow = hasFilters && createElement("tr", { className: "filters" });
  const drawFilters = () => filterRow.replaceChildren(...createTableRow("th", columns, createFilterControl).cells);
  const clearButton = createButton("Clear filters", () => {
    updateState({ filters: new Map() });
    drawFilters();
  });
  const csvButton = createCsvButton(id, () => selectRows().flatMap(listCsvRows));

  function selectRows() {
    const predicates = listPredicates();
    const matches = rows.filter((row) => predicates.every((matchesRow) => matchesRow(row)));
    return state.sortIndex === null ? matches : sortRows(matches, columns[state.sortIndex], state.isDescending);
  }

  function drawRows() {
    const createRow = (row) => createTableRow("td", columns, (column) => formatCell(column.getValue(row)));
    const matches = selectRows();
    body.replaceChildren(...matches.slice(0, state.rowLimit).map(createRow));
    const direction = state.isDescending ? "descending" : "ascending";
    for (const cell of header.cells) cell.ariaSort = cell.cellIndex === state.sortIndex ? direction : null;
    moreRowsButton.hidden = matches.length <= state.rowLimit;
    csvButton.disabled = matches.length === 0;
    const names = filters
      .filter((filter) => filter.createPredicate(getFilterState(filter)))
      .map(({ name }) => `"${name}"`);
    const errors = filters.map((filter) => filter.describeError?.(getFilterState(filter))).filter(Boolean);
    clearButton.hidden = names.length + errors.length === 0;
    const notes = [
      ...errors,
      names.length > 0 &&
        `${formatNumber(matches.length)} of ${formatCount(rows.length, "row")} pass the filters of ${names.join(", ")}.`,
      matches.length > state.rowLimit &&
        `These are the first ${formatCount(state.rowLimit, "row")}; the CSV file has all ${formatNumber(matches.length)}.`,
    ];
    rowCountNote.textContent = notes.filter(Boolean).join(" ");
  }

  if (hasFilters) drawFilters();
  drawRows();
  header.querySelectorAll(".key").forEach((cell) => keyColumnObserver.observe(cell));
  const table = createElement("table", {}, createElement("thead", {}, header, filterRow), body);
  const content = [
    createElement("div", { className: "scroll", tabIndex: 0 }, table),
    rowCountNote,
    moreRowsButton,
    header.querySelector(".screen-only") &&
      createElement("p", { className: "muted print-only" }, "The CSV file has further columns."),
  ];
  return createFigureFrame(options, content, [clearButton, csvButton]);
}
