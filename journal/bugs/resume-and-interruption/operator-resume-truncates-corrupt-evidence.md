# `resume` deleted the evidence after one corrupt bit

Found by an independent test of the operator's tools, by a model.

**Symptom.** Recorded marks and violations disappeared without a message.

**Cause.** A failed checksum anywhere was taken for a torn tail.

**Fix.** `resume` searches the rest of the file for intact entries. A seal or two frames show that the damaged entry had been synced, and it
refuses with the offset. The user can restore the file, or truncate it knowingly.

**Where else.** Damage in the last two frames of a killed run cannot be told from a torn tail, and those frames are derived again from the
event logs. After a truncation by the user, payloads before `audit-state.bin` stay unaudited, and the result says so.

**Test.** `recording_with_a_corrupt_durable_entry_is_not_continued`. It was not run without the fix. The script passes.

**Cost.** Such a run needs a decision of the user.
