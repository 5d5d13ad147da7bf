# The preflight of a replaced host required too little disk space

Found by an independent test of the limits that the manual admitted, by a model.

It counted only the remaining slots, and required 15 MB for a host that used 57 MB. With [the fix for
`resume`](operator-resume-counts-disk-twice.md), whose test covers this case, the script's host requires 59 MB.
