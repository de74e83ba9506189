# Shadow report

**Problem.** A new key turns some of the application's statements into fan-outs and makes the router refuse others. The operator learned of that at the first cut.

| Option | Verdict |
|---|---|
| Send the candidate to the routers, and let them route everything twice for a while | Doubles the cost of routing, and makes each plan wait for traffic. A statement that runs every few minutes is missed. |
| Count fingerprints all the time, and judge their text | The route depends on values: two `tenant_id` parameters of one transaction may be always equal, or never. |
| `pg_stat_statements` | It has the rewritten text, no values and no transactions. |
| **Count all the time, and keep a reservoir of 16 executions of each fingerprint** | Chosen. Asked about a layout, the router routes the samples again. Values stay in the router. |

The verdict comes from `Plan.Route` and the session's own `selectMode`, run on a session without connections. So cross-shard writes, lookups and hints changed the report without a line in it.
The samples are planned by a second planner: rewritten texts are cached by layout id, and a rejected candidate has the id that the next move will get.

A transaction's fingerprint is known only at its end, so its statements are copied to a pooled buffer first. Only those that pin a shard count.
"During the move" is two maps, with the even and with the odd ranges moved. That shows each range with both owners, but not each pair of ranges.

**What refuses a move.** A refusal of something that has run twice. With a threshold of one, a query typed into psql would block every move for up to 30 minutes; it gets a warning instead.
A router that does not answer also gets only a warning, since a move must be possible while a router is down.

**Finding the routers.** They need no entry in the configuration, so they register in etcd under a lease. Pushing reports to the controllers would need no listener, but would need the candidate first.

**Cost.** Recording a statement takes 56 ns, and a transaction of three statements with 1 kB each 0.4 to 0.7 µs more, without allocation
(`go test ./internal/shadow -run XXX -bench .`, one run, on a shared machine with a load average near 80). The fingerprint is computed once for each plan.
