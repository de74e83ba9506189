# Statement triggers on several shards

**Problem.** Each shard of a statement fires them, so a trigger that logs the statement wrote one row for each shard. The search for aggregates in its text missed
`DISTINCT`, `ARRAY(SELECT ...)`, `NOT EXISTS`, `FOUND`, outer joins and dynamic SQL.

| Option | Verdict |
|---|---|
| Fire it on one shard, with all rows | Not built. SQL cannot fill a transition table, and suppressing the other firings means changing the trigger. |
| Roll back the shards without matching rows | Not built. It loses what row triggers, rules and the trigger itself wrote there. |
| Refuse every statement trigger | Breaks audit triggers that copy their transition table. |
| **Parse each statement of the function, and accept only forms that are known to add up over the shards** | Built. |

`plan` refuses the other triggers before a re-key. A router refuses only an execution that can differ: one with rows on two shards, with writes on two, or with an error of that trigger.
Equal notifications are sent once, as in PostgreSQL, so a trigger that only notifies is accepted.
