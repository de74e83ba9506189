# A key update of large rows stopped a stream

Found by an independent tester (a model).

**How it showed.** After small rows, a request for 1,024 large ones exceeded 1 GiB again and again.

**Cause.** The size of a request followed only successful replies.

**Fix.** A failed request restarts at one row.

The first oversized reply is still built in the agent's memory.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `key-update-of-large-rows-stops-stream`.
