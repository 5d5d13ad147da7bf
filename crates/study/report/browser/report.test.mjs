// What the reports of real runs and sweeps show.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import {
  MARKUP,
  directory,
  downloadFile,
  downloadLines,
  getReportUrl,
  getSlotPosition,
  inspectPage,
  inspectProcess,
  listLanes,
  readLiveUrl,
  readText,
  runSlotsim,
  stopRun,
  waitForVerdict,
  writeScenario,
} from "./support.mjs";

test("a run's report shows the verdicts and every plot, explains a clicked slot, and downloads", async () => {
  runSlotsim(0, "run quickstart --engine virtual --output quick");
  await inspectPage(getReportUrl("quick"), async (page) => {
    assert.match(await page.innerText(".verdict"), /All five promises hold/);
    assert.equal(await page.locator(".card.holds").count(), 4);
    assert.equal(await page.locator("#promise-recovery.unexercised").count(), 1);
    const emptyFigures = await page.locator("figure:has(.placeholder)").evaluateAll((all) => all.map(({ id }) => id));
    assert.deepEqual(emptyFigures, ["host-lateness"]);
    assert.equal(await page.locator("figure > svg").count(), 12);

    await page.mouse.click(...(await getSlotPosition(page, 11)));
    assert.match(
      await page.innerText("#explanation"),
      /^Slot 11: no-op .*sent no proof.*earned nothing.*withhold-proof/s,
    );
    await page.mouse.click(...(await getSlotPosition(page, 1)));
    assert.match(await page.innerText("#explanation"), /^Slot 1: proven .*7 of 7 validators were timely/s);
    for (let slot = 1; slot <= 22; slot++) {
      await page.getByRole("spinbutton").fill(String(slot));
      await page.getByRole("spinbutton").press("Enter");
      assert.match(await page.innerText("#explanation h3"), new RegExp(`^Slot ${slot}:`));
      assert.doesNotMatch(await page.innerText("#explanation"), /NaN|undefined|null|false/);
    }

    const svg = String(await downloadFile(page, "arrival-cdf", "SVG"));
    assert.match(svg, /^<svg xmlns=.*ms into the slot.*observation deadline.*>payload</s);
    const png = await downloadFile(page, "arrival-cdf", "PNG");
    assert.deepEqual([String(png.subarray(1, 4)), png.readUInt32BE(16)], ["PNG", 2240]);
    const { builders } = JSON.parse(readText("quick/summary.json"));
    const expected = builders
      .filter(({ wins }) => wins > 0)
      .map((builder) => [...Object.values(builder), "gwei"].join());
    assert.deepEqual((await downloadLines(page, "builders")).slice(1).sort(), expected.sort());
  });
});

test("every reason and every loss cause has an explanation", () => {
  const readSource = (path) => readFileSync(new URL(path, import.meta.url), "utf8");
  for (const [type, table, minCount] of [
    ["Reason", "REASONS", 18],
    ["LossCause", "LOSS_CAUSES", 14],
  ]) {
    const source = new RegExp(`pub enum ${type} \\{(.*?)\\n\\}`, "s").exec(
      readSource("../../../analysis/metrics/src/reason.rs"),
    )[1];
    const entries = JSON.parse(readSource("../page/reasons.json"))[table];
    const variants = source.match(/(?<=^ {4})\w+(?=,)/gm);
    assert.ok(variants.length >= minCount);
    for (const name of variants.map((variant) => variant.replace(/\B[A-Z]/g, "-$&").toLowerCase())) {
      assert.ok(entries[name], `${table} of page/reasons.json lacks ${name}`);
    }
  }
});

test("the timeline of a long run has bounded size, and zooms to single slots", async () => {
  runSlotsim(
    0,
    "run standard --engine virtual --slots 6000 --set validators.count=7 --set builders.count=3 --output long",
  );
  await inspectPage(getReportUrl("long"), async (page) => {
    assert.ok((await page.locator("#timeline rect").count()) < 3000);
    await page.mouse.move(...(await getSlotPosition(page, 5200)));
    await page.mouse.down();
    await page.mouse.move(...(await getSlotPosition(page, 5400)), { steps: 3 });
    await page.mouse.up();
    const lines = await downloadLines(page, "timeline");
    assert.ok(lines.includes("5310,5310,no-op,1") && lines.length < 500, lines.join("\n"));
    await page.getByRole("button", { name: "Show all" }).click();
    assert.match(await page.innerText("#timeline figcaption"), /covers 12 slots/);
  });
});

test("a violation links to its slot, and the scenario's name stays text", async () => {
  const scenario = 'slots = 9\nvalidators.count = 7\nfaults = [{ kind = "split-view", recipients = 0, slots = "4" }]';
  writeFileSync(join(directory, `${MARKUP}.toml`), scenario);
  runSlotsim(1, "run --engine virtual --set protocol.voting_rule=view-merge-unsigned --output weak", `${MARKUP}.toml`);
  await inspectPage(getReportUrl("weak"), async (page) => {
    assert.equal(await page.innerText("h1"), `${MARKUP}.toml`);
    assert.match(await page.innerText(".verdict"), /^Violated: validity\./);
    await page.click("#promise-validity button");
    assert.match(
      await page.innerText("#explanation"),
      /^Slot 4: proven \(late-proof-accepted\).*Violation of validity/s,
    );
  });
});

test("a sweep's report plots the means of its table against the chosen key", async () => {
  const command = "sweep quickstart --vary prover.cost=100ms,0.5s,1s --vary validators.count=7,10 --output grid --vary";
  runSlotsim(0, command, `label=${MARKUP}(),=1+1()`);
  await inspectPage(getReportUrl("grid"), async (page) => {
    assert.match(await page.innerText(".verdict"), /hold in 36 runs/);
    const figure = page.locator("#proven_percent > svg");
    assert.equal(await figure.locator('[aria-label="dot"] :is(circle, path)').count(), 12);
    assert.equal(await figure.locator('[aria-label="x-axis label"]').textContent(), "prover.cost (ms)");
    assert.ok((await page.locator('#kilobytes_per_node_slot [aria-label="rule"] line').count()) === 12);
    assert.deepEqual(await downloadLines(page, "means"), readText("grid/means.csv").trim().split("\n"));
    assert.deepEqual(await downloadLines(page, "runs"), readText("grid/runs.csv").trim().split("\n"));

    await page.getByRole("combobox", { name: "Horizontal axis" }).selectOption("label");
    assert.equal(await figure.locator('[aria-label="x-axis tick label"] text').first().textContent(), MARKUP);
    await page.getByRole("combobox", { name: "Series" }).selectOption("none");
    assert.equal(await figure.locator('[aria-label="dot"] :is(circle, path)').count(), 6);
    const link = await page.locator("#runs a").first().getAttribute("href");
    const inspectRun = async (page) => assert.match(await page.innerText(".verdict"), /All five promises hold/);
    await inspectPage(pathToFileURL(join(directory, "grid", link)).href, inspectRun, /\/grid\/report\.js$/);

    const readSaveTime = async () => Number((await downloadLines(page, "time_to_save_p50_ms"))[1].split(",")[5]);
    const saveTime = await readSaveTime();
    await page.getByLabel("Show times in 12 s terms").check();
    assert.ok(Math.abs((await readSaveTime()) / saveTime - 12 / 1.8) < 1e-3);
    assert.equal(await page.getByRole("combobox", { name: "Series" }).inputValue(), "-1");
  });
});

test("12 s terms scale each point's varied protocol times, and no other value", async () => {
  const costs = 'prover.cost=100ms,3s/12s,{uniform=["0.1s","200 ms"]}';
  const command =
    "sweep quickstart --seeds 1 --vary timing.clock_skew=10ms,7ms --vary timing.slot=1.2s,2.4s --set timing.speedup=auto";
  runSlotsim(0, `${command} --output terms --vary`, costs);
  await inspectPage(getReportUrl("terms"), async (page) => {
    const figure = page.locator("#noop_percent > svg");
    const readDomain = () => figure.evaluate((svg) => svg.scale("x").domain);
    assert.deepEqual(await readDomain(), [7, 10]);
    await page.getByLabel("Show times in 12 s terms").check();
    assert.deepEqual(await readDomain(), [35, 100]);
    assert.match(await figure.textContent(), /timing.clock_skew \(ms, 12 s terms\).*1.2s \(not scaled\)/s);
    const lines = await downloadLines(page, "runs");
    for (const [index, expected] of [
      [1, "100ms,1.2s,1000ms,"],
      [2, "100ms,1.2s,3s/12s,"],
      [4, "50ms,2.4s,500ms,"],
      [12, '35ms,2.4s,"{uniform=[""0.5s"",""1000 ms""]}",'],
    ]) {
      assert.ok(lines[index].startsWith(expected), lines[index]);
    }
  });
});

test("a sweep names the run of a violation, and plots paired differences", async () => {
  writeScenario(
    "rules.toml",
    "slots = 200",
    'faults = [{ kind = "split-view", recipients = 0, slots = "4", every = 4 }]',
  );
  runSlotsim(1, "sweep rules.toml --vary protocol.voting_rule=view-merge,view-merge-unsigned --seeds 2 --output rules");
  await inspectPage(getReportUrl("rules"), async (page) => {
    assert.match(
      await page.innerText(".verdict"),
      /2 of 4 runs.*point-001-seed-2 \(protocol.voting_rule = view-merge-unsigned, seed 2\) violates validity in slot 4/s,
    );
    assert.deepEqual(await page.locator("#violations a").allInnerTexts(), ["point-001-seed-1", "point-001-seed-2"]);
    assert.equal(
      await page.locator(".verdict a").first().getAttribute("href"),
      "runs/point-001-seed-1/report.html#slot=4",
    );
    assert.deepEqual(await downloadLines(page, "differences-0"), readText("rules/differences.csv").trim().split("\n"));
    await page
      .getByRole("combobox", { name: "Show" })
      .selectOption("Differences from protocol.voting_rule = view-merge");
    assert.match(
      await page.locator("#late_proof_accepted_percent svg title").textContent(),
      /^\+25\.0 \[[\d.]+, [\d.]+\]\*\* percentage points, from 2 seeds/,
    );
  });
});

test("the longest of over 200 stalls has its own cause and slots, also in print", async () => {
  const faults = [
    '{ kind = "partition", groups = [{ validators = "50%" }], slots = "5-7", every = 10, until = 2300 }',
    '{ kind = "crash", validators = "0-5", slots = "2400-2499" }',
    '{ kind = "pause", builders = "all", slots = "2550-2555" }',
  ];
  writeScenario("stalls.toml", "slots = 2600", `faults = [${faults.join()}]`);
  runSlotsim(0, "run stalls.toml --engine virtual --output stalls");
  const summary = JSON.parse(readText("stalls/summary.json"));
  await inspectPage(getReportUrl("stalls"), async (page) => {
    assert.equal((await downloadLines(page, "stalls")).length - 1, summary.finality_stalls.range_count);
    await page.emulateMedia({ media: "print" });
    assert.match(await page.innerText(".verdict"), /at most 10\d slots: more than a third .* Slots 2,40\d to 2,50\d/);
    assert.match(await page.locator("#stalls tr").last().innerText(), /^Slots 2,55\d to 2,55\d.*every builder/s);
  });
  // Version 0.3.0 recorded the first 200 stalls only.
  writeFileSync(
    join(directory, "stalls/summary.json"),
    JSON.stringify({ ...summary, stalls: summary.stalls.slice(0, 200) }),
  );
  runSlotsim(0, "report stalls");
  await inspectPage(getReportUrl("stalls"), async (page) =>
    assert.match(await page.innerText(".verdict"), /at most 10\d slots: the cause was not recorded\./),
  );
});

test("an unfinished sweep says that its points have different seeds, and keeps every digit of a seed", async () => {
  const seed = "9007199254740993";
  runSlotsim(0, `sweep quickstart --vary prover.cost=100ms,1s --seeds 2 --seed ${seed} --share 0/3 --output part`);
  runSlotsim(0, "report part");
  await inspectPage(getReportUrl("part"), async (page) => {
    assert.match(await page.innerText("main"), /finished different seeds \(1 run each\)/);
    assert.doesNotMatch(await page.innerText("main"), /the same/);
    assert.deepEqual(await page.locator("#runs td:nth-child(2)").allInnerTexts(), [seed, "9007199254740994"]);
    assert.equal((await downloadLines(page, "runs"))[1].split(",")[1], seed);
    // One seed without an event still has an interval.
    assert.equal(await page.locator('#late_proof_accepted_percent [aria-label="rule"] line').count(), 2);
  });
  runSlotsim(0, `report part/runs/point-000-seed-${seed}`);
  await inspectPage(getReportUrl(`part/runs/point-000-seed-${seed}`), async (page) =>
    assert.match(await page.innerText("main header"), new RegExp(`seed ${seed}`)),
  );
});

test("a killed run shows the violations in its evidence", async () => {
  const fault = 'faults = [{ kind = "split-view", recipients = 0, slots = "1-130" }]';
  writeScenario("killed.toml", "slots = 1000000", 'protocol.voting_rule = "view-merge-unsigned"', fault);
  await stopRun("killed.toml --engine virtual", "killed", "SIGKILL", 150);
  runSlotsim(0, "report killed");
  await inspectPage(getReportUrl("killed"), async (page) => {
    assert.match(await page.innerText(".verdict"), /^Violated: validity\..*was killed/s);
    assert.match(await page.innerText("#promise-validity"), /Violated 130 times/);
    assert.match(await page.innerText("#promise-order"), /Incomplete/);
    assert.match(await page.locator(".card", { hasText: /^Late proof accepted/ }).innerText(), /\n130 of /);
    assert.doesNotMatch(await page.locator(".card", { hasText: /^Proven/ }).innerText(), /100%/);
    assert.ok((await listLanes(page)).includes("violation: validity"));
    await page.locator("#violations").getByRole("button", { name: "Slot 130" }).click();
    assert.match(await page.innerText("#explanation"), /^Slot 130: .*Violation of validity/s);
  });
});

test("the shares of an interrupted run are of the slots that ran", async () => {
  writeScenario("stopped.toml", "slots = 1000000", 'faults = [{ kind = "withhold-proof", probability = "20%" }]');
  await stopRun("stopped.toml --engine virtual", "stopped", "SIGINT", 150);
  const rows = readText("stopped/slots.csv").trim().split("\n").slice(1);
  const expectedPercent = (100 * rows.filter((row) => row.includes(",noop,")).length) / rows.length;
  await inspectPage(getReportUrl("stopped"), async (page) => {
    assert.match(await page.innerText(".verdict"), /^The result is incomplete/);
    const percent = parseFloat(
      await page
        .locator(".card", { hasText: /^No-op/ })
        .locator(".value")
        .innerText(),
    );
    assert.ok(expectedPercent > 10 && Math.abs(percent - expectedPercent) < 0.01, `${percent}, ${expectedPercent}`);
    assert.equal(await page.locator(".card", { hasText: /^Unsaved|^Not saved/ }).count(), 0);
  });
});

test("late saves and stalls are shown in full, in either terms, and an untested promise says so", async () => {
  const partitions = [
    '{ kind = "partition", slots = "10-23", groups = [{ validators = "0-2" }] }',
    '{ kind = "partition", slots = "40-49", groups = [{ validators = "0-3" }] }',
  ];
  writeScenario("split.toml", "slots = 70", `faults = [${partitions.join()}]`);
  runSlotsim(0, "run split.toml --engine virtual --output split");
  const { stalls, time_to_save_ms } = JSON.parse(readText("split/summary.json"));
  await inspectPage(getReportUrl("split"), async (page) => {
    assert.match(await page.innerText(".verdict"), /Not exercised: recovery\..*stalled.*was partitioned/s);
    assert.match(await page.innerText("#promise-recovery"), /Not exercised/);
    const readSaveTimes = async (series) =>
      (await downloadLines(page, "time-to-save-by-slot"))
        .map((line) => line.split(","))
        .filter(([name]) => name === series)
        .map(([, slot, , time]) => [Number(slot), Number(time)]);
    // The three validators that were cut off save slots 10 to 12 after slot 23.
    assert.ok((await readSaveTimes("p99")).some(([slot, time]) => slot >= 10 && slot <= 12 && time > 13_000));
    const readLongestTime = async () => Math.max(...(await readSaveTimes("maximum")).map(([, time]) => time));
    assert.equal(await readLongestTime(), time_to_save_ms.max);

    const { first_slot, last_slot } = stalls.at(-1);
    const lines = await downloadLines(page, "timeline");
    assert.ok(last_slot - first_slot >= 8 && lines.includes(`${last_slot},${last_slot},finality stalled,1`));
    assert.ok(lines.some((line) => /^1[0-2],1[0-2],slow save/.test(line)));
    await page.locator("#stalls td button").last().click();
    assert.match(await page.innerText("#explanation"), new RegExp(`^Slot ${first_slot}:.*Finality stalled`, "s"));

    await page.mouse.click(...(await getSlotPosition(page, 60)));
    await page.getByLabel("Show times in 12 s terms").check();
    assert.ok(Math.abs((await readLongestTime()) - 10 * time_to_save_ms.max) < 0.01);
    assert.match(await page.innerText("#explanation"), /deadline of 9,000 ms/);
    assert.match(await page.innerText("#delay-bound"), /bound of 3,000 ms/);
    assert.match(String(await downloadFile(page, "arrival-cdf", "SVG")), /12 s terms/);
    assert.match(await page.innerText("main header"), /70 slots of 1,200 ms/);
  });
});

test("a run and a sweep of version 0.2.0 have a report", async () => {
  for (const name of ["live-interrupted", "virtual-finished", "sweep"]) {
    const archive = fileURLToPath(new URL(`../../../../tests/fixtures/0.2.0/${name}.tar.xz`, import.meta.url));
    mkdirSync(join(directory, name));
    assert.equal(
      spawnSync("tar", ["--extract", "--no-same-owner", "--file", archive, "-C", join(directory, name)]).status,
      0,
    );
    runSlotsim(0, `report ${name}/out`);
    await inspectPage(getReportUrl(`${name}/out`), async (page) => {
      await page.getByLabel("Show times in 12 s terms").check();
      assert.match(await page.innerText(".verdict"), name === "live-interrupted" ? /incomplete/ : /^All five promises/);
    });
  }
});

test("lost payloads name the excess of the fault model", async () => {
  const fault = '{ kind = "crash", slots = "10", validators = "all", disk = "empty" }';
  writeScenario("lost.toml", "slots = 30", `faults = [${fault}]`);
  runSlotsim(1, "run lost.toml --engine virtual --output lost");
  const { lost_payload_count, fault_model_excesses } = JSON.parse(readText("lost/summary.json"));
  await inspectPage(getReportUrl("lost"), async (page) => {
    const verdict = await page.innerText(".verdict");
    const [{ message, first_slot }] = fault_model_excesses;
    assert.ok(verdict.includes(`Lost: ${lost_payload_count} proven payloads`), verdict);
    assert.ok(verdict.includes(`The fault model was exceeded: ${message}. Slot ${first_slot}`), verdict);
    const lanes = await listLanes(page);
    assert.ok(lanes.includes("violation: availability") && lanes.includes("fault model exceeded"), String(lanes));
  });
});

const LIVE_OPTIONS = "--set prover.cost=100ms --set timing.slot=600ms --slots 1000 --allow-overload";

test("the page of a live run updates until the verdict, also with the timers of a hidden tab", async () => {
  await inspectProcess(`run quickstart ${LIVE_OPTIONS} --output live`, async (child, exit) => {
    await inspectPage(await readLiveUrl(child), async (page) => {
      await page.getByText("Times are protocol time").waitFor();
      const waitForRowCount = (count) =>
        page.waitForFunction((count) => parseInt(document.querySelector(".verdict p").innerText) >= count, count);
      await waitForRowCount(2);
      await page.getByRole("spinbutton").fill("1");
      await page.getByRole("spinbutton").press("Enter");
      await waitForRowCount(parseInt(await page.locator(".verdict p").first().innerText()) + 2);
      assert.match(await page.innerText(".verdict"), /in progress/);
      assert.match(await page.innerText("#explanation"), /^Slot 1:/);
      assert.equal(await page.locator("#arrival-by-slot > svg").count(), 1);
      assert.match(await page.innerText("#host-lateness"), /adds no delay/);
      await page.evaluate(() => void (window.setTimeout = () => 0));
      await waitForRowCount(parseInt(await page.locator(".verdict p").first().innerText()) + 4);
      child.kill("SIGINT");
      await page.getByText("The run has ended").waitFor();
      assert.match(await page.innerText(".verdict"), /^The result is incomplete/);
    });
    assert.deepEqual(await exit, [3, null]);
    await inspectPage(getReportUrl("live"), async (page) =>
      assert.match(await page.innerText(".verdict"), /^The result is incomplete/),
    );
  });
});

test("a live page follows a partition without a quorum, and does not outlast its run", async () => {
  writeScenario("cut.toml", 'faults = [{ kind = "partition", slots = "4-900", groups = [{ validators = "0-3" }] }]');
  await inspectProcess(`run cut.toml ${LIVE_OPTIONS} --output cut`, async (child) => {
    const inspect = async (page) => {
      await waitForVerdict(page, /Injected faults: partition.*Finality is stalled.*was partitioned/s);
      const slot = Number(/Current slot: (\d+)/.exec(await page.innerText(".verdict"))[1]);
      await page.waitForFunction(
        (slot) => /Current slot: (\d+)/.exec(document.querySelector(".verdict").innerText)[1] > slot + 2,
        slot,
      );
      const lanes = await listLanes(page);
      assert.ok(
        ["unsaved", "finality stalled", "fault: partition"].every((lane) => lanes.includes(lane)),
        String(lanes),
      );
      child.kill("SIGKILL");
      await waitForVerdict(page, /does not answer, so its result is unknown/);
      assert.doesNotMatch(await page.innerText(".verdict"), /in progress|is stalled/);
    };
    await inspectPage(await readLiveUrl(child), inspect, /^Failed to load resource/);
  });
  runSlotsim(0, "report cut");
  await inspectPage(getReportUrl("cut"), async (page) => {
    assert.match(await page.innerText(".verdict"), /^The result is incomplete.*was killed.*was partitioned/s);
    assert.equal(await page.locator(".card", { hasText: /^Not saved/ }).count(), 1);
  });
});

for (const [rule, expectedStatus, expectedVerdict] of [
  ["view-merge", 0, /^All five promises hold/],
  ["view-merge-unsigned", 1, /^Violated: validity\./],
]) {
  test(`a live page under ${rule} keeps the focus, and ends with the verdict of the saved report`, async () => {
    writeScenario("final.toml", "slots = 24", 'faults = [{ kind = "split-view", recipients = 0, slots = "22" }]');
    const settings = `--set prover.cost=100ms --set timing.slot=600ms --set protocol.voting_rule=${rule}`;
    await inspectProcess(`run final.toml ${settings} --allow-overload --output ${rule}`, async (child, exit) => {
      const readVerdicts = (page) => page.locator(".verdict, .card .status").allInnerTexts();
      let liveVerdicts;
      await inspectPage(await readLiveUrl(child), async (page) => {
        const waitForUpdate = async () => {
          const verdict = await page.locator(".verdict", { hasText: "in progress" }).elementHandle();
          await page.waitForFunction((element) => !element.isConnected, verdict);
        };
        await page.getByLabel("Show times in 12 s terms").focus();
        await waitForUpdate();
        assert.equal(await page.locator(".time-scale input:focus").count(), 1);
        await page.getByLabel("Range").pressSequentially("1-");
        await waitForUpdate();
        await page.keyboard.type("2");
        assert.equal(await page.getByLabel("Range").inputValue(), "1-2");
        await page.locator("#promise-order summary").press("Enter");
        await page.getByText("The run has ended").waitFor();
        assert.equal(await page.locator("#promise-order details[open] summary:focus").count(), 1);
        liveVerdicts = await readVerdicts(page);
      });
      assert.match(liveVerdicts[0], expectedVerdict);
      assert.deepEqual(await exit, [expectedStatus, null]);
      await inspectPage(getReportUrl(rule), async (page) => assert.deepEqual(await readVerdicts(page), liveVerdicts));
    });
  });
}
