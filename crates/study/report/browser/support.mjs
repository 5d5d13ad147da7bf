// Runs slotsim and opens its pages in Chromium. `./run` sets SLOTSIM and CHROMIUM.

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, copyFileSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before } from "node:test";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 120_000;
// The tests need no GPU, and the browser must send no requests of its own.
const CHROMIUM_FLAGS = [
  "--disable-gpu",
  "--disable-quic",
  "--no-first-run",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
];
export const MARKUP = "<img src=x onerror=alert`1`>";
export const directory = mkdtempSync(join(tmpdir(), "slotsim-report-"));
let browser;

before(async () => {
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: CHROMIUM_FLAGS });
});

after(async () => {
  await browser?.close();
  rmSync(directory, { recursive: true });
});

/** Runs slotsim with the words of `command`, followed by `moreArguments`. */
export function runSlotsim(expectedStatus, command, ...moreArguments) {
  const options = { cwd: directory, encoding: "utf8" };
  const result = spawnSync(process.env.SLOTSIM, [...command.split(" "), ...moreArguments], options);
  assert.equal(result.status, expectedStatus, result.stdout + result.stderr);
  return result;
}

/** Returns the path of a build with another id, which cannot replay the runs of this one. */
export function createOtherBuild() {
  const path = join(directory, "other-build");
  copyFileSync(process.env.SLOTSIM, path);
  appendFileSync(path, "\n");
  return path;
}

export function writeScenario(name, ...lines) {
  writeFileSync(join(directory, name), ["validators.count = 9", "builders.count = 2", ...lines].join("\n"));
}

/** Starts slotsim with the words of `command`, calls `inspect` with the process, and ends it. */
export async function inspectProcess(command, inspect, program = process.env.SLOTSIM) {
  const child = spawn(program, command.split(" "), { cwd: directory, stdio: ["ignore", "ignore", "pipe"] });
  const exit = once(child, "exit");
  try {
    await inspect(child, exit);
  } finally {
    child.kill("SIGTERM");
    await exit;
  }
}

export function readLiveUrl(child) {
  return new Promise((resolve, reject) => {
    const lines = [];
    const reader = createInterface(child.stderr).on("close", () => reject(new Error(lines.join("\n"))));
    reader.on("line", (line) => (line.startsWith("live report: ") ? resolve(line.split(" ")[2]) : lines.push(line)));
  });
}

/** Starts a run with the words of `runArguments`, and sends `signal` once it has written `rowCount` rows. */
export function stopRun(runArguments, output, signal, rowCount) {
  return inspectProcess(`run ${runArguments} --output ${output}`, async (child, exit) => {
    const path = join(output, "slots.csv");
    while (!existsSync(join(directory, path)) || readText(path).split("\n").length < rowCount + 2) {
      assert.equal(child.exitCode, null);
      await setTimeout(10);
    }
    child.kill(signal);
    await exit;
  });
}

export const listLanes = (page) => page.locator('#timeline [aria-label="y-axis tick label"] text').allTextContents();
export const waitForVerdict = (page, pattern) => page.locator(".verdict", { hasText: pattern }).waitFor();
export const readText = (path) => readFileSync(join(directory, path), "utf8");
export const getReportUrl = (output) => pathToFileURL(join(directory, output, "report.html")).href;

/**
 * Calls `inspect` with the page at `url`. Fails on any error or warning, and on any request beyond `url`, unless its
 * text matches `expectedProblem`. Saves a screenshot into the directory SCREENSHOTS, if that is set.
 */
export async function inspectPage(url, inspect, expectedProblem = /^$/) {
  const [page, problems] = [await browser.newPage({ viewport: { width: 1280, height: 1600 } }), []];
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => problems.push(error.stack));
  const addProblem = (text) => expectedProblem.test(text) || problems.push(text);
  page.on("console", (message) => addProblem(message.text()));
  page.on("request", (request) => request.url().startsWith(url.split("#")[0]) || addProblem(request.url()));
  await page.goto(url);
  await page.waitForSelector("h1, #notice:not([hidden])");
  assert.deepEqual(problems, []);
  await inspect(page);
  assert.doesNotMatch(await page.innerHTML("main"), /NaN|undefined|<img/);
  assert.deepEqual(problems, []);
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${url.split("/").at(-2)}.png`), fullPage: true });
  }
  await page.close();
}

/** Leaves only `labels` checked in the list of the column `title`. */
export async function selectValues(table, title, labels) {
  const list = table.locator("details", { has: table.page().getByLabel(`Filter: ${title}`, { exact: true }) });
  if (!(await list.evaluate((element) => element.open))) await list.locator("summary").click();
  await list.getByRole("button", { name: "None" }).click();
  for (const label of labels) await list.getByLabel(label, { exact: true }).check();
}

/** Sets one end of the range of the first column whose title starts with `title`. */
export async function setLimit(table, title, operator, text) {
  const name = `${">≥".includes(operator) ? "Minimum" : "Maximum"} of ${title}`;
  await table.getByRole("combobox", { name }).first().selectOption(operator);
  await table.getByRole("textbox", { name }).first().fill(text);
}

export const countRows = (table) => table.locator("tbody tr").count();
export const clearFilters = (table) => table.getByRole("button", { name: "Clear filters" }).click();

export async function downloadFile(page, figureId, format) {
  const button = page.locator(`#${figureId}`).getByRole("button", { name: format });
  const [download] = await Promise.all([page.waitForEvent("download"), button.click()]);
  return readFileSync(await download.path());
}

export const downloadLines = async (page, figureId) =>
  String(await downloadFile(page, figureId, "CSV"))
    .trim()
    .split("\n");

/** Returns the position of `slot` in `lane` of the timeline, in the viewport. */
export function getSlotPosition(page, slot, lane = "proven") {
  return page.locator("#timeline > svg").evaluate(
    (svg, [slot, lane]) => {
      const point = new DOMPoint(svg.scale("x").apply(slot), svg.scale("y").apply(lane) + 5);
      const { x, y } = point.matrixTransform(svg.getScreenCTM());
      return [x, y];
    },
    [slot, lane],
  );
}

/** Returns the texts in the SVG of `locator` that overlap each other or leave the image. */
export function listIllegibleTexts(locator) {
  return locator.evaluate((svg) => {
    const frame = svg.getBoundingClientRect();
    const texts = [...svg.querySelectorAll("text")].filter((text) => text.textContent);
    const boxes = texts.map((text) => text.getBoundingClientRect());
    const isIllegible = ({ left, right, top, bottom }, index) =>
      left < frame.left - 1 ||
      right > frame.right + 1 ||
      top < frame.top - 1 ||
      bottom > frame.bottom + 1 ||
      boxes
        .slice(index + 1)
        .some((box) => left < box.right && box.left < right && top + 1 < box.bottom && box.top + 1 < bottom);
    return texts.filter((_, index) => isIllegible(boxes[index], index)).map((text) => text.textContent);
  });
}
