# Index builds wait for idle cores

**Problem.** The throttle paces rows, but not the index builds, foreign key validations and lookup scans after them. Sixteen new shards each ran up to four builds at once.
In `bench unchanged` on one idle 32-core machine, that stalled the application for about 5 s, and gave the phase `copying` a read p99 of 1,769 ms (one run).

| Option | Verdict |
|---|---|
| A fixed number of builds for each host | Not built. It is too low for an idle machine and too high for a busy one, and a stalled shard keeps its turn |
| A lower CPU priority for the builds | Not built. It gained nothing [for the copy](scheduling.md), misses parallel workers and replay, and starves a build that holds locks |
| Wait for the throttle's feedback | Not built. A build takes seconds to hours and cannot be slowed once it runs |
| **Begin a build when three samples of the run queue, 20 ms apart, show half of the cores idle** | Chosen |

Each host always runs one build. A waiting one begins anyway after a timeout that doubles with each running build, up to a minute, so a stalled shard only delays the others.
Hosts without serving replicas, attached shards and shards under 32 MB do not wait.

**Result.** In one run on a shared 32-core machine, the five intervals of 5 s after the last copied row had a read p99 of 9, 59, 143, 14 and 14 ms, and no read took over 267 ms.
The builds and inboxes then took about 25 s. The two runs were on different machines, so the gain is indicative, and its cost in time was not measured alone.

A model that did not write it found two faults by reading, both fixed: each of many small statements waited for a sample, and the timeout had no useful bound.
