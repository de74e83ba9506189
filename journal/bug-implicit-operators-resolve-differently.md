# A recreated definition got another operator

**Found by** an independent tester (a model).

**Symptom.** After a move, views, policies and generated columns compared `citext` as `text`. `attach` did that to a policy with `now()`. A trigger on an `ltree` column blocked a move.

**Cause.** `IS DISTINCT FROM`, `NULLIF`, `CASE x WHEN` and `USING` cannot qualify their `=`, and definitions were recreated with `search_path = pg_catalog`.

**Fix.** For those forms, `FormatOwnerDDL` appends the schemas that have an `=` and in which only extensions overload built-in names. A managed server's superuser keeps its path. A time wrapper is skipped if its object would lose an operator.

**A second tester broke the first attempt.**

- The owner of a trusted extension added its own overload to it, which then ran in another owner's view (`extension-member-captures-call-in-move`). A superuser must now own each overload.
- A `USING` that compared `text` got the extension's operator (`move-makes-join-using-case-insensitive`). A view or policy that depends on no such operator now keeps the path, and a time wrapper is skipped if its object would gain one. Rules and SQL function bodies are not examined.
- An enclosing trigger had the same mistake in its copy of `WHEN` (`enclosing-trigger-compares-citext-as-text`, `enclosing-trigger-lacks-extension-operator`). It now omits such a condition.

**A third tester** added row comparisons, which deparse only their first operator (`move-makes-row-comparison-case-sensitive`, `move-makes-row-in-subquery-case-sensitive`). They now get the schemas too.

**Still open.** A `USING` that compared `text` compares `citext` after a move if its view also has a qualified operator, or is dumped as a rule: `move-changes-join-using-beside-citext-operator`. 0.3.0 kept that case, and changed the more common opposite one.
An extension whose creator is no longer a superuser causes a refusal. Any overload in the operator's schema causes a refusal, also of DDL: `overload-beside-citext-check-is-refused`. Not tried: counting only those that the object names, which needs one statement and about eight locks for each object.

**Cost.** `plan` refuses those forms in a generated column, a unique or exclusion index, a superuser's object, or with an operator of any other schema.

**Limits, found by reading.** In those last two cases, the time wrapper misses the loss if the object also uses the operator explicitly. A `pg_dump` file given to `cluster up` sets its own empty path, as in any restore. Indexes that DDL in a move builds early were not examined. Objects that were already changed are not repaired.

**Tests:** `move-makes-citext-view-case-sensitive`, `attached-target-makes-citext-view-case-sensitive`, `move-weakens-citext-policy`, `time-wrapper-weakens-citext-policy`, `distinct-test-on-extension-type-blocks-move`, `move-changes-generated-citext-comparison`.
