// Explains the outcome of one slot in words, from its row of slots.csv and the sentences of reasons.json.

const OUTCOMES = {
  proven: { label: "proven", color: COLORS.blue, symbol: d3.symbolCircle },
  noop: { label: "no-op", color: COLORS.vermillion, symbol: d3.symbolSquare },
  empty: { label: "empty", color: COLORS.black, symbol: d3.symbolTriangle },
  unsaved: { label: "unsaved", color: COLORS.gray, symbol: d3.symbolDiamond },
  // Of a live run: the slot is saved, and its row follows.
  pending: { label: "awaiting its result", color: COLORS.skyBlue, symbol: d3.symbolCross },
};

const getRow = (columns, slot) =>
  Object.fromEntries(Object.entries(columns).map(([name, values]) => [name, values[slot - 1]]));

function describeBlock(row) {
  if (row.victim_builder !== null) {
    return `Validator ${row.proposer} proposed block ${row.victim_block_id} of builder ${row.victim_builder}, and both lost the slot.`;
  }
  if (row.builder === null) return `Validator ${row.proposer} was the proposer.`;
  return (
    `Validator ${row.proposer} proposed the block of builder ${row.builder}, with a payload of ` +
    `${formatBytes(row.payload_bytes)} and a declared proving cost of ${formatMilliseconds(row.proving_cost_ms)}.`
  );
}

/** Returns the sentence for the `reason` of `row`, as `describe_reason` in explanations.rs does. */
function describeReason({ reason, fault }, { proof_threshold }) {
  if (reason === "proof-missing" && proof_threshold > 1) return MISSING_PROOF_REASONS.threshold;
  if (reason === "proof-missing" && fault.split("+").includes("replay-proof")) return MISSING_PROOF_REASONS.replay;
  return REASONS[reason];
}

/** `kind` is "payload" or "proof". */
function describeDelivery(row, kind, { proof_threshold }) {
  const [releaseTime, count] = [row[`${kind}_release_ms`], row[`${kind}_received_count`]];
  const release = releaseTime === null ? "" : ` was released at ${formatMilliseconds(releaseTime)} and`;
  // The count leaves out the validators that received an invalid proof.
  if (kind === "proof" && count === 0) {
    const sentence = `No validator obtained ${proof_threshold > 1 ? "enough valid proofs" : "a valid proof"}.`;
    return releaseTime === null ? sentence : `A proof was released at ${formatMilliseconds(releaseTime)}. ${sentence}`;
  }
  const subject = `The ${kind}`;
  if (count === 0) return `${subject}${release} reached no validator.`;
  const describeShare = (share, time) => (time === null ? [] : [`${share} by ${formatMilliseconds(time)}`]);
  const times = [...describeShare("half", row[`${kind}_p50_ms`]), ...describeShare("99%", row[`${kind}_p99_ms`])];
  return `${subject}${release} reached ${formatCount(count, "validator")}${times.length > 0 ? ": " : ""}${times.join(", and ")}.`;
}

/** Returns sentences on the settings beside the quorum and the observation deadline that decide an outcome. */
function describeThresholds({ payload_deadline_ms, proof_threshold, proof_system_count, committee }) {
  return [
    payload_deadline_ms !== null &&
      `A timely view needs the payload by the payload deadline of ${formatMilliseconds(payload_deadline_ms)}.`,
    proof_threshold > 1 &&
      `A proof counts once it covers ${proof_threshold} of the ${proof_system_count} proof systems.`,
    committee &&
      `The committee decides that a block is proven if ${formatNumber(committee.threshold)} of its ` +
        `${formatCount(committee.size, "seat")} are timely.`,
  ];
}

function describeVotes(row, { validator_count, total_stake, quorum, observation_deadline_ms }) {
  const stakeNote = `two thirds of the stake, of which ${row.timely_stake_percent}% were timely`;
  return (
    `${formatNumber(row.timely_count)} of ${formatNumber(validator_count)} validators were timely at the observation deadline of ` +
    `${formatMilliseconds(observation_deadline_ms)}. The block got ${formatCount(row.prevote_count, "prevote")} and ` +
    `${formatCount(row.vote_count, "vote")}; a quorum is ${total_stake > validator_count ? stakeNote : formatNumber(quorum)}.`
  );
}

function describeEffect(row) {
  const amounts = [row.bid_value, row.final_value ?? row.block_value, row.noop_penalty ?? 0];
  const [bid, value, penalty] = amounts.map((amount) => `${formatNumber(amount)} gwei`);
  if (row.outcome === "proven") {
    return `The state moved from ${row.pre_state} to ${row.post_state}. The builder paid ${bid} and earned ${value}.`;
  }
  if (row.outcome !== "noop") return false;
  const payment = row.noop_penalty > 0 ? `${bid} and a penalty of ${penalty},` : bid;
  const motive = row.option_exercised ? ` It withheld its proof because that paid; the block ended at ${value}.` : "";
  return `The state stayed ${row.pre_state}. The builder paid ${payment} and earned nothing.${motive}`;
}

function describeSaves(row, { validator_count, builder_count }) {
  if (row.saved_in_slot === null) return [];
  const missingCount = validator_count + builder_count - row.save_count;
  const [median, maximum] = [row.time_to_save_p50_ms, row.time_to_save_max_ms].map(formatMilliseconds);
  return [
    `The slot was first saved during slot ${formatNumber(row.saved_in_slot)}.`,
    row.save_count > 0 &&
      `Time to save at ${formatCount(row.save_count, "node")}: ${median} for half, and ${maximum} for the last.`,
    row.save_count > 0 &&
      missingCount > 0 &&
      `Nodes without a time, which restarted first or have not saved it: ${formatNumber(missingCount)}.`,
  ];
}

function describeConditions(row) {
  return [
    row.down_validator_count > 0 && `Validators down: ${formatNumber(row.down_validator_count)}.`,
    row.fault ? `Injected faults: ${row.fault.replaceAll("+", ", ")}.` : "No fault was injected in this slot.",
  ];
}

/** Returns the elements that explain `slot`. */
function explainSlot(run, slot) {
  const { columns, parameters, findings: runFindings, row_count } = run;
  const findings = describeSlotFindings(runFindings, slot);
  const createParagraphs = (paragraphs) =>
    paragraphs.map((sentences) => createElement("p", {}, sentences.filter(Boolean).join(" ")));
  if (slot < 1 || slot > columns.slot.length) {
    return createParagraphs([[`This report has no row for slot ${formatNumber(slot)}.`], findings]);
  }
  const row = getRow(columns, slot);
  if (slot > row_count) {
    const text =
      row.outcome === "pending" ? "Its row follows three slots after the save." : "No honest node has saved it.";
    const title = createElement("h3", {}, `Slot ${formatNumber(slot)}: ${OUTCOMES[row.outcome].label}`);
    return [title, ...createParagraphs([[text, ...findings], describeConditions(row)])];
  }
  const hasBlock = row.builder !== null || row.prevote_count > 0;
  const createEntry = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, String(value ?? "–")));
  return [
    createElement("h3", {}, `Slot ${formatNumber(slot)}: ${OUTCOMES[row.outcome].label} (${row.reason})`),
    ...createParagraphs([
      [
        describeReason(row, parameters),
        row.loss_cause && `Cause (${row.loss_cause}): ${LOSS_CAUSES[row.loss_cause]}.`,
        ...findings,
      ],
      [
        describeBlock(row),
        ...(hasBlock ? ["payload", "proof"].map((kind) => describeDelivery(row, kind, parameters)) : []),
      ],
      hasBlock ? [describeVotes(row, parameters), ...describeThresholds(parameters)] : [],
      [describeEffect(row), ...describeSaves(row, parameters), ...describeConditions(row)],
    ]),
    ...createMessageElements(run, slot),
    createElement(
      "details",
      {},
      createElement("summary", {}, "All columns"),
      createElement("dl", {}, Object.entries(row).map(createEntry)),
    ),
  ];
}
