# A reference table's trigger with a depth guard wrote twice on the copies

Found by a review of [another fix](reference-trigger-is-refused-for-unread-column.md). A trigger updated its own row under a test of `pg_trigger_depth()`, and incremented a counter in sharded rows.
The leader's rows got 1, and the others 2, also in 0.3.0.

**Cause.** A copy stored the nested update by a top-level statement, so the guard did not apply.

**Fix.** If a trigger that writes sharded rows reads the depth, a copy stores its nested changes at the leader's depth, inside the trigger of the empty view `pgrekey.nested_reference_write`.
A refusal would also have rejected idempotent triggers, which worked.

**Cost.** Every role may insert into that view. Its trigger has only that role's privileges, and routers do not expose it.
The action of a foreign key has one depth for `WHEN` clauses and another for `AFTER` triggers, so a write that needs both is refused.

**Tests:** `reference-trigger-with-depth-guard-fires-twice`, `TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads` and `TestRun_ReferenceTriggersGetIncomingRowsAndDepths`.
