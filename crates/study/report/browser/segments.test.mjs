// The timeline of a live run in segments.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { MARKUP, directory, getReportUrl, inspectPage, readText, runSlotsim, writeScenario } from "./support.mjs";

test("the report draws each attempt, and shows a worker's name as text", async () => {
  writeScenario("segments.toml", "slots = 12", "extra_slots = 3", 'prover.cost = "1ms"', 'payload.size = "1kB"');
  runSlotsim(0, "run segments.toml --segments --segment-slots 8 --output segments");
  const [header, ...rows] = readText("segments/segments.csv").trim().split("\n");
  const lostRow = rows[0].replace("local,accepted", `${MARKUP},lost`);
  writeFileSync(join(directory, "segments/segments.csv"), [header, lostRow, ...rows].join("\n"));
  runSlotsim(0, "report segments");
  await inspectPage(getReportUrl("segments"), async (page) => {
    assert.match(await page.innerText("main > div > header"), /fast clock, in segments/);
    assert.equal(await page.locator('#segment-timeline [aria-label="bar"] rect').count(), 3 * rows.length + 1);
    const text = await page.textContent("#segment-timeline");
    assert.ok([`on ${MARKUP}`, "failed or lost", "90%"].every((part) => text.includes(part)));
    assert.match(await page.innerText("#last-segments"), /8-15\s+local/);
  });
});
