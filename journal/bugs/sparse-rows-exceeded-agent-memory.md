# Sparse rows exceeded an agent's memory

Found by an independent tester (a model). One `UPDATE` of a table with 200 NULL columns took an agent to 863 and 1,168 MiB.

**Cause.** Requests were limited by their encoded size, in which a NULL has 1 byte. Decoded, it has 32. The applier also decoded a request of every source at once.

**Fix.** `Schema.Weigh` counts the larger of both sizes. It limits a request, a read of the spool or of the inbox, and the requests that one transaction joins. The peak is 416 to 423 MiB, and 429 MiB for 200,000 rows from 8 sources, which took 1,985 MiB.

**Cost.** A stream that catches up has smaller transactions: about 26,000 rows of 10 columns. Its rate was not measured. None for statements.

**Test:** `memory/sparse-rows-exceed-agent-memory`, `TestSchema_Weigh_CountsEachNull`.
