# A migration dropped a function of the fence

Found by an independent tester (a model), in a load run on attached shards without the file grants.

**How it showed.** After a `CREATE TABLE` through a router, every prepared point read failed with `42883` for `pgrekey.check_row_age`.

**Cause.** A migration drops the unused trigger functions of tables by the prefix of their names, which that function shares.

**Fix.** It drops only functions that return `trigger`.

**Cost.** None.

**Test:** `migration-drops-row-age-function`.
