// Shows times as they would be with the 12 s slots of the real network.

const REAL_SLOT_MS = 12_000;

/** Whether the page shows 12 s terms. Downloads follow it. */
let isInRealTerms = false;

/** Returns the factor by which the page multiplies the protocol times of a run with slots of `slotMs`. */
const getTimeFactor = (slotMs) => (isInRealTerms ? REAL_SLOT_MS / slotMs : 1);
/** The unit of a protocol time on an axis or in a table, so that a downloaded figure states its terms. */
const getTimeUnit = () => (isInRealTerms ? "ms in 12 s terms" : "ms");
/** Rounds to a microsecond, so that a product has no binary remainder. */
const scaleTime = (time, factor) => (time === null || factor === 1 ? time : Math.round(time * factor * 1000) / 1000);

/** Returns a checkbox that calls `redraw` after a change, or false if every one of `slotDurations` is 12 s. */
function createTimeScaleControl(slotDurations, redraw) {
  const onchange = ({ target }) => {
    isInRealTerms = target.checked;
    redraw();
  };
  const checkbox = createElement("input", { type: "checkbox", checked: isInRealTerms, onchange });
  return (
    slotDurations.some((slotMs) => slotMs !== REAL_SLOT_MS) &&
    createElement("label", { className: "time-scale" }, checkbox, " Show times in 12 s terms")
  );
}
