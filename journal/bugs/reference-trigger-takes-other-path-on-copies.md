# A reference table's trigger took another path on the copies

Found by an independent tester (a model) and a review of the manual. 0.3.0 has these bugs too. All need `--assume-colocated`.

| Symptom on the other shards | Cause | Fix |
| --- | --- | --- |
| A row trigger summed one row of its transition table | A copy stored one row at a time | It stores the statement's rows together |
| The write of a nested firing was the last | A copy fires it after the outer trigger | Refused if both write the same sharded columns, and the order can matter |
| A setting did not end a recursion | The outer trigger had already restored it | Refused unless the writes are idempotent |
| A write ran that a handler had skipped | A copy skips the failing write, and only `unique_violation` was checked | Refused for any handler that decides about sharded rows |
| Each shard stored another UUID | The analysis did not follow `set_config` | Refused within one function |
| `IF NOT FOUND THEN RAISE` rejected a valid write | A copy skips the tested write | The router reports that exception as `0A000`, with the reason |

**Cost.** The leader reports only changed rows. So a write under such a handler is also refused if it has not run or has matched no row.
[One case stays open](reference-trigger-misses-error-of-one-firing.md).

**Tests:** `reference-row-trigger-reads-partial-transition-table`, `nested-reference-triggers-run-in-reverse-order`, `reference-trigger-misses-caught-error`,
`reference-trigger-passes-value-in-setting`, `reference-trigger-raises-false-not-found` and `TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads`.
