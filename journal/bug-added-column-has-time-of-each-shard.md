# An added column had the time of each shard

**Found by** an independent tester (a model), before the release.

**How it showed.** `ADD COLUMN ... DEFAULT now()` and `ALTER COLUMN ... TYPE ... USING now()` stored another value on each shard.

**Cause.** The shards received DDL unchanged.

**Fix.** Those expressions get the transaction's time as a constant, and a `SET DEFAULT` in the same statement restores the client's default. It has no cost.
During a move, such a column is still refused. A domain's default becomes such a constant too, which a second statement drops (`added-domain-column-stores-time-of-each-shard`). A domain that the same transaction has just created is not recognized.
A function that the expression calls gets the time as in a query, from the setting and the overrides. The statement's own calls are qualified first, or the catalogs would store an override
(`added-column-stores-function-time-of-each-shard`, `added-columns-store-stored-code-time-of-each-shard`).
The writing statement triggers of a `TRUNCATE` get it in the same way, unless the same transaction has just created them (`truncate-trigger-stores-time-of-each-shard`).

**Test.** `test/reproductions/clients/added-column-stores-time-of-each-shard.sh`, and in that directory `altered-columns-store-time-of-each-shard.sh`.
`conditional-column-ignores-other-commands.sh` covers `IF NOT EXISTS` beside an `ADD` or `DROP` of the same column, which the first version ignored.
