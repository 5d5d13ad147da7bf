# One refused status request excused a hung download

**Found by.** A model that read the code during an independent test.

**Symptom.** `slotsim-history` abandoned a download without a violation as soon as one status request failed, also with an HTTP error.

**Fix.** An HTTP error shows that the node runs and is reachable, so the download stays subject to its timeout.

**What remains.** A status request without any answer still excuses the download. The node's machine may have restarted or been cut
off, and the download's connection then stays silent through no fault of the node.

**Test.** `refused_status_request_excuses_no_download` failed without the fix.
