# An added column had the time of each shard

**Found by** an independent tester (a model), before the release.

**How it showed.** `ADD COLUMN ... DEFAULT now()` and `ALTER COLUMN ... TYPE ... USING now()` stored another value on each shard.

**Cause.** The shards received DDL unchanged.

**Fix.** Those expressions get the transaction's time as a constant, and a `SET DEFAULT` in the same statement restores the client's default. It has no cost.
During a move, such a column is still refused. The default of a domain still reads its shard's time.
A function that the expression calls gets the time as in a query, from the setting and the overrides. The statement's own calls are qualified first, or the catalogs would store an override
(`added-column-stores-function-time-of-each-shard`, `added-columns-store-stored-code-time-of-each-shard`).

**Test.** `test/reproductions/clients/added-column-stores-time-of-each-shard.sh`, and in that directory `altered-columns-store-time-of-each-shard.sh`.
`conditional-column-ignores-other-commands.sh` covers `IF NOT EXISTS` beside an `ADD` or `DROP` of the same column, which the first version ignored.
