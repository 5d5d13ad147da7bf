# Subscribers that replayed events delayed downloads

An independent test of the API, by a model, gave the lead, with 1,000 subscribers that read 1,000 old records again and again.

Every subscriber read a batch in each iteration of the server's only thread, and each part of a download waited for all of them. `/v1/events` now has
the throttle of `/v1/slots`. It has its own instance, so that range readers do not delay subscribers. The cost is one scheduler iteration for each batch.

Without the fix, `other_request_is_handled_before_a_backlog_of_event_streams` failed: all 100 streams preceded a status request.
With the finder's script, a download took 3.6 s on 0.4.0 and 0.8 s with the fix, in one run each on a loaded machine.
