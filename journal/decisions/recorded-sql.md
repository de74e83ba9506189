# Each shard records the SQL of its objects

**Problem.** [Object digests](object-digests.md) hashed deparsed SQL. That text [differs between an original and its restored copy](../bugs/copied-definition-had-other-digest.md),
and deparsing [locks tables](../bugs/digests-waited-for-table-locks.md). Earlier fixes for quotes, qualifiers and versions were the same mistake.

**Decision.** `pgrekey.recorded_sql` has the SQL of each view, rule, policy, trigger condition, function body, default and check that routers read.
With it the shard stores a hash of its own parse tree, and the names that `pg_depend` lists for it. The SQL stands for the object for as long as the shard's catalogs match that record, which needs no deparser and no lock.
Otherwise the shard deparses, so direct DDL changes the digest at once, as before. The digests, the routers' definitions and the identities of checked code all use the recorded SQL.

| When | What is recorded |
|---|---|
| `cluster up`, `cluster attach`, after each migration, and every 10 s | New and changed objects. A locked one is skipped after 5 ms. |
| When a move starts streaming, and every 10 s afterwards | Each shard takes the first old shard's SQL, if both pass the move's check for direct DDL. Their objects then come from one dump and the same migrations. |
| After a rename | A shard takes the first shard's new SQL if both records had the same SQL, kept their trees, and saw the same renames. |

Commits of records wait for no standby, because a later call repeats them. The stamp of the definitions includes a hash of the records, so routers read an adopted text.

| Rejected option | Why |
|---|---|
| The router keeps each shard's digests of parse trees | Not built. After each migration every router must read every shard before its statements pass, and the text of each rewritten read would differ by shard. It also leaves open whether the shard's object is the one that the router planned for. |
| One set of definitions for each layout | A partial move leaves originals and copies in one layout. |
| Normalize casts and parentheses in the digest | It misses the next form, costs every new backend, and still takes the locks. |
| Hash parse trees with names in place of OIDs | Trees differ as the texts do, and also by column numbers and versions. |
| Read the definitions with a `lock_timeout` | A statement on an unread object would have no safe plan. |

A tester, a model, found that `pg_depend` omits the type of an empty `ARRAY`, so a record outlived that type's rename. The names now include such types from the tree (`renamed-type-stays-in-recorded-view`).

**What remains.** An object from direct DDL is deparsed, with its locks, until the leader has recorded it. So are partition keys and statistics objects that call the application's functions.
Shards whose views, policies or triggers really differ, as during direct DDL on one after another, still make a statement on several of them wait.

**Cost.** A cached plan pays nothing. A comparison has one more index lookup for each default, trigger and function, and the leader runs one catalog query on each primary every 10 s, for at most 2% of the time.

**Tests:** `TestSQLAlignment_EqualObjectsHaveEqualDigests`, `copied-conditions-stay-usable-after-partial-move`.
