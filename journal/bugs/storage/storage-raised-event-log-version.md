# A flipped bit that raised an event log's version blocked `resume`

**Found by** a review of the storage fixes, by a model.

**How it showed.** The log was refused as one of a later format.

**Cause.** The header has no checksum, and every byte above 2 counted as a version. Valid frames do not tell the two apart, because an upgrade keeps the old frames.

**Fix.** Versions 1 and 2 both have odd parity, so every later one must too: 4, 7, 8 and so on. An assertion at compile time enforces that. A byte of even parity is damage,
and is handled like a damaged magic number: the reader continues with the first segment, and the writer repairs the header. No format changes.

**Tests.** `flipped_bit_that_raises_the_version_does_not_block_the_writer`, which failed before, and its twin `later_version_with_valid_frames_is_refused_and_unchanged`.

**Cost.** The next format is numbered 4.
