// The filters of a table select exactly the rows that their controls show, and the page keeps them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import {
  clearFilters,
  countRows,
  downloadLines,
  getReportUrl,
  inspectPage,
  runSlotsim,
  selectValues,
  setLimit,
  writeScenario,
} from "./support.mjs";

function prepareViolatingSweep() {
  writeScenario(
    "rules.toml",
    "slots = 1000",
    'faults = [{ kind = "split-view", recipients = 0, slots = "4", every = 83 }, { kind = "crash", builders = "all", slots = "10" }]',
  );
  runSlotsim(1, "sweep rules.toml --vary protocol.voting_rule=view-merge,view-merge-unsigned --seeds 2 --output rules");
  return getReportUrl("rules");
}

const readCells = (table, index) => table.locator(`tbody td:nth-child(${index})`).allInnerTexts();

test("unchecking a value hides exactly the rows that have it", async () => {
  await inspectPage(prepareViolatingSweep(), async (page) => {
    const table = page.locator("#runs");
    await table.getByLabel("Filter: Promises").click();
    await table.getByLabel("✓ no violation").uncheck();
    assert.deepEqual(await readCells(table, 3), ["✗ violates validity", "✗ violates validity"]);
    assert.match(await table.innerText(), /1 of 2[^]*2 of 4 rows pass the filters of "Promises"/);
    await selectValues(table, "Seed", ["2"]);
    const lines = await downloadLines(page, "runs");
    assert.ok(lines.length === 2 && lines[1].startsWith("view-merge-unsigned,2,1,"), String(lines));
    await selectValues(table, "protocol.voting_rule", ["view-merge"]);
    assert.equal(await countRows(table), 0);
    await clearFilters(table);
    assert.equal(await countRows(table), 4);
    assert.ok(await table.getByLabel("✓ no violation").isChecked());
    await selectValues(page.locator("#means"), "protocol.voting_rule", ["view-merge"]);
    assert.deepEqual(await readCells(page.locator("#means"), 1), ["view-merge"]);
  });
});

test("a range includes or excludes its ends, and names a limit that is no number", async () => {
  await inspectPage(prepareViolatingSweep(), async (page) => {
    const table = page.locator("#runs");
    // The weak rule accepts 13 late proofs in 1,000 slots.
    for (const [operator, text, expected] of [
      [">", "0", 2],
      ["≥", "0", 4],
      ["≥", "1.3", 2],
      [">", "1.3", 0],
      ["≥", "", 4],
      ["<", "1.3", 2],
      ["≤", "1,000", 4],
      ["≤", "−1", 0],
      ["≤", "0,5", 4],
    ]) {
      await setLimit(table, "Late proofs accepted", operator, text);
      assert.equal(await countRows(table), expected, `${operator} ${text}`);
    }
    assert.match(await table.innerText(), /"0,5" is ignored, because a limit of "Late proofs accepted/);
    assert.equal(await table.locator('[aria-invalid="true"]').count(), 1);
  });
  await inspectPage(
    getReportUrl("rules/runs/point-001-seed-1"),
    async (page) => {
      await setLimit(page.locator("#violations"), "Slot", "≥", "1,000");
      assert.equal(await countRows(page.locator("#violations")), 1);
      assert.doesNotMatch(await page.innerText("#promise-validity"), /[0-9a-f]{32}/);
    },
    /report.js/,
  );
});

test("filters take labels with spaces, empty cells, many seeds and 12 s terms", async () => {
  writeScenario("plain.toml", "slots = 10");
  const variants = "arm=no fault(),a fault(faults=[{kind='vanish',slots='3'}])";
  runSlotsim(0, "sweep plain.toml --vary prover.cost=10ms,100ms --seeds 31 --output kinds --vary", variants);
  await inspectPage(getReportUrl("kinds"), async (page) => {
    const table = page.locator("#runs");
    await setLimit(table, "Seed", ">", "29");
    await selectValues(table, "prover.cost", ["100ms"]);
    await setLimit(table, "Proven, with a fault", "≤", "50");
    assert.deepEqual(await readCells(table, 2), ["a fault", "a fault"]);
    await table.getByLabel("Empty cells of Proven, with a fault").check();
    assert.equal(await countRows(table), 4);
    await selectValues(table, "arm", ["no fault"]);
    await setLimit(table, "Proof arrival, p50", "<", "500");
    assert.deepEqual(await readCells(table, 3), ["30", "31"]);

    await page.getByLabel("Show times in 12 s terms").check();
    assert.deepEqual(await readCells(table, 1), ["1000ms", "1000ms"]);
    await setLimit(table, "Proof arrival, p50", "<", "500");
    assert.equal(await countRows(table), 0);
    await setLimit(table, "Proof arrival, p50", "<", "5000");
    await table.getByLabel("Text in Report").fill("SEED-31");
    assert.deepEqual(await readCells(table, 3), ["31"]);
  });
});

test("Back from a run keeps the sweep's filters and position, and a reload keeps them cleared", async () => {
  await inspectPage(
    prepareViolatingSweep(),
    async (page) => {
      const table = page.locator("#runs");
      await selectValues(table, "Seed", ["2"]);
      await table.getByLabel("Filter: Seed").click();
      const link = page.locator("#runs a").first();
      await link.scrollIntoViewIfNeeded();
      const position = await page.evaluate(() => scrollY);
      await link.click();
      await page.waitForSelector("#timeline");
      await page.goBack();
      assert.equal(await table.getByLabel("Filter: Seed").innerText(), "1 of 2");
      assert.deepEqual(await readCells(table, 2), ["2", "2"]);
      assert.ok(position > 0 && position === (await page.evaluate(() => scrollY)));
      await clearFilters(table);
      await page.reload();
      assert.equal(await table.getByLabel("Filter: Seed").innerText(), "All");
    },
    /\/rules\//,
  );
});

test("a sweep that varies no key lists its means by metric", async () => {
  writeScenario("one.toml", "slots = 10", 'faults = [{ kind = "vanish", slots = "3" }]');
  runSlotsim(0, "sweep one.toml --output one");
  await inspectPage(getReportUrl("one"), async (page) => {
    await page.getByLabel("Show times in 12 s terms").check();
    assert.match(await page.locator("#means tbody tr").first().innerText(), /^No-ops\s+10(\.0)? \[.*% of slots$/);
    assert.equal(await countRows(page.locator("#runs")), 3);
  });
});

test("no page scrolls sideways on a phone", async () => {
  for (const url of [prepareViolatingSweep(), `${getReportUrl("rules/runs/point-001-seed-1")}#slot=4`]) {
    await inspectPage(
      url,
      async (page) => {
        await page.setViewportSize({ width: 360, height: 700 });
        assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, url);
      },
      /report.js/,
    );
  }
});

test("real-world terms follow the speedup, and keep the points of an unfinished sweep", async () => {
  writeScenario("plain.toml", "slots = 10", 'timing = { slot = "2s", speedup = 3 }');
  runSlotsim(0, "sweep plain.toml --vary prover.cost=10ms,20ms --seeds 1 --share 0/2 --output part");
  runSlotsim(0, "report part");
  await inspectPage(getReportUrl("part"), async (page) => {
    await page.getByLabel("Show times in real-world terms").check();
    assert.match(await page.innerText("header"), /speedup 3/);
    assert.deepEqual(await page.locator("#means td.key").allInnerTexts(), ["30ms", "20ms (not scaled)"]);
    assert.doesNotMatch(await page.textContent("#cpu_seconds_per_slot"), /Times in/);
  });
});

test("the plot of arrivals names the slots whose percentile is unknown", async () => {
  writeScenario("cut.toml", "slots = 10", 'faults = [{ kind = "withhold-proof", slots = "3" }]');
  runSlotsim(0, "run cut.toml --engine virtual --output cut");
  await inspectPage(getReportUrl("cut"), async (page) =>
    assert.match(await page.innerText("#arrival-by-slot figcaption"), /A p99 is missing in 1 slot/),
  );
});

test("a CSV download writes a tiny number without an exponent", () => {
  const source = readFileSync(new URL("../page/elements.js", import.meta.url), "utf8");
  const expandExponent = runInNewContext(`${source}; expandExponent`);
  assert.deepEqual([-3.05e-8, 1e-7, 0.5].map(expandExponent), ["-0.0000000305", "0.0000001", "0.5"]);
});
