// A run's page agrees with its files, also for long lists, invalid proofs and unsaved slots.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  countRows,
  directory,
  downloadFile,
  downloadLines,
  getReportUrl,
  inspectPage,
  listIllegibleTexts,
  readText,
  runSlotsim,
  setLimit,
  writeScenario,
} from "./support.mjs";

function editJson(path, editDocument) {
  const document = JSON.parse(readText(path));
  editDocument(document);
  writeFileSync(join(directory, path), JSON.stringify(document));
}

const assertExplanation = (output, slot, expected) =>
  inspectPage(`${getReportUrl(output)}#slot=${slot}`, async (page) =>
    assert.match(await page.innerText("#explanation"), expected),
  );

test("a violation after 1,000 violated slots is shown, and a list that 0.4.0 truncated says so", async () => {
  writeScenario(
    "lost.toml",
    "slots = 1150",
    'faults = [{ kind = "crash", validators = "0-6", slots = "1100-1102", disk = "empty" }]',
  );
  runSlotsim(1, "run lost.toml --engine virtual --output lost");
  await assertExplanation("lost", 1050, /Violation of availability: payload lost/);
  await inspectPage(`${getReportUrl("lost")}#slots=1040-1060`, async (page) => {
    assert.ok((await downloadLines(page, "timeline")).includes("1050,1050,violation: availability,1"));
    assert.doesNotMatch(await page.innerText(".verdict"), /did not list/);
  });
  assert.match(runSlotsim(0, "explain lost --slot 1050").stdout, /VIOLATED +availability/);

  editJson("lost/summary.json", ({ promises }) => (promises.availability.violations.length = 1000));
  editJson("lost/manifest.json", (manifest) => (manifest.program_version = "0.4.0"));
  runSlotsim(0, "report lost");
  await assertExplanation("lost", 1051, /0\.4\.0 did not list violations of availability after slot 1,000/);
});

test("an excess of the fault model after 200 ranges is shown, and a truncated list says so", async () => {
  const faults = [
    '{ kind = "false-observation", validators = "50%", slots = "5-6", every = 10 }',
    '{ kind = "withhold-proof", slots = "5", every = 10, release_at = "80%" }',
  ];
  writeScenario("excess.toml", "slots = 2100", `faults = [${faults.join()}]`);
  runSlotsim(1, "run excess.toml --engine virtual --output excess");
  await assertExplanation("excess", 2055, /The fault model was exceeded/);
  await inspectPage(`${getReportUrl("excess")}#slots=2050-2060`, async (page) => {
    const lines = await downloadLines(page, "timeline");
    assert.deepEqual(
      [2055, 2051].map((slot) => lines.includes(`${slot},${slot},fault model exceeded,1`)),
      [true, false],
    );
  });
  editJson("excess/summary.json", (summary) => (summary.fault_model_excesses[0].slots.ranges.length = 200));
  runSlotsim(0, "report excess");
  await assertExplanation("excess", 2055, /did not list excesses of the fault model after slot 1,99\d/);
});

test("an invalid proof is not said to have reached nobody", async () => {
  runSlotsim(0, "run quickstart --engine virtual --output invalid");
  await assertExplanation("invalid", 15, /proof-invalid.*was released at .* No validator obtained a valid proof\./s);
  assert.match(runSlotsim(0, "explain invalid --slot 15").stdout, /no validator obtained a valid proof/);
});

test("a proof that arrives after its block was saved as a no-op is counted", async () => {
  writeScenario("late.toml", "slots = 9", 'faults = [{ kind = "withhold-proof", slots = "4", release_at = "99%" }]');
  runSlotsim(0, "run late.toml --engine virtual --set prover.verification_time=20% --output late");
  await assertExplanation("late", 4, /proof-late.*The proof was released at [^:]* and reached 9 validators/s);
});

test("unsaved slots are not results, and have no time to save", async () => {
  const fault = '{ kind = "crash", validators = "all", builders = "all", slots = "30-32", disk = "empty" }';
  writeScenario("unsaved.toml", "slots = 60", `faults = [${fault}]`);
  runSlotsim(1, "run unsaved.toml --engine virtual --output unsaved");
  const [header, ...rows] = readText("unsaved/slots.csv")
    .split("\n")
    .map((line) => line.split(","));
  assert.deepEqual(
    ["outcome", "time_to_save_p50_ms"].map((name) => rows[39][header.indexOf(name)]),
    ["unsaved", ""],
  );
  await inspectPage(getReportUrl("unsaved"), async (page) => {
    assert.match(await page.innerText(".verdict"), /28 of 60 slots have results\. Shares also count the 32 unsaved/);
    const slots = (await downloadLines(page, "time-to-save-by-slot")).slice(1).map((line) => line.split(",")[1]);
    assert.equal(Math.max(...slots), 28);
  });
});

test("deadline labels stay legible on a long axis, and an image in 12 s terms gives both slot lengths", async () => {
  runSlotsim(0, "run partition --engine virtual --set validators.count=100 --output partition");
  await inspectPage(`${getReportUrl("partition")}#terms=12s`, async (page) => {
    assert.deepEqual(await listIllegibleTexts(page.locator("#arrival-cdf > svg")), []);
    const text = String(await downloadFile(page, "arrival-cdf", "SVG")).replace(/(<[^>]*>)+/g, " ");
    assert.match(text, /slots of 1,200 ms \(12,000 ms in 12 s terms\)/);
  });
});

test("the search for a slot that is not proven starts in the visible range", async () => {
  writeScenario("next.toml", "slots = 90", 'faults = [{ kind = "withhold-proof", slots = "5,40,50,80" }]');
  runSlotsim(0, "run next.toml --engine virtual --output next");
  for (const [selection, direction, expected] of [
    ["", "Next", 40],
    ["", "Previous", 50],
    ["2", "Next", 40],
    ["40", "Next", 50],
    ["50", "Next", 80],
  ]) {
    await inspectPage(`${getReportUrl("next")}#slots=40-60&slot=${selection}`, async (page) => {
      await page.getByRole("button", { name: `${direction} not proven` }).click();
      assert.equal(await page.getByRole("spinbutton").inputValue(), String(expected));
    });
  }
});

test("the filter of the builders compares in ETH", async () => {
  runSlotsim(0, "run standard --engine virtual --slots 400 --set validators.count=7 --output profit");
  const builders = JSON.parse(readText("profit/summary.json")).builders.filter(({ wins }) => wins > 0);
  const expected = builders.filter(({ profit }) => profit > 5e7).length;
  assert.ok(expected > 0 && expected < builders.filter(({ profit }) => profit > 1).length);
  await inspectPage(getReportUrl("profit"), async (page) => {
    await setLimit(page.locator("#builders"), "Profit", ">", "0.05");
    assert.equal(await countRows(page.locator("#builders")), expected);
  });
});
