"""Write synthetic-blocks.csv: invented blocks whose proving times have a heavy tail. No value in it is measured."""

import csv
import math
import random
from pathlib import Path

ROW_COUNT = 10_000
MEDIAN_PROVING_MS = 4000
PROVING_SIGMA = 0.23
MEDIAN_PAYLOAD_BYTES = 500_000
PAYLOAD_SIGMA = 0.5
MAX_PAYLOAD_BYTES = 2_000_000
# The correlation of the logarithms of size and proving time, before the tail.
CORRELATION = 0.7
# This share of the blocks has its proving time multiplied by a Pareto variable.
TAIL_SHARE = 0.05
TAIL_SHAPE = 1.5


def draw_block(generator: random.Random) -> tuple[int, int]:
    """Return the proving time in milliseconds and the payload size in bytes."""
    size_deviation = generator.gauss(0, 1)
    time_deviation = generator.gauss(CORRELATION * size_deviation, math.sqrt(1 - CORRELATION**2))
    tail_factor = generator.paretovariate(TAIL_SHAPE) if generator.random() < TAIL_SHARE else 1
    proving_ms = MEDIAN_PROVING_MS * math.exp(PROVING_SIGMA * time_deviation) * tail_factor
    payload_bytes = MEDIAN_PAYLOAD_BYTES * math.exp(PAYLOAD_SIGMA * size_deviation)
    return round(proving_ms), min(round(payload_bytes), MAX_PAYLOAD_BYTES)


def main() -> None:
    generator = random.Random(1)
    with Path(__file__).with_name("synthetic-blocks.csv").open("w", newline="") as file:
        file.write("# Synthetic data from generate_blocks.py. No value is measured.\n")
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["proving_ms", "payload_bytes"])
        writer.writerows(draw_block(generator) for _ in range(ROW_COUNT))


if __name__ == "__main__":
    main()
