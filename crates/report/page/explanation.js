// Explains the outcome of one slot in words, from its row of slots.csv.

const OUTCOMES = {
  proven: { label: "proven", color: COLORS.blue, symbol: d3.symbolCircle },
  noop: { label: "no-op", color: COLORS.vermillion, symbol: d3.symbolSquare },
  empty: { label: "empty", color: COLORS.black, symbol: d3.symbolTriangle },
  unsaved: { label: "unsaved", color: COLORS.gray, symbol: d3.symbolDiamond },
  // Of a live run: the slot is saved, and its row follows.
  pending: { label: "awaiting its result", color: COLORS.skyBlue, symbol: d3.symbolCross },
};

/** One sentence for each value of the `reason` column. */
const REASONS = {
  timely: "A quorum of validators had the payload and a valid proof by the observation deadline.",
  "split-view":
    "Fewer than a quorum of validators were timely, mainly for lack of the proof, so the next block decided the outcome.",
  "views-missing":
    "Fewer than a quorum of views counted, because validators were down, paused, faulty or without the block, so the next block decided the outcome.",
  "late-proof-accepted":
    "The next block carried the proof although no honest validator had it on time. This violates validity.",
  "timely-proof-dropped": "The next block dropped the proof although a quorum of non-faulty validators had it on time.",
  "data-uncertain":
    "The next proposer had evidence for both outcomes, and could not tell that a quorum would have the proof and its shards by the prevote deadline.",
  "payload-evicted":
    "The payload and the proof arrived on time, but too many validators had evicted the payload by the deadline.",
  "payload-missing": "The payload reached no validator.",
  "payload-late": "Fewer than a quorum of validators were timely, mainly because the payload was late.",
  "proof-missing": "The builder sent no proof.",
  "proof-late": "The proof was on its way, or still being computed, at the observation deadline.",
  "proof-invalid": "The only proof that arrived did not verify.",
  "proposer-down": "The proposer was down or still recovering, and proposed no block.",
  "no-block": "The proposer was up but proposed no block, for example because it had no acceptable bid.",
  "outcome-rejected": "Too many validators refused the outcome that the block claimed for its parent (rule V2).",
  "shard-missing": "Too many validators lacked their shard of the parent's payload (rule V3).",
  "parent-proof-missing": "Too many validators lacked the parent's proof at its full size (rule V6).",
  "below-lock": "Too many validators were locked on a later block than this block's parent (rule V1).",
  "block-late": "Too many validators received the block after the prevote deadline (rule V1).",
  "validators-recovering": "Too many validators were still recovering from a restart (rule R1).",
  "validators-behind":
    "Too many validators had the block by the prevote deadline and could not act on it by then, for example for lack of its parent.",
  "prevotes-late": "A quorum of validators prevoted, but the proposer formed no certificate.",
  "no-quorum": "A block was proposed, but too few validators answered it, as happens in a partition.",
  orphaned: "The block was certified, but the chain continued without it.",
  unsaved: "The run ended before any honest node had saved this slot.",
};

/** The first step that failed, for each value of the `loss_cause` column. */
const LOSS_CAUSES = {
  "proposer-down": "the proposer was down or recovering",
  "proposer-paused": "the proposer was paused",
  "no-bid": "no bid reached the proposer by the prevote deadline",
  "bids-refused": "the proposer had bids, and could take none of them, or none that had evidence",
  "competing-blocks": "several blocks were signed for the slot",
  "validators-down": "too many validators were down, paused or recovering",
  "block-late": "the block reached too few validators by the prevote deadline",
  "validators-behind": "validators had the block by the prevote deadline, and could not act on it by then",
  "below-lock": "validators were locked above the block's parent, or had prevoted in a later slot",
  "no-evidence": "validators refused the parent's outcome, for which the proposer never had evidence",
  "evidence-late": "validators refused the parent's outcome, and the proposer had evidence only after it had proposed",
  "bid-late": "the proposer had evidence in time, and no bid for that outcome",
  "parent-shard-late": "validators lacked their shard of the parent",
  "parent-proof-late": "validators lacked the parent's proof",
  "prevotes-late": "a quorum prevoted, and the proposer did not get the prevotes in time",
  "certificate-late": "the block was certified, and the next proposer did not build on it",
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

/** `kind` is "payload" or "proof". */
function describeDelivery(row, kind) {
  const [releaseTime, count] = [row[`${kind}_release_ms`], row[`${kind}_received_count`]];
  const release = releaseTime === null ? "" : ` was released at ${formatMilliseconds(releaseTime)} and`;
  const subject = kind === "proof" && count === 0 && releaseTime === null ? "A valid proof" : `The ${kind}`;
  if (count === 0) return `${subject}${release} reached no validator.`;
  const [median, tail] = [row[`${kind}_p50_ms`], row[`${kind}_p99_ms`]].map(formatMilliseconds);
  return `${subject}${release} reached ${formatCount(count, "validator")}: half by ${median}, and 99% by ${tail}.`;
}

function describeVotes(row, { validator_count, quorum, observation_deadline_ms }) {
  return (
    `${formatNumber(row.timely_count)} of ${formatNumber(validator_count)} validators were timely at the deadline of ` +
    `${formatMilliseconds(observation_deadline_ms)}. The block got ${formatCount(row.prevote_count, "prevote")} and ` +
    `${formatCount(row.vote_count, "vote")}; a quorum is ${formatNumber(quorum)}.`
  );
}

function describeEffect(row) {
  const [bid, value] = [row.bid_value, row.block_value].map((amount) => `${formatNumber(amount)} gwei`);
  if (row.outcome === "proven") {
    return `The state moved from ${row.pre_state} to ${row.post_state}. The builder paid ${bid} and earned ${value}.`;
  }
  return row.outcome === "noop" && `The state stayed ${row.pre_state}. The builder paid ${bid} and earned nothing.`;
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
function explainSlot({ columns, parameters, findings: runFindings, row_count }, slot) {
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
        REASONS[row.reason],
        row.loss_cause && `Cause (${row.loss_cause}): ${LOSS_CAUSES[row.loss_cause]}.`,
        ...findings,
      ],
      [describeBlock(row), ...(hasBlock ? [describeDelivery(row, "payload"), describeDelivery(row, "proof")] : [])],
      [hasBlock && describeVotes(row, parameters)],
      [describeEffect(row), ...describeSaves(row, parameters), ...describeConditions(row)],
    ]),
    createElement(
      "details",
      {},
      createElement("summary", {}, "All columns"),
      createElement("dl", {}, Object.entries(row).map(createEntry)),
    ),
  ];
}
