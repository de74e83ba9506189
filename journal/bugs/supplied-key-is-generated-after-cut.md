# A new owner generated a key that a client had supplied

Found by an independent tester (a model).

**How it showed.** After a cutover or a rollback, two rows had one primary key.

**Cause.** A supplied value advanced each owner only to its last own value below it. Cuts and changes of class continue from those positions, so a value in a follower's class was lost.

**Fix.** Each owner consumes one value more, so that its position reaches the supplied one. Reading the code showed two more gaps, which no test reproduces:
a value could be supplied after a cut had read the positions, and a router with a stale map did not notice that the writing shard had lost ranges.
A shard's first cut now reads the positions again after the closing, and the search asserts the writing shard's ranges too.
Refusing supplied values during a freeze was rejected, because it would fail writes to other ranges.

**Cost.** At most one more value for each shard and statement. A shard's first cut pauses for one more read and commit, and a search during a move has one more query. Not measured.

**Tests:** `supplied-key-is-generated-again-after-cutover`.
