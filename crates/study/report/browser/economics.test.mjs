// Penalties and exercised options.

import assert from "node:assert/strict";
import { test } from "node:test";
import { getReportUrl, inspectPage, readText, runSlotsim, writeScenario } from "./support.mjs";

test("the report names an exercised option and its penalty", async () => {
  writeScenario(
    "rational.toml",
    "slots = 40",
    'economics = { value_volatility = "400%", noop_penalty = "50%" }',
    'builders.strategies = [{ builders = "all", strategy = "rational" }]',
  );
  runSlotsim(0, "run rational.toml --engine virtual --output rational");
  const [header, ...rows] = readText("rational/slots.csv")
    .split("\n")
    .map((line) => line.split(","));
  const row = rows.find((cells) => cells[header.indexOf("option_exercised")] === "true");
  const penalty = Number(row[header.indexOf("noop_penalty")]).toLocaleString("en-US");
  await inspectPage(`${getReportUrl("rational")}#slot=${row[0]}`, async (page) => {
    assert.match(await page.innerText("main"), new RegExp(`a penalty of ${penalty} gwei.* It withheld its proof`));
    assert.match(await page.innerText("#builders"), /Penalties[^]*Options exercised/);
  });
});
