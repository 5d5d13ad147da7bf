// The zoomable timeline, the selected slot's explanation, and the plots by slot that follow the zoom.

/** A range of slots is drawn in at most this many bins, so drawing takes the same time for any run length. */
const MAX_BIN_COUNT = 500;
const MIN_VISIBLE_SLOT_COUNT = 10;
const ZOOM_FACTOR = 4;
const LANE_HEIGHT = 24;
/** A drag shorter than this many pixels is a click. */
const MIN_DRAG_DISTANCE = 4;

/** Parses `5200-5400`, `5,200 to 5,400` or one slot. Returns null unless 1 <= first <= last. */
function parseSlotRange(text) {
  const match = /^(\d{1,15})(?:\s*(?:[-–]|\.\.|to)\s*(\d{1,15}))?$/.exec(
    text.trim().replace(/(?<=\d),(?=\d{3}\b)/g, ""),
  );
  const range = match && [Number(match[1]), Number(match[2] ?? match[1])];
  return range && range[0] >= 1 && range[0] <= range[1] ? range : null;
}

/** Splits the slots `first` to `last` into inclusive ranges of equal length. */
function listBins([first, last]) {
  const length = Math.max(1, Math.ceil((last - first + 1) / MAX_BIN_COUNT));
  return d3.range(first, last + 1, length).map((start) => [start, Math.min(last, start + length - 1)]);
}

/** Converts the share of a bin's slots to an opacity at which a single slot is still visible. */
const getOpacity = d3.scaleSqrt([0, 1], [0.15, 1]);
const sliceBin = (column, [first, last]) => column.slice(first - 1, last);
const SLOW_SAVE_LANE = "slow save at some nodes";

const listFaultLanes = (faults) => (faults ? faults.split("+").map((kind) => `fault: ${kind}`) : []);

function listSlotLanes({ columns, parameters, findings }, slot) {
  const saveCount = columns.next_slot_save_count?.[slot - 1] ?? Infinity;
  return [
    OUTCOMES[columns.outcome[slot - 1]].label,
    ...(findings.slotLanes.get(slot) ?? []),
    ...(saveCount < parameters.validator_count + parameters.builder_count ? [SLOW_SAVE_LANE] : []),
    ...listFaultLanes(columns.fault[slot - 1]),
  ];
}

/** Returns the lanes that any slot of the run is in, and always those of the three saved outcomes. */
function listLanes(run) {
  const labels = new Set(["proven", "noop", "empty"].map((name) => OUTCOMES[name].label));
  for (const slot of run.columns.slot) listSlotLanes(run, slot).forEach((label) => labels.add(label));
  const faultLanes = d3.sort([...labels].filter((label) => label.startsWith("fault: ")));
  return [
    ...Object.values(OUTCOMES),
    ...FINDING_LANES,
    { label: SLOW_SAVE_LANE, color: COLORS.skyBlue },
    ...faultLanes.map((label) => ({ label, color: COLORS.purple })),
  ].filter(({ label }) => labels.has(label));
}

function createSlotAxis([first, last], tickCount) {
  return {
    label: "Slot",
    domain: [first - 0.5, last + 0.5],
    ticks: listIntegerTicks(first, last, tickCount),
    tickFormat: ",d",
  };
}

function createLaneFigure(run, lanes, range, selectedSlot) {
  const bins = listBins(range);
  const rows = bins.flatMap(([first_slot, last_slot]) => {
    const slotLanes = d3.range(first_slot, last_slot + 1).flatMap((slot) => listSlotLanes(run, slot));
    const counts = d3.rollups(
      slotLanes,
      (group) => group.length,
      (lane) => lane,
    );
    return counts.map(([lane, slot_count]) => ({ first_slot, last_slot, lane, slot_count }));
  });
  const binLength = bins.length > 0 ? bins[0][1] - bins[0][0] + 1 : 1;
  const exportNote =
    (binLength > 1 ? `A cell covers ${formatCount(binLength, "slot")}, and is darker the more of them match. ` : "") +
    (lanes.some(({ label }) => label === SLOW_SAVE_LANE)
      ? "A save is slow unless it happens in the following slot. "
      : "");
  const caption = `${exportNote}Drag to zoom. Click a slot for its explanation, or a lane for its nearest slot.`;
  const options = {
    id: "timeline",
    title: "Outcomes, findings and injected faults",
    caption,
    exportNote,
    rows,
    isWide: true,
  };
  const colors = new Map(lanes.map(({ label, color }) => [label, color]));
  const isSelectionVisible = selectedSlot !== null && selectedSlot >= range[0] && selectedSlot <= range[1];
  return createFigure({ ...options, placeholder: "No slot has ended." }, () => ({
    height: lanes.length * LANE_HEIGHT + 64,
    marginLeft: d3.max(lanes, ({ label }) => measureText(label)) + 16,
    x: createSlotAxis(range, 10),
    y: { label: null, domain: colors.keys(), grid: false, tickSize: 0, padding: 0.15 },
    color: { type: "identity" },
    marks: [
      Plot.barX(lanes, { y: "label", x1: range[0] - 0.5, x2: range[1] + 0.5, fill: "#f6f8fa" }),
      Plot.barX(rows, {
        x1: (row) => row.first_slot - 0.5,
        x2: (row) => row.last_slot + 0.5,
        y: "lane",
        fill: (row) => colors.get(row.lane),
        fillOpacity: (row) => getOpacity(row.slot_count / (row.last_slot - row.first_slot + 1)),
        insetRight: bins.length <= 100 ? 1 : 0,
        shapeRendering: "crispEdges",
      }),
      isSelectionVisible ? createThresholdMarks("x", selectedSlot, `slot ${formatNumber(selectedSlot)}`) : null,
    ],
  }));
}

/** `series` has `{ label, column, reduce }`; `reduce` combines the values of a bin. */
function createSeriesFigure(columns, range, { series, axisLabel, unit = "ms", divisor = 1, threshold, ...options }) {
  const bins = listBins(range);
  const rows = series.flatMap(({ label, column, reduce }) =>
    bins.map((bin) => ({
      series: label,
      first_slot: bin[0],
      last_slot: bin[1],
      value: reduce(sliceBin(columns[column], bin)) / divisor,
      unit,
    })),
  );
  const legend = createLineLegend(series.map(({ label }) => label));
  const position = { x: (row) => (row.first_slot + row.last_slot) / 2, y: "value" };
  const caption = [bins.length < range[1] - range[0] + 1 && options.caption, options.note].filter(Boolean).join(" ");
  return createFigure({ ...options, caption, legend, rows: rows.filter((row) => !Number.isNaN(row.value)) }, () => ({
    height: 240,
    x: createSlotAxis(range, 5),
    y: { label: axisLabel, nice: true, ticks: 5, tickFormat: formatTick },
    marks: [
      Plot.ruleY([0]),
      legend.map(({ label, color, dash }) => {
        const points = rows.filter((row) => row.series === label);
        const isIsolated = (_, index) =>
          [index - 1, index + 1].every((other) => !Number.isFinite(points[other]?.value));
        return [
          Plot.line(points, { ...position, stroke: color, strokeDasharray: dash, strokeWidth: 1.3 }),
          Plot.dot(points.filter(isIsolated), { ...position, fill: color, r: 2 }),
        ];
      }),
      threshold && createThresholdMarks("y", ...threshold),
    ],
  }));
}

function describeMissingArrivals(columns, [first, last]) {
  const isMissing = (index) =>
    ["proven", "noop"].includes(columns.outcome[index]) &&
    ["block", "payload", "proof"].some((kind) => columns[`${kind}_p99_ms`][index] === null);
  const count = d3.range(first - 1, last).filter(isMissing).length;
  return (
    count > 0 &&
    `A p99 is missing in ${formatCount(count, "slot")}, because the item did not reach 99% of the validators.`
  );
}

function createRangeFigures({ columns, parameters, clock, recorded_slot_ms }, range) {
  const defineSeries = (label, column, reduce) => ({ label, column, reduce });
  const definitions = [
    {
      id: "arrival-by-slot",
      title: "Arrival by slot",
      hasProtocolTimes: true,
      axisLabel: "p99 arrival (ms into the slot)",
      series: ["block", "payload", "proof"].map((kind) => defineSeries(kind, `${kind}_p99_ms`, d3.median)),
      threshold: [parameters.observation_deadline_ms, "observation deadline"],
      caption: "Each point is the median of several slots.",
      note: describeMissingArrivals(columns, range),
    },
    {
      id: "time-to-save-by-slot",
      title: columns.save_count ? "Time to save by slot" : "Time to save by slot, without nodes over three slots late",
      hasProtocolTimes: true,
      axisLabel: "Time to save (ms)",
      series: [
        defineSeries("p50", "time_to_save_p50_ms", d3.median),
        defineSeries("p99", "time_to_save_p99_ms", d3.max),
        defineSeries("maximum", "time_to_save_max_ms", d3.max),
      ],
      caption: "Each point is the median p50, or the highest p99 or maximum, of several slots.",
    },
    {
      id: "bytes-by-slot",
      title: "Bytes and duplicates by slot",
      axisLabel: "Traffic (kB per node)",
      unit: "kB per node",
      divisor: 1000 * (parameters.validator_count + parameters.builder_count),
      series: [
        defineSeries("all messages", "bytes", d3.mean),
        defineSeries("duplicate chunks", "duplicate_bytes", d3.mean),
      ],
      caption: "Each point is the mean of several slots.",
    },
    {
      id: "host-lateness",
      title: "Host lateness",
      axisLabel: "Delay added by the host (ms)",
      series: [
        defineSeries("p99", "host_lateness_p99_ms", d3.max),
        defineSeries("maximum", "host_lateness_max_ms", d3.max),
      ],
      threshold: [recorded_slot_ms * 0.02, "limit for p99: 2% of the slot"],
      caption: "Each point is the highest value of several slots.",
      placeholder: clock === "wall" ? undefined : "The host adds no delay to protocol time.",
    },
  ];
  return definitions.map((definition) => createSeriesFigure(columns, range, definition));
}

/** The zoom and the selected slot are the view parameters `slots` and `slot`. */
class Timeline {
  #run = null;
  #lanes = [];
  /** The first and last slot of the zoom; null shows every slot, also those still to come. */
  #range = null;
  #selectedSlot = null;
  #laneContainer = createElement("div");
  #explanation = createElement("div", { id: "explanation", ariaLive: "polite" });
  #rangeFigures = createFigureGrid();
  #slotInput = createElement("input", {
    type: "number",
    min: 1,
    onchange: () => this.selectSlot(this.#slotInput.valueAsNumber),
  });
  #rangeInput = createElement("input", {
    size: 14,
    oninput: () => this.#rangeInput.setCustomValidity(""),
    onchange: () => this.#showTypedRange(),
  });

  element = createSection(
    "Timeline",
    createElement(
      "div",
      { className: "controls" },
      createButton("Zoom in", () => this.#zoomBy(1 / ZOOM_FACTOR)),
      createButton("Zoom out", () => this.#zoomBy(ZOOM_FACTOR)),
      createButton("Earlier", () => this.#panBy(-0.5)),
      createButton("Later", () => this.#panBy(0.5)),
      createButton("Show all", () => this.#showRange(0, Infinity)),
      createElement("label", {}, "Range ", this.#rangeInput),
      createElement("label", {}, "Slot ", this.#slotInput),
      createButton("Previous not proven", () => this.#selectUnprovenSlot(-1)),
      createButton("Next not proven", () => this.#selectUnprovenSlot(1)),
    ),
    this.#laneContainer,
    this.#explanation,
    this.#rangeFigures,
  );

  setRun(run) {
    this.#run = run;
    this.#lanes = listLanes(run);
    this.drawView();
  }

  /** Shows the range and the slot of the view parameters. */
  drawView() {
    const [range, slots] = ["slots", "slot"].map((name) => parseSlotRange(readViewParameters().get(name) ?? ""));
    const slot = slots?.[0] ?? null;
    // An update of a live run must not overwrite what is being typed.
    if (String(range) !== String(this.#range)) {
      this.#rangeInput.value = range?.join("-") ?? "";
      this.#rangeInput.setCustomValidity("");
    }
    if (slot !== this.#selectedSlot) this.#slotInput.value = slot ?? "";
    [this.#range, this.#selectedSlot] = [range, slot];
    this.#rangeInput.placeholder = `1-${this.#getSlotCount()}`;
    this.#drawFigures();
    this.#drawExplanation();
  }

  /** Explains `slot`, and scrolls the timeline to it. */
  selectSlot(slot) {
    if (!Number.isInteger(slot)) return;
    const [first, last] = this.#getRange();
    if (slot >= first && slot <= last) updateView({ slot });
    else this.#showRange(slot, last - first + 1, { slot });
  }

  #getSlotCount() {
    return this.#run.columns.slot.length;
  }

  #getRange() {
    const slotCount = this.#getSlotCount();
    return this.#range?.[0] <= slotCount ? [this.#range[0], Math.min(this.#range[1], slotCount)] : [1, slotCount];
  }

  #showRange(center, requestedLength, otherChanges = {}) {
    // A typed range may be shorter than zooming makes it.
    const minLength = Math.min(MIN_VISIBLE_SLOT_COUNT, this.#getRange()[1] - this.#getRange()[0] + 1);
    const [length, slotCount] = [Math.max(minLength, Math.round(requestedLength)), this.#getSlotCount()];
    const first = Math.max(1, Math.min(slotCount - length + 1, Math.round(center - (length - 1) / 2)));
    updateView({ ...otherChanges, slots: length < slotCount ? `${first}-${first + length - 1}` : null });
  }

  #showTypedRange() {
    const text = this.#rangeInput.value.trim();
    const range = parseSlotRange(text);
    if (!text || range?.[0] <= this.#getSlotCount()) return updateView({ slots: range?.join("-") ?? null });
    this.#rangeInput.setCustomValidity(`Expected FIRST-LAST within 1-${this.#getSlotCount()}; got "${text}".`);
    this.#rangeInput.reportValidity();
  }

  #zoomBy(factor) {
    const [first, last] = this.#getRange();
    const isSelectionVisible = this.#selectedSlot >= first && this.#selectedSlot <= last;
    this.#showRange(isSelectionVisible ? this.#selectedSlot : (first + last) / 2, (last - first + 1) * factor);
  }

  #panBy(share) {
    const [first, last] = this.#getRange();
    this.#showRange((first + last) / 2 + share * (last - first + 1), last - first + 1);
  }

  /** Searches from the selected slot if it is visible, and otherwise from the near end of the visible range. */
  #selectUnprovenSlot(step) {
    const { outcome } = this.#run.columns;
    const [first, last] = this.#getRange();
    const isSelectionVisible = this.#selectedSlot >= first && this.#selectedSlot <= last;
    let slot = isSelectionVisible ? this.#selectedSlot + step : step > 0 ? first : last;
    while (outcome[slot - 1] === "proven") slot += step;
    if (outcome[slot - 1] !== undefined) this.selectSlot(slot);
  }

  /** Selects the visible slot of `lane` that is nearest to `position`. In the lane of proven slots, any slot matches. */
  #handleClick(position, lane) {
    const [first, last] = this.#getRange();
    const slot = Math.max(first, Math.min(last, Math.round(position)));
    const candidates = lane === OUTCOMES.proven.label ? [] : d3.range(first, last + 1);
    const matches = candidates.filter((other) => listSlotLanes(this.#run, other).includes(lane));
    this.selectSlot(d3.least(matches, (other) => Math.abs(other - position)) ?? slot);
  }

  #attachBrush(svg) {
    const [x, y] = [svg.scale("x"), svg.scale("y")];
    const brush = d3.brushX().extent([
      [x.range[0], y.range[0]],
      [x.range[1], y.range[1]],
    ]);
    brush.on("end", ({ selection, sourceEvent }) => {
      if (selection && selection[1] - selection[0] >= MIN_DRAG_DISTANCE) {
        const [start, end] = selection.map(x.invert);
        return this.#showRange((start + end) / 2, end - start);
      }
      const [left, top] = d3.pointer(sourceEvent.changedTouches?.[0] ?? sourceEvent, svg);
      this.#handleClick(
        x.invert(left),
        d3.least(y.domain, (lane) => Math.abs(y.apply(lane) + y.bandwidth / 2 - top)),
      );
    });
    d3.select(svg).append("g").attr("class", "brush").call(brush);
  }

  #drawFigures() {
    const figure = createLaneFigure(this.#run, this.#lanes, this.#getRange(), this.#selectedSlot);
    replaceContent(this.#laneContainer, figure);
    figure.querySelectorAll(":scope > svg").forEach((svg) => this.#attachBrush(svg));
    replaceContent(this.#rangeFigures, ...createRangeFigures(this.#run, this.#getRange()));
  }

  #drawExplanation() {
    const hint = createMutedText("Click the timeline, or enter a slot number, to see why a slot has its outcome.");
    const content = this.#selectedSlot === null ? [hint] : explainSlot(this.#run, this.#selectedSlot);
    // An update of a live run that changes nothing here keeps the selected text.
    if (content.map((element) => element.textContent).join("") !== this.#explanation.textContent) {
      replaceContent(this.#explanation, ...content);
    }
  }
}
