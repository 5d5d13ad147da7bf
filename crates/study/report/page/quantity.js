// Numbers with units, as the filters of tables accept them.

/** For the unit of a column, the value of each suffix in that unit. Suffixes are in lower case. */
const UNIT_FACTORS = {
  ms: { ns: 1e-6, us: 1e-3, µs: 1e-3, ms: 1, s: 1e3, m: 6e4, min: 6e4, h: 3.6e6 },
  s: { us: 1e-6, µs: 1e-6, ms: 1e-3, s: 1 },
  B: { b: 1, k: 1e3, kb: 1e3, m: 1e6, mb: 1e6, g: 1e9, gb: 1e9, kib: 2 ** 10, mib: 2 ** 20, gib: 2 ** 30 },
  kB: { b: 1e-3, kb: 1, mb: 1e3, gb: 1e6 },
  "bit/s": { "bit/s": 1, bps: 1, "kbit/s": 1e3, kbps: 1e3, "mbit/s": 1e6, mbps: 1e6, "gbit/s": 1e9, gbps: 1e9 },
  "%": { "%": 1 },
  percentage: { "%": 1 },
  "": { "%": 0.01 },
  ETH: { eth: 1, gwei: 1e-9 },
  gwei: { eth: 1e9, gwei: 1 },
};

const isUnitSuffix = (text) => Object.values(UNIT_FACTORS).some((factors) => Object.hasOwn(factors, text));

/** Returns `text`, which is in lower case, as a number in `unit`, or NaN. */
function parseQuantity(text, unit) {
  const [, number, suffix] = /^([+-]?[\d.]+(?:e[+-]?\d+)?)(.*)$/.exec(text.replace(/_|,(?=\d{3}(?!\d))/g, "")) ?? [];
  const factor = { "": 1, ...UNIT_FACTORS[unit] }[suffix];
  // The rounding removes the binary remainder of the product.
  return factor === 1 ? Number(number) : Number((number * factor).toPrecision(15));
}
