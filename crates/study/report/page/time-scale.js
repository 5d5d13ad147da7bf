// Shows times as they would be in the real world.

const REAL_SLOT_MS = 12_000;

/** The value of the view parameter `terms`. */
const REAL_TERMS_VALUE = "12s";

const hasRealTermsParameter = () => readViewParameters().get("terms") === REAL_TERMS_VALUE;
/** Whether the page shows 12 s terms. Downloads follow it. */
let isInRealTerms = hasRealTermsParameter();

/** After a change of the view, calls `redrawPage` if the terms have changed, and otherwise `redrawView`. */
function redrawOnViewChange(redrawPage, redrawView) {
  addViewListener(() => {
    if (isInRealTerms === hasRealTermsParameter()) return redrawView();
    isInRealTerms = !isInRealTerms;
    redrawPage();
  });
}

/** Returns the factor by which the page multiplies the protocol times of a run with `speedup`. */
const getTimeFactor = (speedup) => (isInRealTerms ? speedup : 1);
let realTermsLabel;

function selectRealTermsLabel(runs) {
  const hasRealSlot = ({ slot_ms, speedup }) => Math.round(slot_ms * speedup) === REAL_SLOT_MS;
  realTermsLabel = runs.every(hasRealSlot) ? "12 s terms" : "real-world terms";
}

const describeSpeedups = (speedups) => `speedup ${[...new Set(d3.extent(speedups))].map(formatNumber).join(" to ")}`;
/** Marks a varied duration that keeps its value in 12 s terms. */
const UNSCALED_LABEL = "not scaled";
/** The unit of a protocol time in a table, or on an axis that has room for it. */
const getTimeUnit = () => (isInRealTerms ? `ms, ${realTermsLabel}` : "ms");
/** Rounds to a microsecond, so that a product has no binary remainder. */
const scaleTime = (time, factor) => (time === null || factor === 1 ? time : Math.round(time * factor * 1000) / 1000);

/** A duration of a scenario, such as `900ms` or `1m 30s`, or a ratio of two, such as `3s/12s`. */
const DURATION_PATTERN =
  /(?<![\w.])(?:[\d.]+(?:e[+-]?\d+)? ?(?:(?:[nuµm]|nano|micro|milli)?s(?:ec(?:ond)?s?)?|m(?:in(?:ute)?s?)?|h(?:(?:ou)?rs?)?|d(?:ays?)?)(?![a-z])(?:[ /]+(?=[\d.]))?)+/gi;

/** Multiplies the fixed durations in `text` by `factor`. A ratio follows the slot, so it has no terms of its own. */
function scaleDurationsInText(text, factor) {
  const scaleNumber = (number) => String(Number((number * factor).toPrecision(6)));
  return text.replace(DURATION_PATTERN, (duration) =>
    factor === 1 || duration.includes("/") ? duration : duration.replace(/[\d.]+(?:e[+-]?\d+)?/gi, scaleNumber),
  );
}

const containsDuration = (text) => scaleDurationsInText(text, 2) !== text;
const markUnscaled = (text) => (isInRealTerms && containsDuration(text) ? `${text} (${UNSCALED_LABEL})` : text);

/** Fields that end in `_ms` are protocol times, except those that were measured on the host's clock. */
const isProtocolTime = (name) => name.endsWith("_ms") && !/host_lateness|wall_/.test(name);

/** Returns a copy of `value` in which the protocol times are scaled. `isTime` says that `value` holds such times. */
function scaleTimeFields(value, factor, isTime = false) {
  if (value === null || typeof value !== "object") return isTime ? scaleTime(value, factor) : value;
  if (Array.isArray(value)) {
    // A histogram has pairs of a time and a count.
    const isBin = (item) => isTime && Array.isArray(item);
    return value.map((item) =>
      isBin(item) ? [scaleTime(item[0], factor), item[1]] : scaleTimeFields(item, factor, isTime),
    );
  }
  const scaleEntry = ([name, item]) => [
    name,
    scaleTimeFields(item, factor, isProtocolTime(name) || (isTime && name !== "count")),
  ];
  return Object.fromEntries(Object.entries(value).map(scaleEntry));
}

/** Returns `run` with its times in the terms that the page shows, and its `recorded_slot_ms`. */
function scaleRunTimes(run) {
  const { slot_ms, speedup } = run.parameters;
  return { ...(isInRealTerms ? scaleTimeFields(run, getTimeFactor(speedup)) : run), recorded_slot_ms: slot_ms };
}

/** Returns the checkbox that selects the terms, or false if every one of `speedups` is 1. */
function createTimeScaleControl(speedups) {
  const onchange = ({ target }) => updateView({ terms: target.checked ? REAL_TERMS_VALUE : null });
  const checkbox = createElement("input", { type: "checkbox", checked: isInRealTerms, onchange });
  return (
    speedups.some((speedup) => speedup !== 1) &&
    createElement("label", { className: "time-scale" }, checkbox, ` Show times in ${realTermsLabel}`)
  );
}
