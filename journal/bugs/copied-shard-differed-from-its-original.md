# `plan` and `attach` took a copied shard for a different one

**Found by** an independent tester, a model, for `attach`, and while fixing [the digests of copies](copied-definition-had-other-digest.md), for `plan`.

**Symptom.** After a partial move, a check, index, view, policy or trigger with `varchar_column IN (...)` made `plan` refuse every further move. A migration that renamed such an object was refused too, as were equal attached shards of which one came from the other's dump.

**Cause.** The shards of one layout had to have equal deparsed SQL, and a restore changes it.

**Fix.** Two definitions also match if they are equal after the changes that the parser makes: it joins nested `AND` or `OR`, moves the cast of an array to its elements, and names an unnamed constant after its type.
The first fix lacked the last one, which another tester found. Each keeps the meaning, so no real difference is hidden. An unknown further change would give an early refusal. The plan lists the sum of each spelling, and the repair of a lost migration compares alike.
The [recorded SQL](../decisions/recorded-sql.md) cannot serve here: shards before `attach` have no common history, and it omits most checks and indexes.

**Cost.** The catalog query also returns the definitions with `AND`, `OR`, `AS` or `ARRAY`. Statements pay nothing.

**Tests:** `unnamed-constant-in-view-blocks-moves-after-partial-move`, `TestSchemaDigests_ListDifferences_IgnoresOnlyWhatADumpChanges`, `copied-conditions-stay-usable-after-partial-move`, `partial-move-blocks-later-moves`.
