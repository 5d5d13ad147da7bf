# A virtual run could not be resumed after SIGTERM

Found by an independent test of research results, by a model.

See [the same bug after Ctrl-C](operator-virtual-ctrl-c-unresumable.md).
