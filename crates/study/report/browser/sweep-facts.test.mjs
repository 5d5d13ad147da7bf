// A sweep's page has true differences, and names what its runs lacked or exceeded.

import assert from "node:assert/strict";
import { test } from "node:test";
import { downloadLines, getReportUrl, inspectPage, runSlotsim, writeScenario } from "./support.mjs";

async function downloadRows(page, figureId) {
  const [header, ...rows] = (await downloadLines(page, figureId)).map((line) => line.split(","));
  return rows.map((cells) => Object.fromEntries(header.map((name, index) => [name, cells[index]])));
}

test("in 12 s terms a difference between slot lengths is that of the scaled runs", async () => {
  writeScenario("plain.toml", "slots = 10");
  runSlotsim(
    0,
    "sweep plain.toml --vary timing.slot=1.2s,2.4s,12s --set timing.speedup=auto --seeds 2 --output lengths",
  );
  await inspectPage(`${getReportUrl("lengths")}#terms=12s&compare=timing.slot`, async (page) => {
    const runs = await downloadRows(page, "runs");
    const rows = [...(await downloadRows(page, "differences-0")), ...(await downloadRows(page, "proof_p99_ms"))];
    const timeRows = rows.filter(({ metric }) => metric.endsWith("_ms"));
    assert.equal(timeRows.length, 16);
    for (const row of timeRows) {
      const listValues = (label) => runs.filter((run) => run["timing.slot"] === label).map((run) => run[row.metric]);
      const differences = listValues(row["timing.slot"]).map((value, index) => value - listValues("1.2s")[index]);
      const mean = (differences[0] + differences[1]) / 2;
      // The interval contains Student's, with one degree of freedom.
      const margin = (12.7062047 * Math.abs(differences[0] - differences[1])) / 2;
      assert.ok(Math.abs(row.mean - mean) < 0.01 && (row.ci_high || mean) - mean - margin > -0.01, JSON.stringify(row));
      assert.equal(Number(row.higher_count), differences.filter((difference) => difference > 0).length);
    }
  });
});

test("a compared key without a role is fixed at a value that has a difference", async () => {
  writeScenario("plain.toml", "slots = 10");
  runSlotsim(0, "sweep plain.toml --vary payload.size=1kB,2kB --vary prover.cost=1ms,2ms --seeds 1 --output fixed");
  await inspectPage(
    `${getReportUrl("fixed")}#series=&panels=&compare=prover.cost&fixed.prover.cost=1ms`,
    async (page) => {
      assert.match(await page.textContent("#noop_percent"), /difference from 1ms.*prover.cost = 2ms/s);
      assert.deepEqual(await page.getByRole("combobox", { name: "prover.cost" }).locator("option").allInnerTexts(), [
        "2ms",
      ]);
    },
  );
});

test("a sweep names the faults that --slots dropped", async () => {
  writeScenario("dropped.toml", "slots = 100", 'faults = [{ kind = "withhold-proof", slots = "50" }]');
  const command =
    "sweep dropped.toml --vary arm=a(),b(faults.0.kind=invalid-proof,prover.cost=1ms) --slots 20 --seeds 1";
  const { stdout } = runSlotsim(0, `${command} --output dropped`);
  assert.match(stdout, /--slots dropped invalid-proof in slots 50 \(arm=b\)/);
  await inspectPage(getReportUrl("dropped"), async (page) =>
    assert.match(
      await page.innerText(".verdict"),
      /Dropped by --slots in 1 of 2 finished runs: withhold-proof in slots 50/,
    ),
  );
});

test("a sweep says that a run with a violation exceeded the fault model", async () => {
  writeScenario(
    "excess.toml",
    "slots = 30",
    'faults = [{ kind = "crash", validators = "0", slots = "10", disk = "empty" }]',
  );
  const { stdout } = runSlotsim(1, "sweep excess.toml --vary faults.0.validators=0-1,0-6 --seeds 1 --output excess");
  assert.match(
    stdout,
    /VIOLATED in 1 of 1; fault model exceeded in 1 of 1.*Violation of.*fault model exceeded in slot 11: 7/s,
  );
  await inspectPage(getReportUrl("excess"), async (page) => {
    assert.match(await page.innerText(".verdict"), /It exceeded the fault model in slot 11\..*exceeded in 1 of 2/s);
    assert.match((await downloadLines(page, "violations")).join("\n"), /,fault_model_exceeded_in_slot\n.*,11$/m);
  });
});

test("a plot names the points whose arrival percentile is unknown", async () => {
  const fault = '{ kind = "partition", slots = "3", groups = [{ validators = "0" }] }';
  writeScenario("unknown.toml", "slots = 10", `faults = [${fault}]`);
  runSlotsim(0, "sweep unknown.toml --vary faults.0.slots=3,3-6 --seeds 1 --output unknown");
  await inspectPage(getReportUrl("unknown"), async (page) => {
    assert.match(await page.textContent("#block_p99_ms"), /Not plotted .*: faults.0.slots = 3-6\. .*never happened/);
    assert.doesNotMatch(await page.textContent("#noop_percent"), /Not plotted/);
  });
  await inspectPage(`${getReportUrl("unknown")}#compare=faults.0.slots`, async (page) => {
    assert.match(await page.textContent("#block_p99_ms"), /No pair of runs has a value/);
    assert.doesNotMatch(await page.textContent("#noop_percent"), /Not plotted/);
  });
});
