# `resume` omitted the disk mode of a scheduled `crash` fault

Found by an independent test of client histories under failures, by a model.

See [the same bug for an injected fault](operator-resume-drops-disk-fault.md).
