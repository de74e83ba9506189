# A copied view, policy or trigger had another digest than its original

**Found by** two independent testers, both models.

**Symptom.** With `varchar_column IN (...)`, or `BETWEEN` beside `AND`, a statement on both layouts waited 10 s and failed with `40001`. Point updates fell from 3,000 to 30 a second between cuts.

**Cause.** The digest hashed deparsed SQL. A dump and a restore move the cast into the array and flatten the `AND`. The router alternated between the two texts. The identity of an assumed trigger hashes the same text.

**Fix.** [Each shard records the SQL of its objects](../decisions/recorded-sql.md), and copies record that of their original. That entry has the cost and the rejected options.

**A gap of the first fix,** found by another tester, a model. The original's record lacked a column that had been added later, so after its drop only the copy deparsed the view again, for good.
When a copy takes the SQL, every shard's record now gets the present names.

**Tests:** `dropped-column-blocks-view-after-partial-move`, `copied-definition-has-other-digest`, `varchar-list-in-trigger-blocks-writes-between-cuts`, `copied-conditions-stay-usable-after-partial-move`, `partial-move-makes-table-with-view-unusable`.
