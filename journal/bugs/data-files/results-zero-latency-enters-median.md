# A zero round trip entered a median

An independent test of research results, by a model, found it. It is [the bug of the failed pings](field-zero-pings-lower-latency.md).
