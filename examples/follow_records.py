# /// script
# requires-python = ">=3.11"
# dependencies = ["blake3", "httpx", "py_arkworks_bls12381>=0.5"]
# ///
"""Follow the saved records of a live run, verify each one, and switch node on any failure.

The client trusts only the genesis, which it takes from the first node that answers for the run's chain.
docs/reference/payloads.md specifies the encodings.
"""

import argparse
import contextlib
import json
import random
import struct
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import cycle, islice
from pathlib import Path
from typing import Any

import httpx
from blake3 import blake3
from py_arkworks_bls12381 import GT, G1Point, G2Point

CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
BLOCK_DOMAIN = b"slotsim/block"
VOTE_KIND = 1
PUBLIC_KEY_BYTES = 192
EXTENSION_MARKER = b"extended"
TOTALS_BYTES = 20
# A node that streams no record for the longer of these two may be on the minority side of a partition.
STALL_TIMEOUT_SECONDS = 10.0
STALL_TIMEOUT_SLOTS = 8
# The client exits once every attempt has failed for this long. A failover takes up to 90 s at the default timeouts.
RUN_TIMEOUT_SECONDS = 120.0
# One node uses at most this much of that timeout, because this process may have been suspended meanwhile.
MAX_ATTEMPT_SECONDS = 2 * STALL_TIMEOUT_SECONDS

Json = dict[str, Any]


def require(condition: bool, message: str) -> None:
    """Raise ValueError with `message` unless `condition` holds."""
    if not condition:
        raise ValueError(message)


@dataclass(frozen=True)
class Header:
    """The fields of a block header that determine records."""

    id: str
    slot: int
    parent_slot: int
    parent_id: str
    is_parent_proven: bool
    pre_state: str
    commitment: str
    builder_node: int

    @classmethod
    def decode(cls, data: bytes) -> "Header":
        """Decode canonical header bytes and compute the block id from them."""
        block_id = blake3(struct.pack("<I", len(BLOCK_DOMAIN)) + BLOCK_DOMAIN + data).hexdigest()
        if data.startswith(EXTENSION_MARKER):
            data = data[len(EXTENSION_MARKER) + TOTALS_BYTES :]
        slot, _, _, parent_slot, parent_id, word_count = struct.unpack_from("<QBQQ32sI", data)
        has_proof = data[61 + 8 * word_count + 48] == 1
        pre_state, commitment, _, _, builder_node, _ = struct.unpack("<32s32sIqIQ", data[-88:])
        return cls(
            block_id, slot, parent_slot, parent_id.hex(), has_proof, pre_state.hex(), commitment.hex(), builder_node
        )


class Verifier:
    """Verifies consecutive records against a genesis."""

    def __init__(self, genesis: Json) -> None:
        self.chain_id = bytes.fromhex(genesis["chain_id"])
        self.quorum = int(genesis["quorum"])
        self.slot_seconds: float = genesis["slot_duration_ns"] / 1e9
        self.state_root: str = genesis["state_root"]
        keys = bytes.fromhex(genesis["public_keys"]["bls"])
        # Each coordinate is encoded as (c1, c0), and the library expects (c0, c1).
        self.public_keys = [
            G2Point.from_xy_bytes_be(
                b"".join(keys[start + offset : start + offset + 48] for offset in (48, 0, 144, 96))
            )
            for start in range(0, len(keys), PUBLIC_KEY_BYTES)
        ]
        self.stakes = [int(stake) for stake in genesis.get("stakes") or [1] * len(self.public_keys)]

    def verify_certificate(self, certificate: Json, header: Header) -> None:
        """Check that a quorum voted for `header`."""
        bitmap = int.from_bytes(bytes.fromhex(certificate["signers"]), "little")
        keys = [key for index, key in enumerate(self.public_keys) if bitmap >> index & 1]
        stake = sum(stake for index, stake in enumerate(self.stakes) if bitmap >> index & 1)
        require(stake >= self.quorum, f"the certificate's signers have a stake of {stake}; expected {self.quorum}")
        statement = struct.pack("<BQQ32s", VOTE_KIND, header.slot, header.slot, bytes.fromhex(header.id))
        message = G1Point.hash_to_curve(self.chain_id + statement, CIPHERSUITE)
        signature = G1Point.from_compressed_bytes(bytes.fromhex(certificate["signature"]))
        is_valid = GT.pairing_check([signature, -message], [G2Point(), sum(keys, G2Point.identity())])
        require(is_valid, f"the vote certificate of slot {header.slot} has an invalid signature")

    def fetch_saved_headers(self, client: httpx.Client, slot: int) -> list[Header]:
        """Return verified headers, from the first at or above `slot` to one with a vote certificate."""
        headers: list[Header] = []
        while True:
            page_slot = headers[-1].slot if headers else slot
            page = client.get(f"/v1/slots/{page_slot}/certificate").raise_for_status().json()
            for block in page["blocks"][1 if headers else 0 :]:
                header = Header.decode(bytes.fromhex(block["header_bytes"]))
                require(not headers or header.parent_id == headers[-1].id, f"slot {header.slot} breaks the hash chain")
                headers.append(header)
            require(headers[-1].slot > page_slot, f"no block follows slot {page_slot}")
            if page["vote_certificate"] is not None:
                self.verify_certificate(page["vote_certificate"], headers[-1])
                return headers

    def verify_record(self, client: httpx.Client, slot: int, record: Json) -> None:
        """Check that `record` is the saved record of `slot` and starts from the previous post-state."""
        first, *descendants = self.fetch_saved_headers(client, slot)
        require(first.parent_slot < slot <= first.slot, f"the block of slot {first.slot} does not cover slot {slot}")
        expected: Json = dict.fromkeys(["block_id", "parent_id", "builder", "payload_commitment"])
        expected |= {"slot": slot, "outcome": "empty", "pre_state": first.pre_state, "post_state": first.pre_state}
        if first.slot == slot:
            expected |= {
                "outcome": "proven" if descendants[0].is_parent_proven else "noop",
                "block_id": first.id,
                "parent_id": first.parent_id,
                "builder": first.builder_node - len(self.public_keys),
                "payload_commitment": first.commitment,
                "post_state": descendants[0].pre_state,
            }
        require(record == expected, f"the record is {record}; the certified blocks give {expected}")
        require(record["pre_state"] == self.state_root, f"slot {slot} does not start from state {self.state_root}")
        self.state_root = record["post_state"]


def iter_urls(endpoints_path: Path) -> Iterator[str]:
    """Yield the nodes' current URLs in a random order, without end. A failover or `resume` can change them."""
    endpoints = json.loads(endpoints_path.read_text())
    for index in cycle(random.sample(range(len(endpoints)), len(endpoints))):
        # `resume` removes the file until its nodes listen.
        with contextlib.suppress(FileNotFoundError):
            endpoints = json.loads(endpoints_path.read_text())
        yield endpoints[index]["url"]


def follow_records(urls: Iterator[str], chain_id: str | None) -> Iterator[Json]:
    """Yield every saved record once and in order, from whichever of `urls` answers correctly."""
    verifier, last_slot, stalled_seconds = None, 0, 0.0

    def check_chain_id(response: httpx.Response) -> None:
        # The keep-alive comments of another run would otherwise prevent the timeout.
        found_id = response.headers.get("Slotsim-Chain-Id", chain_id)
        require(chain_id in (None, found_id), "another run has taken this address")

    hooks = {"response": [check_chain_id]}
    for url in urls:
        if stalled_seconds > RUN_TIMEOUT_SECONDS:
            sys.exit(f"no node has served slot {last_slot + 1} for {RUN_TIMEOUT_SECONDS} s")
        stall_start = time.monotonic()
        try:
            with httpx.Client(
                base_url=url, timeout=STALL_TIMEOUT_SECONDS, trust_env=False, event_hooks=hooks
            ) as client:
                if verifier is None:
                    genesis = client.get("/v1/genesis").raise_for_status().json()
                    require(chain_id in (None, genesis["chain_id"]), "another run has taken this address")
                    verifier, chain_id = Verifier(genesis), genesis["chain_id"]
                with client.stream("GET", "/v1/events", headers={"Last-Event-ID": str(last_slot)}) as response:
                    response.raise_for_status()
                    print(f"following {url} from slot {last_slot + 1}", file=sys.stderr)
                    stall_timeout = max(STALL_TIMEOUT_SECONDS, STALL_TIMEOUT_SLOTS * verifier.slot_seconds)
                    stall_deadline = time.monotonic() + stall_timeout
                    # Lines rather than events, because keep-alive comments must advance the stall check.
                    for line in response.iter_lines():
                        if line.startswith("data:"):
                            record = json.loads(line.removeprefix("data:"))
                            verifier.verify_record(client, last_slot + 1, record)
                            yield record
                            # The timeouts start only now, because the consumer may have blocked.
                            last_slot, stalled_seconds, stall_start = last_slot + 1, 0.0, time.monotonic()
                            stall_deadline = stall_start + stall_timeout
                        elif line == ":":
                            # The node waits for the record, which a stall of finality can delay without a bound.
                            stalled_seconds, stall_start = 0.0, time.monotonic()
                        require(time.monotonic() < stall_deadline, f"no record for {stall_timeout} s")
        except (httpx.HTTPError, ValueError, LookupError, TypeError, struct.error) as error:
            print(f"leaving {url}: {error}", file=sys.stderr)
        time.sleep(0.1)
        stalled_seconds += min(time.monotonic() - stall_start, MAX_ATTEMPT_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="the directory with endpoints.json")
    parser.add_argument("--slots", type=int, help="exit after this many records")
    arguments = parser.parse_args()
    endpoints_path = arguments.run_directory / "endpoints.json"
    if not endpoints_path.is_file():
        parser.error(f"{endpoints_path} does not exist; a live run writes it once its nodes listen")
    chain_id = json.loads(endpoints_path.read_text())[0].get("chain_id")
    for record in islice(follow_records(iter_urls(endpoints_path), chain_id), arguments.slots):
        print(f"slot {record['slot']}: {record['outcome']}, state {record['post_state'][:16]}, verified", flush=True)


if __name__ == "__main__":
    main()
