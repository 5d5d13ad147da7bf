// A filter finds every row that the CSV file has, and the page keeps it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { getReportUrl, inspectPage, runSlotsim, writeScenario } from "./support.mjs";

function prepareViolatingSweep() {
  writeScenario(
    "rules.toml",
    "slots = 1000",
    'faults = [{ kind = "split-view", recipients = 0, slots = "4", every = 83 }, { kind = "crash", builders = "all", slots = "10" }]',
  );
  runSlotsim(1, "sweep rules.toml --vary protocol.voting_rule=view-merge,view-merge-unsigned --seeds 2 --output rules");
  return getReportUrl("rules");
}

async function countMatches(table, filter) {
  await table.getByRole("searchbox").fill(filter);
  return table.locator("tbody tr").count();
}

test("a filter accepts titles, columns of the CSV file and inequality, and names an unknown column", async () => {
  await inspectPage(prepareViolatingSweep(), async (page) => {
    const table = page.locator("#runs");
    for (const [filter, expected] of [
      ["Lost slots>0", 4],
      ["exit_status=1", 2],
      ["rule!=view-merge", 2],
      ["validity = violated Lost slots > 0 seed==1", 1],
      ["colour>0", 0],
    ]) {
      assert.equal(await countMatches(table, filter), expected, filter);
    }
    assert.match(await table.innerText(), /The filter is invalid: "colour" names no column/);
  });
  await inspectPage(
    getReportUrl("rules/runs/point-001-seed-1"),
    async (page) => {
      for (const filter of ["1000", "1,000", "slot=1000"])
        assert.equal(await countMatches(page.locator("#violations"), filter), 1, filter);
      assert.doesNotMatch(await page.innerText("#promise-validity"), /[0-9a-f]{32}/);
    },
    /report.js/,
  );
});

test("Back from a run keeps the sweep's filter and position", async () => {
  await inspectPage(
    prepareViolatingSweep(),
    async (page) => {
      await countMatches(page.locator("#runs"), "seed=2");
      const link = page.locator("#runs a").first();
      await link.scrollIntoViewIfNeeded();
      const position = await page.evaluate(() => scrollY);
      await link.click();
      await page.waitForSelector("#timeline");
      await page.goBack();
      assert.equal(await page.locator("#runs").getByRole("searchbox").inputValue(), "seed=2");
      assert.ok(position > 0 && position === (await page.evaluate(() => scrollY)));
    },
    /\/rules\//,
  );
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
    await page.getByLabel("real-world terms").check();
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
