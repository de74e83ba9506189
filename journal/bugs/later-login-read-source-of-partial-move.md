# A later login read the source of a partial move

**Found by** an independent tester (a model).

**How it showed.** A role that was created after `retire` connected to a source that kept serving, and found no row of a moved customer.

**Cause.** The leader repeated its denial only on the sources of a running move and on closed shards.

**Fix.** After such a move it also visits the serving shards, and denies the new roles on each that has a denied role. So it needs no list of the former sources.

**Cost.** One visit to each of those shards every 5 s. Requests are unchanged.

**Test:** `later-login-reads-source-after-partial-move`.
