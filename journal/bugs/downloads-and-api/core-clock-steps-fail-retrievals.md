# Clock steps before genesis failed a validator's retrievals

An independent test of the protocol core, by a model, found this on the live engine. [clock-steps-expire-retrieval.md](clock-steps-expire-retrieval.md) has the cause, the fix and the test.
