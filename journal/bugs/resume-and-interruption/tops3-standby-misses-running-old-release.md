# A standby took the running hosts of another release for exited

Found by an independent test of the operator's tools, by a model.

**Symptom.** Beside a running cluster of 0.6.0, a standby exited with 0 and "No host answers any more", `resume` started the hosts a second time, and `fault`
printed a JSON error.

**Cause.** A service closes a connection of another protocol version, and the survey dropped every error. The offer of the fault socket has no version.

**Fix.** After a closed handshake, the survey tries the greetings of the other versions. A completed handshake proves that a host of this run has another release,
which is an error unless an admitted host of this release answers. A standby asks again before it reports silence. `fault` names the release if the offer differs.

**Cost.** Up to 13 short connections to a peer that closes the handshake, in each survey.

**Tests.** `host_of_another_release_is_an_error_unless_it_belongs_to_another_run` and `offer_of_an_earlier_release_is_not_confirmed`. They were not run without the fix.
