// Unplanned failures and marked slots.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  createOtherBuild,
  directory,
  getReportUrl,
  inspectPage,
  inspectProcess,
  listLanes,
  readText,
  stopRun,
  writeScenario,
} from "./support.mjs";

test("the report of a disturbed run names the failure, and its shares leave out the marked slots", async () => {
  writeScenario("resumed.toml", "slots = 60", 'prover.cost = "8ms"', 'payload.size = "1kB"');
  await stopRun("resumed.toml --clock fast", "resumed", "SIGKILL", 5);
  assert.equal(spawnSync(createOtherBuild(), ["resume", "resumed"], { cwd: directory }).status, 3);
  const markedCount = JSON.parse(readText("resumed/summary.json")).marked_slots.slot_count;
  await inspectPage(getReportUrl("resumed"), async (page) => {
    const verdict = await page.innerText(".verdict");
    assert.match(verdict, new RegExp(`Unplanned failures: .*1 resume.* They marked ${markedCount} slots`));
    assert.match(verdict, /any row can differ from an undisturbed run/);
    assert.doesNotMatch(verdict, /overloaded/);
    assert.match(await page.innerText("#unplanned-failures"), /resume\s+11 nodes/);
    assert.ok((await listLanes(page)).includes("marked: unplanned failure"));
    const emptyCard = await page.locator(".card", { hasText: /^Empty/ }).innerText();
    assert.match(emptyCard, new RegExp(`\\b0 of ${60 - markedCount} slots`));
  });
});

test("the report names a validator that was killed", async () => {
  writeScenario("kill.toml", "slots = 40", 'timing.slot = "120ms"', 'prover.cost = "1ms"', 'payload.size = "1kB"');
  await inspectProcess("run kill.toml --output kill", async (child, exit) => {
    while (!existsSync(join(directory, "kill/slots.csv")) || !readText("kill/slots.csv").includes(",proven,")) {
      assert.equal(child.exitCode, null);
      await setTimeout(10);
    }
    process.kill(JSON.parse(readText("kill/endpoints.json"))[3].pid, "SIGKILL");
    assert.deepEqual(await exit, [0, null]);
  });
  await inspectPage(getReportUrl("kill"), async (page) => {
    assert.match(await page.innerText(".verdict"), /Unplanned failures: .*1 node-exit.* They marked no slot/);
    assert.match(await page.innerText("#unplanned-failures"), /node-exit\s+validator 3\s/);
  });
});
