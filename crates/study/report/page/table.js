// Tables that sort and filter their rows, and keep their key columns in view.

/** A table displays this many cells until more rows are requested, which keeps typing in its filter responsive. */
const INITIAL_CELL_COUNT = 4000;
const MIN_FILTERED_ROW_COUNT = 11;
/** A printed table has its key columns and this many more, which fit on a page. */
const MAX_PRINTED_COLUMN_COUNT = 6;

/** The filter and the sort order of each table by its id, so that a redraw and Back keep them. */
const tableStates = new Map(history.state?.tableStates);

/** Keeps the copy in the current history entry up to date, because a reload restores it. */
function updateStoredTableStates() {
  if (history.state) history.replaceState({ ...history.state, tableStates }, "");
}
addEventListener("popstate", updateStoredTableStates);

const defineTextColumn = (title, key) => ({ title, getValue: (row) => row[key] });
const defineNumberColumn = (title, key) => ({ ...defineTextColumn(title, key), isNumeric: true });

/** Returns the result of `filterRows` with its rows in order. Rows without a value are last in either direction. */
function selectRows(table, { filter, sortIndex, isDescending }) {
  const { rows, notes } = filterRows(table, filter);
  if (sortIndex === null) return { rows, notes };
  const compareValues = isDescending ? d3.descending : d3.ascending;
  const entries = rows.map((row) => ({ row, value: getSortValue(table.columns[sortIndex], row) }));
  const sortedEntries = d3.sort(entries, (first, second) => compareValues(first.value, second.value));
  return { rows: sortedEntries.map(({ row }) => row), notes };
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
 * `isNumeric`, and `isKey`, which keeps it in view. Key columns come first. For filters it may have a second `name`, a
 * `unit`, and `getKeyword`, which returns a word that stands for a row's cell.
 */
function createTable(options) {
  const { id, title, rows, columns, listCsvRows = (row) => [row] } = options;
  if (rows.length === 0) return createFigureFrame(options, null);
  if (!tableStates.has(id))
    tableStates.set(id, {
      filter: "",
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
  const csvButton = createCsvButton(id, () => selectRows(options, state).rows.flatMap(listCsvRows));

  function drawRows() {
    const createRow = (row) => createTableRow("td", columns, (column) => formatCell(column.getValue(row)));
    let [matches, filterNotes, filterError] = [[], [], null];
    try {
      ({ rows: matches, notes: filterNotes } = selectRows(options, state));
    } catch (error) {
      if (!(error instanceof FilterError)) throw error;
      filterError = error;
    }
    body.replaceChildren(...matches.slice(0, state.rowLimit).map(createRow));
    const direction = state.isDescending ? "descending" : "ascending";
    for (const cell of header.cells) cell.ariaSort = cell.cellIndex === state.sortIndex ? direction : null;
    moreRowsButton.hidden = matches.length <= state.rowLimit;
    csvButton.disabled = matches.length === 0;
    const notes = [
      filterError && `The filter is invalid: ${filterError.message}`,
      state.filter &&
        !filterError &&
        `The filter "${state.filter}" matches ${formatNumber(matches.length)} of ${formatCount(rows.length, "row")}.`,
      ...filterNotes,
      matches.length > state.rowLimit &&
        `These are the first ${formatCount(state.rowLimit, "row")}; the CSV file has all ${formatNumber(matches.length)}.`,
    ];
    rowCountNote.textContent = notes.filter(Boolean).join(" ");
  }

  drawRows();
  header.querySelectorAll(".key").forEach((cell) => keyColumnObserver.observe(cell));
  const filterInput = createElement("input", {
    type: "search",
    placeholder: "Filter: text, or column>0",
    title: FILTER_HELP,
    ariaLabel: `Filter: ${title}`,
    value: state.filter,
    oninput: () => updateState({ filter: filterInput.value }),
  });
  const table = createElement("table", {}, createElement("thead", {}, header), body);
  const content = [
    createElement("div", { className: "scroll", tabIndex: 0 }, table),
    rowCountNote,
    moreRowsButton,
    header.querySelector(".screen-only") &&
      createElement("p", { className: "muted print-only" }, "The CSV file has further columns."),
  ];
  const hasFilter = columns[0].isKey || rows.length >= MIN_FILTERED_ROW_COUNT;
  return createFigureFrame(options, content, [hasFilter && filterInput, csvButton]);
}
