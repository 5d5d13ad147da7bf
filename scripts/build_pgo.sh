#!/usr/bin/env bash
# Builds target/pgo/release/slotsim with profile-guided optimization, for long sweeps and searches on the virtual engine.
#
# It is not the default build, because it compiles twice and needs the `llvm-profdata` of rustc's own LLVM version: run
# `rustup component add llvm-tools`, or set LLVM_PROFDATA. journal/virtual-engine-cost.md has the gain.
set -euo pipefail
cd "$(dirname "$0")/.."

llvm_profdata=${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
if ! command -v "$llvm_profdata" >/dev/null; then
  echo "error: $llvm_profdata does not exist; run 'rustup component add llvm-tools', or set LLVM_PROFDATA" >&2
  exit 1
fi
profile_directory=$(mktemp -d)
trap 'rm -rf "$profile_directory"' EXIT

# The live engine is left out, because code that the training does not run is optimized for size.
build_binary() {
  RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --release --package slotsim --no-default-features --target-dir target/pgo
}

build_binary "-Cprofile-generate=$profile_directory/raw"
for setting in slots=60 protocol.availability=sampling network.gossip=whole network.gossip=announced; do
  target/pgo/release/slotsim run standard --engine virtual --threads 1 --set slots=4 --set "$setting" \
    --output "$profile_directory/$setting" >/dev/null
done
"$llvm_profdata" merge --output "$profile_directory/merged.profdata" "$profile_directory/raw"
build_binary "-Cprofile-use=$profile_directory/merged.profdata"
echo "built target/pgo/release/slotsim"
