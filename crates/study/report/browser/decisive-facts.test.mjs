// A page names the settings that decided its results.

import assert from "node:assert/strict";
import { test } from "node:test";
import { downloadFile, getReportUrl, inspectPage, runSlotsim, writeScenario } from "./support.mjs";

async function assertSlotExplanation(output, slot, expected) {
  await inspectPage(`${getReportUrl(output)}#slot=${slot}`, async (page) =>
    assert.match(await page.innerText("main"), expected),
  );
}

test("the caption of the runs says that their links open summaries", async () => {
  writeScenario("plain.toml", "slots = 5");
  runSlotsim(0, "sweep plain.toml --vary prover.cost=10ms,20ms --seeds 1 --keep summary --output reduced");
  await inspectPage(getReportUrl("reduced"), async (page) => {
    assert.match(await page.locator("#runs a").first().getAttribute("href"), /summary\.json$/);
    assert.match(await page.innerText("#runs"), /Each link opens the run's summary\.json/);
  });
});

test("a slot's explanation names the payload deadline and the committee's threshold", async () => {
  writeScenario(
    "committee.toml",
    "slots = 5",
    'timing.payload_deadline = "600ms"',
    'protocol = { voting_rule = "committee", committee_size = 7 }',
    'faults = [{ kind = "withhold-payload", slots = "3", release_at = "700ms" }]',
  );
  runSlotsim(0, "run committee.toml --engine virtual --output committee");
  await assertSlotExplanation("committee", 3, /payload-late.*payload deadline of 600 ms.*if 4 of its 7 seats/s);
  assert.match(runSlotsim(0, "explain committee --slot 3").stdout, /4 timely seats of 7/);
});

test("a missing proof is explained by the threshold of proof systems, or by a replay", async () => {
  writeScenario(
    "systems.toml",
    "slots = 5",
    'prover.systems = [{ name = "a" }, { name = "b" }, { name = "c" }]',
    "protocol.proof_threshold = 2",
    'faults = [{ kind = "prover-outage", slots = "3", systems = ["a", "b"] }]',
  );
  writeScenario("replay.toml", "slots = 12", 'faults = [{ kind = "replay-proof", slots = "9" }]');
  for (const [name, slot, expected] of [
    ["systems", 3, /fewer proofs of this block than the threshold.*covers 2 of the 3 proof systems/s],
    ["replay", 9, /no proof of this block\. A replayed proof/],
  ]) {
    runSlotsim(0, `run ${name}.toml --engine virtual --output ${name}`);
    await assertSlotExplanation(name, slot, expected);
    assert.match(runSlotsim(0, `explain ${name} --slot ${slot}`).stdout, expected);
  }
});

test("a fork's report and its exported plots name the slot of the fork", async () => {
  writeScenario("source.toml", "slots = 10");
  runSlotsim(0, "run source.toml --engine virtual --output source");
  runSlotsim(0, "fork source --slot 6 --set prover.cost=10ms --output forked");
  await inspectPage(getReportUrl("forked"), async (page) => {
    assert.match(await page.innerText("header"), /Fork of source\.toml\s+changed from slot 6/);
    assert.match(
      String(await downloadFile(page, "arrival-by-slot", "SVG")),
      /Fork of source\.toml · changed from slot 6/,
    );
  });
  await inspectPage(getReportUrl("source"), async (page) =>
    assert.doesNotMatch(await page.innerText("header"), /Fork/),
  );
});
