# A validator stays ready while its damaged shards are rebuilt

This bug is open, and has no test in the suite. It loses no data.

After 300 shards of a running validator were zeroed, its host found and rebuilt them. In two of three runs `ready` stayed true meanwhile, with 256 to 299 shards still zero, for up to about 4 s after the detection.
Only a lost store is marked as not rebuilt. The fix is to clear `ready` while the host has pending damage for that node.
