# Readers of long ranges delayed downloads

An independent test of the clients, by a model, found it. Beside 1,000 readers of `/v1/slots?limit=1000`, a download took 40 s, and the run violated availability.

**Cause.** The API has one thread, and a page takes about 10 ms. Each part of a download waited for one page of every reader.

**Fix.** One range request, or one batch of its body, runs in each iteration of the scheduler. A thread for the pages was the alternative, but a run may have 1,000 nodes.

**Test.** `other_task_runs_between_throttled_requests`, which does not compile without the fix. With the finder's script the download takes 0.3 s, and the run exits with 0.

**Cost.** Range requests wait for each other in order, as they did for the thread.
