# A store counted as having a replay that was only in the page cache

Found by a reading of 3bc7f4fd, by a model. No run has shown it.

**Cause.** A store without a confirmation has the replay if its log has the expected history. A node that is killed between its write and its sync leaves
such a log. A power loss after the commit of the restart, and before the next sync of that log, could then erase what the node had signed in the replay.

**Fix.** `read_replay_commit` syncs the log and the directory of such a store after it has read them. The node has synced the archives before it writes the log.
A store whose sync keeps failing does not count as having the replay.

**Cost.** Three syncs for each unconfirmed store at a fence, and up to 3 s of retries for each one whose sync fails.

**Test.** The last assertion of `unconfirmed_store_has_the_replay_only_once_its_log_has_every_write` failed without the fix. It makes the sync fail, and cuts no power.
