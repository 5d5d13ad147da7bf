# The disk mode `drop-unsynced` failed on a bad first page

**Found by** a review of the storage fixes, by a model.

**How it showed.** By the code, `EIO` from the header of an archive file ended the host agent.

**Cause.** The mode read the file's synced length without the store's handling of bad sectors.

**Fix.** Such a file keeps its length, as it may in a power loss. Reading the page as zeros would have truncated synced data.

**Where else.** `corrupt` had the same plain reads and writes, and now uses those that handle bad sectors.

**Test.** `drop_unsynced_keeps_a_file_whose_first_page_is_bad`, on a mock file. It does not compile without the fix.

**Cost.** None.
