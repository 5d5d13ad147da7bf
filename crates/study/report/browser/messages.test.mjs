// The timeline that `slotsim explain` adds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { downloadLines, getReportUrl, inspectPage, runSlotsim, writeScenario } from "./support.mjs";

test("an explained slot has a timeline of its messages, and another slot names the command", async () => {
  writeScenario("explained.toml", "slots = 6", 'faults = [{ kind = "split-view", slots = "3" }]');
  runSlotsim(0, "run explained.toml --engine virtual --output explained");
  runSlotsim(0, "explain explained --slot 3 --node 4");
  runSlotsim(0, "report explained");
  const readFreezeTime = async (page) => {
    const [header, ...lines] = await downloadLines(page, "messages");
    const cells = lines.find((line) => line.includes("view frozen (timely)")).split(",");
    return Number(cells[header.split(",").indexOf("median_ms")]);
  };
  await inspectPage(`${getReportUrl("explained")}#slot=3`, async (page) => {
    const labels = await page.locator('#messages [aria-label="y-axis tick label"] text').allTextContents();
    assert.match(labels[0], /^bid .*slot 3$/);
    assert.ok(labels.includes("view frozen (late, no proof), slot 3") && labels.includes("vote certificate, slot 4"));
    assert.ok(Math.abs((await readFreezeTime(page)) - 900) < 3);
    const groups = await page.locator('#block-arrivals [aria-label="y-axis tick label"] text').allTextContents();
    assert.ok(
      groups.some((label) => /^europe, home \((\d+) of \1\)$/.test(label)),
      groups.join("; "),
    );
    await page.getByText("Who sent what to whom").click();
    await page.getByRole("heading", { name: "Path of the proof to validator 4" }).waitFor();
    await page.getByLabel("Show times in 12 s terms").check();
    assert.ok(Math.abs((await readFreezeTime(page)) - 9000) < 30);
  });
  await inspectPage(`${getReportUrl("explained")}#slot=4`, async (page) => {
    await page.getByText("slotsim explain DIR --slot 4").waitFor();
    assert.equal(await page.locator("#messages").count(), 0);
  });
});
