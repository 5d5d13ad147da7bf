// Layout, exports, the URL, tables and the keyboard.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  countRows,
  directory,
  downloadFile,
  downloadLines,
  getReportUrl,
  getSlotPosition,
  inspectPage,
  listIllegibleTexts,
  runSlotsim,
  selectValues,
  writeScenario,
} from "./support.mjs";

const [DEADLINE, RULE] = ["timing.observation_deadline", "protocol.voting_rule"];
const selectOption = (page, name, option) => page.getByRole("combobox", { name }).selectOption(option);
const readColumn = (page, tableId, number) => page.locator(`#${tableId} td:nth-child(${number})`).allInnerTexts();

/** Returns the URL of the report in `output`, and runs `command` first unless an earlier test has. */
function prepareReport(output, command) {
  if (!existsSync(join(directory, output))) runSlotsim(0, `${command} --output ${output}`);
  return getReportUrl(output);
}

function prepareSweepReport() {
  writeScenario("plain.toml", "slots = 10");
  const deadlines = `${DEADLINE}=1s,0.55s,600ms,650ms,700ms,750ms,800ms,850ms,900ms,950ms`;
  const rules = `${RULE}=view-merge,view-merge-unsigned,frozen-only,committee`;
  const options = "--vary payload.size=50kB,1MB --set prover.cost=100ms --seeds 1 --threads 4";
  return prepareReport("grid", `sweep plain.toml --vary ${deadlines} --vary ${rules} ${options}`);
}

function prepareRunReport() {
  writeScenario("rare.toml", "slots = 3000", 'faults = [{ kind = "withhold-proof", slots = "1234,2500" }]');
  return prepareReport("rare", "run rare.toml --engine virtual");
}

test("no label overlaps with four rules and ten deadlines in any role", async () => {
  await inspectPage(prepareSweepReport(), async (page) => {
    const keys = [DEADLINE, RULE, "payload.size"];
    for (const x of keys) {
      for (const panels of keys.filter((key) => key !== x)) {
        await page.goto(`${prepareSweepReport()}#x=${x}&panels=${panels}`);
        const figure = page.locator("#evidence_over_bound_percent > svg", {
          has: page.locator('[aria-label="text"]', { hasText: panels }),
        });
        assert.ok((await figure.locator('[aria-label="x-axis label"]').textContent()).startsWith(x));
        assert.equal(await figure.locator('[aria-label="dot"] :is(circle, path)').count(), 80);
        assert.deepEqual(await listIllegibleTexts(figure), [], page.url());
      }
    }
  });
});

test("no label overlaps with many long names", async () => {
  const names = Array.from({ length: 24 }, (_, index) => `a-long-name-of-a-variant-number-${index}()`);
  const command = `sweep quickstart --slots 3 --seeds 1 --threads 4 --vary many=${names} --vary long=${"word".repeat(50)}(),b()`;
  await inspectPage(prepareReport("names", command), async (page) => {
    assert.deepEqual(await listIllegibleTexts(page.locator("#noop_percent > svg")), []);
    await selectOption(page, "Horizontal axis", "long");
    assert.deepEqual(await listIllegibleTexts(page.locator("#noop_percent > svg")), []);
  });
});

test("an exported plot and its CSV file name the series, the fixed values and the units", async () => {
  await inspectPage(`${prepareSweepReport()}#panels=&fixed.payload.size=1MB&terms=12s`, async (page) => {
    const [header, row] = await downloadLines(page, "proof_p50_ms");
    assert.equal(
      header,
      `${DEADLINE},${RULE},payload.size,metric,run_count,mean,ci_low,ci_high,unit,scenario,fixed_settings,protocol_times`,
    );
    assert.match(
      row,
      /^10s,view-merge,1MB,proof_p50_ms,1,[\d.]+,,,"ms, 12 s terms",plain.toml,prover.cost=100ms \(not scaled\),12 s terms$/,
    );
    await page.setContent(`<main>${await downloadFile(page, "proof_p50_ms", "SVG")}</main>`);
    const text = (await page.locator("svg text").allTextContents()).join("").replaceAll(" ", "");
    for (const expected of [
      `${RULE}:`,
      "frozen-only",
      "payload.size = 1MB",
      "prover.cost=100ms",
      "p50 (ms, 12 s terms)",
      "95% confidence",
      "plain.toml",
    ]) {
      assert.ok(text.includes(expected.replaceAll(" ", "")), `${expected} is not in ${text}`);
    }
    assert.deepEqual(await listIllegibleTexts(page.locator("svg")), []);
  });
});

test("the URL keeps a sweep's axes, and a menu keeps the focus", async () => {
  await inspectPage(`${prepareSweepReport()}#x=unknown&compare=unknown&fixed.payload.size=9MB`, async (page) => {
    const readMenus = () => page.locator(".controls option:checked").allTextContents();
    assert.deepEqual(await readMenus(), ["Means", DEADLINE, RULE, "payload.size"]);
    await page.getByRole("combobox", { name: "Horizontal axis" }).focus();
    await page.keyboard.press("ArrowDown");
    await page.keyboard.press("ArrowDown");
    await selectOption(page, "Panels", "none");
    await selectOption(page, RULE, "committee");
    await page.reload();
    await page.waitForSelector("h1");
    assert.deepEqual(await readMenus(), ["Means", "payload.size", DEADLINE, "none", "committee"]);
    await page.goBack();
    await page.goBack();
    assert.deepEqual(await readMenus(), ["Means", "payload.size", DEADLINE, RULE]);
  });
});

test("the table of runs sorts by value, filters, and keeps its keys in view", async () => {
  await inspectPage(prepareSweepReport(), async (page) => {
    const table = page.locator("#runs");
    await selectValues(table, RULE, ["view-merge"]);
    assert.equal(await countRows(table), 20);
    await selectValues(table, RULE, ["frozen-only"]);
    await selectValues(table, "payload.size", ["50kB"]);
    assert.equal(await countRows(table), 10);
    await table.getByRole("button", { name: "deadline" }).click();
    assert.match(String(await readColumn(page, "runs", 1)), /^0.55s,600ms,.*,950ms,1s$/);
    await page.keyboard.press("Enter");
    assert.match(await table.locator('[aria-sort="descending"]').innerText(), /deadline/);
    const lines = await downloadLines(page, "runs");
    assert.ok(lines.length === 11 && lines[1].startsWith("1s,frozen-only,50kB,"), lines[1]);

    const readOffsets = () =>
      table
        .locator("tbody tr:first-child td")
        .evaluateAll((cells) => cells.map((cell) => Math.round(cell.getBoundingClientRect().left)));
    const offsets = await readOffsets();
    await table.locator(".scroll").evaluate((element) => element.scrollTo(900, 0));
    assert.deepEqual(
      await readOffsets(),
      offsets.map((offset, index) => (index < 4 ? offset : offset - 900)),
    );
    await page.getByLabel("Show times in 12 s terms").check();
    assert.match(String(await readColumn(page, "runs", 1)), /^10s,9500ms,.*,5.5s$/);
    assert.equal(await table.locator(".scroll").evaluate((element) => element.scrollLeft), 900);
  });
});

test("a click selects the nearest no-op, a range can be typed, and the URL keeps both", async () => {
  const readRange = (page) => page.locator("#timeline > svg").evaluate((svg) => svg.scale("x").domain);
  await inspectPage(`${prepareRunReport()}#slots=9-2&slot=x`, async (page) => {
    await page.mouse.click(...(await getSlotPosition(page, 1300, "no-op")));
    assert.match(await page.innerText("#explanation"), /^Slot 1,234: no-op/);
    const input = page.getByLabel("Range");
    for (const [text, expected, isValid] of [
      ["2990-9999", [2989.5, 3000.5], true],
      [" 1,230 to 1,236", [1229.5, 1236.5], true],
      ["30-20", [1229.5, 1236.5], false],
      ["4000-4100", [1229.5, 1236.5], false],
    ]) {
      await input.fill(text);
      await input.press("Enter");
      assert.deepEqual(
        [await readRange(page), await input.evaluate(({ validity }) => validity.valid)],
        [expected, isValid],
        text,
      );
    }
    await page.getByRole("button", { name: "Next not proven" }).click();
    assert.equal(new URL(page.url()).hash, "#slots=2497-2503&slot=2500");
    await page.goBack();
    const assertView = async (page) => {
      assert.deepEqual(
        [await readRange(page), await page.getByLabel("Range").inputValue()],
        [[1229.5, 1236.5], "1230-1236"],
      );
      assert.match(await page.innerText("#explanation"), /^Slot 1,234/);
    };
    await assertView(page);
    await inspectPage(page.url(), assertView);
    assert.match((await downloadLines(page, "bytes-by-slot"))[1], /^all messages,1230,1230,[\d.]+,kB per node$/);
  });
});

test("a long table sorts all of its rows, and shows more on request", async () => {
  const command = "sweep quickstart --slots 3 --seeds 150 --threads 4 --vary builders.count=2";
  await inspectPage(prepareReport("seeds", command), async (page) => {
    const table = page.locator("#runs");
    await table.getByRole("button", { name: "Seed" }).dblclick();
    const seeds = await readColumn(page, "runs", 2);
    assert.ok(seeds.length < 150 && seeds[0] === "150", String(seeds));
    await table.getByRole("button", { name: "Show more rows" }).click();
    assert.equal((await readColumn(page, "runs", 2)).at(-1), "1");
  });
});
