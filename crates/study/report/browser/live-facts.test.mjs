// The sentences of a live page agree with each other and with its tables, in every update.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  createOtherBuild,
  inspectPage,
  inspectProcess,
  readLiveUrl,
  stopRun,
  waitForVerdict,
  writeScenario,
} from "./support.mjs";

const SETTINGS = ["slots = 1000", 'timing.slot = "600ms"', 'prover.cost = "8ms"', 'payload.size = "1kB"'];

/** Calls `inspectText` with the text of each update of `page`, until it returns true. */
async function followUpdates(page, inspectText) {
  for (;;) {
    const verdict = await page.locator(".verdict").elementHandle();
    if (inspectText(await page.innerText("main"))) return;
    await page.waitForFunction((element) => !element.isConnected, verdict);
  }
}

test("a live page names the faults of its current slot, and two pages get the verdict", async () => {
  writeScenario("odd.toml", ...SETTINGS, 'faults = [{ kind = "withhold-proof", slots = "1", every = 2 }]');
  await inspectProcess("run odd.toml --allow-overload --output odd", async (child) => {
    const url = await readLiveUrl(child);
    await inspectPage(url, async (page) => {
      const seenFaults = new Set();
      await followUpdates(page, (text) => {
        const [, slot, faults] = /Current slot: (\d+)\..*Injected faults: (.*)\./.exec(text) ?? [];
        if (!slot) return false;
        assert.equal(faults, slot % 2 === 1 ? "withhold-proof" : "none", `slot ${slot}`);
        return seenFaults.add(faults).size === 2;
      });
      await inspectPage(url, async (secondPage) => {
        child.kill("SIGINT");
        await Promise.all([page, secondPage].map((viewer) => waitForVerdict(viewer, /^The result is incomplete/)));
      });
    });
  });
});

test("the page of a resumed run starts at its saved slot, and counts marks before their rows exist", async () => {
  writeScenario("resumed.toml", ...SETTINGS);
  await stopRun("resumed.toml --allow-overload", "resumed", "SIGKILL", 3);
  await inspectProcess(
    "resume resumed",
    async (child) => {
      await inspectPage(await readLiveUrl(child), (page) =>
        followUpdates(page, (text) => {
          assert.match(text, /Last saved slot: [1-9]/);
          const tableCount = Number(/\tresume\t11 nodes\t[^\t]*\t(\d+)/.exec(text)?.[1] ?? 0);
          const verdictCount = Number(/They marked (\d+) slot/.exec(text)?.[1] ?? 0);
          assert.ok(verdictCount >= tableCount, text);
          return tableCount > 0;
        }),
      );
    },
    createOtherBuild(),
  );
});
