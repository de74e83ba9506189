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

**The stored trees now decide.** A `USING` that compared `text` still changed if its view also had a qualified operator, or was dumped as a rule. Any overload in the operator's schema caused a refusal.

| Option | Verdict |
|---|---|
| Create each definition under both paths on the source, and keep the match | Not built. It runs DDL on a serving primary, and a policy or rule takes an exclusive lock. |
| Count an operator in the tree and in the text | It was the refusal's test. Version 15 prints a grouped expression twice, which hides an implicit use. |
| **Read the operators at the implicit positions of the tree** | Built (`introspect.ImplicitOperatorViews`). Such a view, rule, policy or function gets exactly their schemas. |

The same list is a property that the shards must share, so a wrong choice fails the verification instead of changing an answer.
Deparsed SQL casts each argument to its declared type, so an overload can only displace a built-in function with a pseudo-type. Only those count now, and only for an object that calls them.
An extension whose creator is no longer a superuser still causes a refusal. `move-keeps-resolved-operators-of-all-definitions` has the cases.

**Cost.** `plan` refuses those forms in a generated column, a unique or exclusion index, a superuser's object, or with an operator of any other schema.

**Limits, found by reading.** In those last two cases, the time wrapper misses the loss if the object also uses the operator explicitly. A `pg_dump` file given to `cluster up` sets its own empty path, as in any restore. Indexes that DDL in a move builds early were not examined. Objects that were already changed are not repaired.

**Tests:** `move-makes-citext-view-case-sensitive`, `attached-target-makes-citext-view-case-sensitive`, `move-weakens-citext-policy`, `time-wrapper-weakens-citext-policy`, `distinct-test-on-extension-type-blocks-move`, `move-changes-generated-citext-comparison`.
