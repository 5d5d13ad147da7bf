// The page of one run.

/** Returns the status and the headline of the verdict. */
function judgeRun({ state, summary, findings }) {
  const listPromises = (isListed) => Object.keys(PROMISES).filter((name) => isListed(findings.promises[name] ?? {}));
  const violated = listPromises(({ status }) => status === "violated");
  if (violated.length > 0) return ["violated", `Violated: ${violated.join(", ")}.`];
  if (state === "live" && !findings.open_slot)
    return ["incomplete", "The run is in progress, and its checker has not reported yet."];
  if (state === "live") return ["incomplete", "The run is in progress, and no violation has been found."];
  if (state === "disconnected") return ["incomplete", "The run does not answer, so its result is unknown."];
  if (!summary?.complete || listPromises(({ status }) => status === "incomplete").length > 0) {
    return ["incomplete", "The result is incomplete. No violation was found in the recorded data."];
  }
  if (!summary.timing_valid) return ["incomplete", "No promise is violated, but the timing is invalid."];
  if (Number.isInteger(summary.disturbed_from_slot)) {
    return ["incomplete", "No promise is violated, but an unplanned failure has disturbed the run."];
  }
  const unexercised = listPromises(({ is_exercised }) => !is_exercised);
  if (unexercised.length === 0) return ["holds", "All five promises hold."];
  return ["holds", `All five promises hold as far as tested. Not exercised: ${unexercised.join(", ")}.`];
}

/** Returns sentences on how far a run that is not complete has come. */
function describeProgress({ state, summary, parameters, row_count, ended_slot, saved_slot, findings, statistics }) {
  if (summary?.complete) return [];
  const lastSave = `Last saved slot: ${formatNumber(saved_slot)}.`;
  const position = ended_slot === null ? "No slot has ended." : `Slot ${formatNumber(ended_slot)} has ended.`;
  const sentences = {
    live: findings.open_slot
      ? `Current slot: ${formatNumber(findings.open_slot)}. ${lastSave} Injected faults: ${findings.open_slot_faults.replaceAll("+", ", ") || "none"}.`
      : `The nodes are starting. ${lastSave}`,
    disconnected: `This page shows the last update that arrived. ${position} For the result, run: slotsim report DIR`,
    replayed: `The run was killed, or is still running. This page shows its evidence so far. ${position}`,
    ended: "The run was interrupted, a node failed, or a slot was never saved.",
    "not-started": "The run has recorded nothing.",
  };
  const total = formatCount(parameters.slot_count, "slot");
  const unsavedCount = statistics.outcomes.unsaved;
  const shares =
    unsavedCount > 0
      ? `. Shares also count the ${formatCount(unsavedCount, "unsaved slot")}`
      : ", and every share is of those";
  return [`${formatNumber(row_count - unsavedCount)} of ${total} have results${shares}.`, sentences[state]];
}

function createRunVerdict(run, showSlot) {
  const { summary, statistics, omitted_row_count, row_count } = run;
  return createVerdict(...judgeRun(run), [
    ...describeProgress(run),
    ...(summary?.failures ?? []),
    ...describeFailures(run),
    ...describeFindings(run, showSlot),
    statistics.delay_bound.exceeded &&
      `Measured delay exceeded the bound of ${formatMilliseconds(statistics.delay_bound.bound_ms)} in some slots.`,
    ...Object.entries(summary?.attacks ?? {}).map(
      ([kind, { attack_count, missed_slots, first_miss }]) =>
        first_miss && `${missed_slots.slot_count} of ${attack_count} ${kind} attacks missed: ${first_miss}.`,
    ),
    ...(summary?.dropped_faults ?? []).map((fault) => `Dropped by --slots: ${fault}`),
    omitted_row_count > 0 &&
      `Plots with a point for each slot cover the first ${formatCount(row_count - omitted_row_count, "slot")}.`,
  ]);
}

/** Returns the class and the text of a promise's status. Until the run has ended, only a violation is final. */
function describePromiseStatus(result, hasSummary) {
  if (result?.status === "violated") return ["violated", `✗ Violated ${formatCount(result.violation_count, "time")}`];
  if (!hasSummary) return ["incomplete", "No verdict yet"];
  if (result.status === "incomplete") return ["incomplete", "? Incomplete"];
  return result.is_exercised ? ["holds", "✓ Holds"] : ["unexercised", "– Not exercised"];
}

function createPromiseCard({ findings, summary }, name, showSlot) {
  const result = findings.promises[name];
  const finding = result?.first_violation ?? result?.first_missing_data;
  const [status, statusText] = describePromiseStatus(result, Boolean(summary));
  const examined = Object.entries(result?.examined ?? {}).map(([kind, total]) =>
    createMutedText(`${formatNumber(total)} ${kind.replaceAll("_", " ")}`),
  );
  return createElement(
    "div",
    { id: `promise-${name}`, className: `card ${status}` },
    createElement("h3", {}, capitalizeText(name)),
    createElement("p", { className: "status" }, statusText),
    createMutedText(PROMISES[name]),
    finding && createElement("p", {}, createSlotLink(finding.slot, showSlot), " ", abbreviateHashes(finding.message)),
    examined.length > 0 &&
      createElement("details", { className: "muted" }, createElement("summary", {}, "Examined"), examined),
  );
}

function createFigureCards(run) {
  const { summary, state, row_count, columns } = run;
  const { outcomes, late_proofs_accepted, slotCount } = countMeasuredSlots(run);
  const createCard = (title, value, note) =>
    createElement(
      "div",
      { className: "card" },
      createElement("h3", {}, title),
      createElement("div", { className: "value" }, value),
      createMutedText(note),
    );
  const slotNote = formatCount(slotCount, "slot") + (run.statistics.warmup_slots ? " after the warm-up" : "");
  const createShareCard = (title, count) =>
    createCard(title, formatShare(count, slotCount), `${formatNumber(count)} of ${slotNote}`);
  const lateProofCard = late_proofs_accepted > 0 && createShareCard("Late proof accepted", late_proofs_accepted);
  const cards = [
    createShareCard(lateProofCard ? "Proven on time" : "Proven", outcomes.proven - late_proofs_accepted),
    lateProofCard,
    createShareCard("No-op", outcomes.noop),
    createShareCard("Empty", outcomes.empty),
    outcomes.unsaved > 0 && createShareCard("Unsaved", outcomes.unsaved),
  ];
  // The latest slot is never saved yet, because that takes a vote on its successor.
  const unsavedCount = columns.outcome.slice(row_count).filter((outcome) => outcome === "unsaved").length;
  if (unsavedCount > 1)
    cards.push(createCard("Not saved", formatNumber(unsavedCount), "slots that ran and have no result"));
  const formatSaveTime = (time) => (time == null ? "unknown" : formatMilliseconds(time));
  const createTimeCard = (title, { p50, p99, max }) =>
    createCard(title, formatSaveTime(p99), `p50 ${formatSaveTime(p50)}, max ${formatSaveTime(max)}`);
  if (summary?.time_to_save_ms) cards.push(createTimeCard("Time to save, p99", summary.time_to_save_ms));
  if (summary?.wall_time_to_save_ms) cards.push(createTimeCard("On the wall clock, p99", summary.wall_time_to_save_ms));
  if (summary?.proven_bytes_per_second != null) {
    const revenue = d3.format(",.3f")(summary.proposer_revenue / GWEI_PER_ETH);
    const note = `proven in real-world time; proposers earned ${revenue} ETH`;
    cards.push(createCard("Throughput", `${formatBytes(summary.proven_bytes_per_second)}/s`, note));
  }
  const waitingCount = summary?.histograms.unsaved_transaction_count;
  if (waitingCount != null) {
    const [p50, p99] = [summary.transaction_latency_p50_ms, summary.transaction_latency_p99_ms].map(formatSaveTime);
    const note = `p50 ${p50}; ${formatCount(waitingCount, "transaction")} still waiting`;
    cards.push(createCard("Transaction latency, p99", p99, note));
  }
  if (summary?.false_acceptance_percent != null) {
    const [percent, bound] = [summary.false_acceptance_percent, summary.false_acceptance_bound_percent];
    const note = `of the validators, in ${formatCount(summary.false_acceptances.block_count, "block")}`;
    const boundNote = bound == null ? "" : `; the sampling bound is ${d3.format(".3~r")(bound)}%`;
    cards.push(createCard("False acceptance", `${d3.format(".3~r")(percent)}%`, note + boundNote));
  }
  if (summary?.tolerated_failure_count != null) {
    const count = formatNumber(Math.max(summary.tolerated_failure_count, 0));
    cards.push(createCard("Tolerated failures", count, `of ${formatCount(summary.validator_count, "validator")}`));
  }
  if (state === "ended") {
    cards.push(
      createCard(
        "Wall time",
        `${d3.format(",.1f")(summary.wall_seconds)} s`,
        `${formatNumber(summary.cpu_seconds_per_slot)} CPU s a slot`,
      ),
    );
  }
  return createCardGrid(cards);
}

/** Says which times of the page are protocol time. Under `--clock wall`, none is. */
function createTimeBaseNote({ manifest, clock }) {
  const hasProtocolTimes = clock ? clock !== "wall" : manifest.engine === "virtual";
  const text =
    "Times are protocol time, which is a result of the model and not the simulator's speed, unless they are marked as wall time or host delay.";
  return hasProtocolTimes ? [createMutedText(text)] : [];
}

function createRunHeader({ manifest, parameters, clock, recorded_slot_ms, segments_text }) {
  const scaledLength =
    parameters.slot_ms === recorded_slot_ms ? "" : ` (${formatMilliseconds(parameters.slot_ms)} in ${realTermsLabel})`;
  const { fork_slots } = parameters;
  return createPageHeader(
    fork_slots.length > 0 ? `Fork of ${manifest.scenario}` : manifest.scenario,
    [
      ...fork_slots.map((slot) => `changed from slot ${formatNumber(slot)}`),
      `${manifest.engine} engine${clock ? `, ${clock} clock` : ""}${segments_text ? ", in segments" : ""}`,
      formatCount(parameters.validator_count, "validator"),
      formatCount(parameters.builder_count, "builder"),
      `${formatCount(parameters.slot_count, "slot")} of ${formatMilliseconds(recorded_slot_ms)}${scaledLength}`,
      describeSpeedups([parameters.speedup]),
      parameters.voting_rule,
      `seed ${parameters.seed}`,
    ],
    createTimeScaleControl([parameters.speedup]),
  );
}

function createProvenance({ manifest, summary }) {
  const { host, resume_build_ids } = manifest;
  return [
    createMutedText(
      `${describeBuild(manifest)} on ${host.os} ${host.architecture} with ${formatCount(host.core_count, "core")}.`,
    ),
    resume_build_ids.length > 0 &&
      createMutedText(`Other builds continued the run: ${resume_build_ids.map((id) => id.slice(0, 8)).join(", ")}.`),
    summary?.modelled.length > 0 && createMutedText(`Modelled: ${summary.modelled.join("; ")}.`),
    summary && createMutedText(`Digest: ${summary.digest}`),
  ].filter(Boolean);
}

/** Returns `run` with its `row_count`, and with an outcome and faults for the slots that have ended and have no row. */
function addPendingSlots(run) {
  const { columns, pending_faults, saved_slot = 0 } = run;
  const slots = pending_faults.map((_, index) => columns.slot.length + 1 + index);
  const outcome = slots.map((slot) => (slot <= saved_slot ? "pending" : "unsaved"));
  const additions = { slot: slots, outcome, fault: pending_faults };
  const extendColumn = ([name, values]) => [name, values.concat(additions[name] ?? slots.map(() => null))];
  const row_count = columns.slot.length + run.omitted_row_count;
  return { ...run, row_count, columns: Object.fromEntries(Object.entries(columns).map(extendColumn)) };
}

/** Lays out the page in `main`, and returns a function that shows a run in it. */
function createRunPage(main) {
  const timeline = new Timeline();
  const [overview, results, provenance] = d3.range(3).map(() => createElement("div"));
  const scenario = createElement("pre");
  const scenarioDetails = createElement("details", {}, createElement("summary", {}, "scenario.toml"), scenario);
  main.replaceChildren(overview, timeline.element, results, createSection("Scenario", provenance, scenarioDetails));
  const showSlot = (slot) => {
    timeline.selectSlot(slot);
    timeline.element.scrollIntoView();
  };
  let shownRun = null;
  function showRun(recordedRun) {
    selectRealTermsLabel([recordedRun.parameters]);
    const run = { ...addPendingSlots(scaleRunTimes(recordedRun)), findings: collectFindings(recordedRun) };
    run.clock ??= run.summary?.clock;
    replaceContent(
      overview,
      createRunHeader(run),
      createRunVerdict(run, showSlot),
      createCardGrid(Object.keys(PROMISES).map((name) => createPromiseCard(run, name, showSlot))),
      createFigureCards(run),
      ...createTimeBaseNote(run),
    );
    timeline.setRun(run);
    replaceContent(
      results,
      ...createFindingSections(run, showSlot),
      createSection(
        "Timing",
        createFigureGrid(createArrivalFigure(run), createTimeToSaveFigure(run), createTimelyShareFigures(run)),
      ),
      createSection(
        "No-ops and lost slots",
        createFigureGrid(createReasonFigure(run), createRunLengthFigure(run), createLossCauseFigure(run)),
      ),
      createSection("Network", createFigureGrid(createDelayTable(run), createTrafficTable(run))),
      createSection("Builders", createFigureGrid(createBuilderFigures(run))),
      ...createSegmentSections(run),
    );
    provenance.replaceChildren(...createProvenance(run));
    scenario.textContent = run.scenario_text;
    // A link to a slot or a range opens at the timeline.
    if (!shownRun && ["slot", "slots"].some((name) => readViewParameters().has(name)))
      timeline.element.scrollIntoView();
    shownRun = recordedRun;
  }
  redrawOnViewChange(
    () => shownRun && showRun(shownRun),
    () => shownRun && timeline.drawView(),
  );
  return showRun;
}
