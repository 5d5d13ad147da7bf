# A second live page missed the verdict

An independent test of the report in a browser, by a model, found it. With two pages open, one said that the result was unknown.

**Cause.** `LiveServer::finish` stopped 200 ms after the first page had fetched the final results, and pages poll once a second.

**Fix.** If any page is open, the server stays for the whole 3 s of its final timeout.

**Test.** `server_outlasts_the_next_poll_of_a_second_page_after_the_first_has_the_final_results`, which was not run without the fix. `browser/live-facts.test.mjs` also ends a run with two open pages. The bug has no script.

**Cost.** A run with an open page exits up to 3 s later.
