// The filters of a table. Each column has a control: a list of its values, a range, or a part of its text.

/** A column with more distinct values gets a range or a text field instead of their list. */
const MAX_LISTED_VALUE_COUNT = 30;
/** The comparisons of each end of a range, of which the first is the default. */
const RANGE_OPERATORS = {
  min: { "≥": (value, limit) => value >= limit, ">": (value, limit) => value > limit },
  max: { "≤": (value, limit) => value <= limit, "<": (value, limit) => value < limit },
};

const getSortValue = (column, row) => (column.getSortValue ?? column.getValue)(row);
const formatCell = (value) => (typeof value === "number" || value === null ? formatNumber(value) : value);
const isEmptyValue = (value) => value === null || value === undefined || Number.isNaN(value);

function getCellText(column, row) {
  const value = formatCell(column.getValue(row));
  return String(value?.textContent ?? value ?? "");
}

/** Returns the number in `text`, which may be written as a cell is; null if `text` is blank, and otherwise NaN. */
function parseLimit(text = "") {
  const number = text.trim().replace("−", "-");
  return number
    ? Number(/^[+-]?[1-9]\d{0,2}(,\d{3})+(\.\d*)?$/.test(number) ? number.replaceAll(",", "") : number)
    : null;
}

/**
 * Returns the filter of `column`, which has `createControl`, `createPredicate` and optionally `describeError`. They take
 * the filter's state, which is plain data, and initially `{}`. The predicate is null while the state excludes nothing.
 */
function defineFilter(column, rows) {
  if (column.choices) return defineListFilter(column, column.choices, column.getChoice);
  const isQuantity = ["number", "bigint"].includes(typeof getSortValue(column, rows[0]));
  if (column.isNumeric || (isQuantity && !column.isKey)) return defineRangeFilter(column, rows);
  const firstRows = new Map();
  for (const row of rows) {
    const text = getCellText(column, row);
    if (!firstRows.has(text)) firstRows.set(text, row);
    if (firstRows.size > MAX_LISTED_VALUE_COUNT)
      return isQuantity ? defineRangeFilter(column, rows) : defineTextFilter(column);
  }
  const choices = d3.sort(firstRows, ([, row]) => getSortValue(column, row)).map(([text]) => [text, text || "(empty)"]);
  return defineListFilter(column, choices, (row) => getCellText(column, row));
}

/** `choices` are pairs of a result of `getChoice` and its label. */
function defineListFilter({ title }, choices, getChoice) {
  const createControl = ({ excluded = [] }, setState) => {
    const boxes = choices.map(([choice, label]) =>
      createElement("input", { type: "checkbox", ariaLabel: label, checked: !excluded.includes(choice) }),
    );
    const summary = createElement("summary", { ariaLabel: `Filter: ${title}` });
    const showCount = () => {
      const count = boxes.filter(({ checked }) => checked).length;
      summary.textContent = count === boxes.length ? "All" : `${count} of ${boxes.length}`;
    };
    const onchange = () => {
      showCount();
      setState({ excluded: choices.filter((_, index) => !boxes[index].checked).map(([choice]) => choice) });
    };
    const createSelectButton = (text, checked) =>
      createButton(text, () => {
        for (const box of boxes) box.checked = checked;
        onchange();
      });
    showCount();
    const labels = boxes.map((box, index) => createElement("label", {}, box, choices[index][1]));
    const buttons = [createSelectButton("All", true), createSelectButton("None", false)];
    return createElement(
      "details",
      { onchange },
      summary,
      createElement("div", { className: "choices" }, buttons, labels),
    );
  };
  const createPredicate = ({ excluded = [] }) => {
    const excludedChoices = new Set(excluded);
    return choices.some(([choice]) => excludedChoices.has(choice))
      ? (row) => !excludedChoices.has(getChoice(row))
      : null;
  };
  return { createControl, createPredicate };
}

function defineRangeFilter(column, rows) {
  const ends = Object.keys(RANGE_OPERATORS);
  const getOperator = (state, end) => state[`${end}Operator`] ?? Object.keys(RANGE_OPERATORS[end])[0];
  const createControl = (state, setState) => {
    const hasEmptyCell = rows.some((row) => isEmptyValue(getSortValue(column, row)));
    const updateState = (changes) => setState((state = { ...state, ...changes }));
    const createEnd = (end, index) => {
      const name = `${index === 0 ? "Minimum" : "Maximum"} of ${column.title}`;
      const options = Object.keys(RANGE_OPERATORS[end]).map((operator) =>
        createElement("option", { selected: operator === getOperator(state, end) }, operator),
      );
      const onchange = ({ target }) => updateState({ [`${end}Operator`]: target.value });
      const markInput = () => (input.ariaInvalid = String(Number.isNaN(parseLimit(input.value))));
      const input = createElement("input", {
        ariaLabel: name,
        placeholder: end,
        value: state[end] ?? "",
        oninput: () => {
          markInput();
          updateState({ [end]: input.value });
        },
      });
      markInput();
      const select = createElement("select", { ariaLabel: `Comparison with the ${name}`, onchange }, options);
      return createElement("div", { className: "limit" }, select, input);
    };
    const emptyBox = createElement("input", {
      type: "checkbox",
      ariaLabel: `Empty cells of ${column.title}`,
      checked: Boolean(state.keepsEmptyCells),
      onchange: () => updateState({ keepsEmptyCells: emptyBox.checked }),
    });
    return [...ends.map(createEnd), hasEmptyCell && createElement("label", {}, emptyBox, "or empty")];
  };
  const createPredicate = (state) => {
    const limits = ends.map((end) => [RANGE_OPERATORS[end][getOperator(state, end)], parseLimit(state[end])]);
    const validLimits = limits.filter(([, limit]) => !isEmptyValue(limit));
    if (validLimits.length === 0) return null;
    return (row) => {
      const value = getSortValue(column, row);
      if (isEmptyValue(value)) return Boolean(state.keepsEmptyCells);
      // The rounding removes a binary remainder, which would put a value on the wrong side of an equal limit.
      const rounded = typeof value === "number" && !Number.isInteger(value) ? Number(value.toPrecision(12)) : value;
      return validLimits.every(([compareValues, limit]) => compareValues(rounded, limit));
    };
  };
  const describeError = (state) => {
    const text = ends.map((end) => state[end]).find((text) => Number.isNaN(parseLimit(text)));
    return text && `"${text}" is ignored, because a limit of "${column.title}" must be a number without a unit.`;
  };
  return { createControl, createPredicate, describeError };
}

function defineTextFilter(column) {
  const createControl = ({ text = "" }, setState) =>
    createElement("input", {
      type: "search",
      ariaLabel: `Text in ${column.title}`,
      placeholder: "Contains",
      value: text,
      oninput: ({ target }) => setState({ text: target.value }),
    });
  const createPredicate = ({ text }) =>
    text ? (row) => getCellText(column, row).toLowerCase().includes(text.toLowerCase()) : null;
  return { createControl, createPredicate };
}
