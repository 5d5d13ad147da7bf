# Abandoned requests made a healthy node refuse retrievals

An independent test of clients' histories under failures, by a model, found it. [clients-abandoned-downloads.md](clients-abandoned-downloads.md) has the
cause, the fix and the tests. With the finder's script, 0 of 10 requests fail instead of 10.
