# A flipped bit that raises an event log's version blocks `resume` (open)

**Found by** a review of the storage fixes, by a model.

**How it shows.** The log is refused as one of a later format. Setting its eighth byte to 2 repairs it, and nothing is lost.

**Cause.** The header has no checksum.

**Why it is open.** No fix was attempted. Valid frames do not tell this damage from a later format, because an upgrade raises the version in place and keeps the old frames,
as version 2 did. A writer that guessed wrongly would truncate the newer frames. A fix needs a new format whose header has a checksum.

**Test.** `flipped_bit_that_raises_the_version_does_not_block_the_writer` is expected to fail.
