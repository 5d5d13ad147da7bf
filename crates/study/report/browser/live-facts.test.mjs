// The sentences of a live page agree with each other and with its tables, in every update.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspectPage, inspectProcess, readLiveUrl, stopRun, waitForVerdict, writeScenario } from "./support.mjs";

const SETTINGS = ["slots = 1000", 'timing.slot = "600ms"', 'prover.cost = "8ms"', 'payload.size = "1kB"'];

/** Calls `inspectText` with the text of each update of `page`, until it returns true. */
async function followUpdates(page, inspectText) {
  for (;;) {
    const verdict = await page.locator(".verdict").elementHandle();
    if (inspectText(await page.innerText("main"))) return;
    await page.waitForFunction((element) => !element.isConnected, verdict);
  }
}

test("the page of a resumed run starts at its saved slot, and counts marks before their rows exist", async () => {
  writeScenario("resumed.toml", ...SETTINGS);
  await stopRun("resumed.toml --allow-overload", "resumed", "SIGKILL", 3);
  await inspectProcess("resume resumed", async (child) => {
    await inspectPage(await readLiveUrl(child), (page) =>
      followUpdates(page, (text) => {
        assert.match(text, /Last saved slot: [1-9]/);
        const tableCount = Number(/\tresume\t11 nodes\t[^\t]*\t(\d+)/.exec(text)?.[1] ?? 0);
        const verdictCount = Number(/They marked (\d+) slot/.exec(text)?.[1] ?? 0);
        assert.ok(verdictCount >= tableCount, text);
        return tableCount > 0;
      }),
    );
  });
});
