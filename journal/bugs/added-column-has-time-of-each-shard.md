# An added column had the time of each shard

**Found by** an independent tester (a model), before the release.

**How it showed.** `ADD COLUMN ... DEFAULT now()` and `ALTER COLUMN ... TYPE ... USING now()` stored another value on each shard.

**Cause.** The shards received DDL unchanged.

**Fix.** Those expressions get the transaction's time as a constant, and a `SET DEFAULT` in the same statement restores the client's default. It has no cost.
During a move, such a column is still refused. A domain's default becomes such a constant too, which a second statement drops (`added-domain-column-stores-time-of-each-shard`).
A function that the expression calls gets the time as in a query, from the setting and the overrides. The statement's own calls are qualified first, or the catalogs would store an override
(`added-column-stores-function-time-of-each-shard`, `added-columns-store-stored-code-time-of-each-shard`).
The writing statement triggers of a `TRUNCATE` get it in the same way (`truncate-trigger-stores-time-of-each-shard`).
After a new function or trigger of the same transaction, that costs one catalog read (`new-truncate-trigger-stores-time-of-each-shard`).

A further tester (a model) found four gaps:

- `current_setting` was not qualified, so a default kept its override, which blocked moves and which `detach` dropped (`added-default-binds-override-of-current-setting`, `override-in-default-blocks-move`).
- A domain of the same transaction was unknown. Adding a column of it now reads the definitions again, at the cost of one catalog read (`new-domain-column-stores-time-of-each-shard`).
- The functions of a domain's default were not inspected (`domain-default-function-stores-time-of-each-shard`).
- A new function gets its wrapper after its definition is read, so the setting was omitted (`new-function-fills-column-with-time-of-each-shard`).

Reading the code showed two more:

- A domain was ignored if a type of its name had another default. The router now resolves it by `search_path` (`domain-with-shared-name-stores-time-of-each-shard`).
- A call of `current_setting` cannot be qualified if the application overloads it, so it kept its override. It is now refused (`overloaded-current-setting-binds-override`).

**Test.** `test/reproductions/time/added-column-stores-time-of-each-shard.sh`, and in that directory `altered-columns-store-time-of-each-shard.sh`.
`conditional-column-ignores-other-commands.sh` covers `IF NOT EXISTS` beside an `ADD` or `DROP` of the same column, which the first version ignored.
