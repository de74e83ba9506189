# An upgrade in a move dropped the limits of sequences

Found by an independent tester (a model).

**How it showed.** After an upgrade from 0.1.0 before the first cut, new shards issued values above a declared `MAXVALUE`, or restarted below `MINVALUE`. After an upgrade and a move, a dump had the end of a former interval as `MAXVALUE`.

**Cause.** The upgrade reset the new shards' intervals to `MINVALUE 1` and kept their ends, and read the declared maximum only if the map had no sequences. The dump printed the maximum that a sequence had before its interleaving.

**Fix.** The new shards get the limits of the first old shard, as in a new copy of the schema. The declared maximum is read unless a range has moved. A dump shows a maximum that interleaving has raised.

**Limit.** After a cut of 0.1.0, stored values can already exceed the declared maximum, so it does not return.

**Cost.** None.

**Tests:** `upgrade-in-move-drops-declared-maxvalue`, `upgrade-in-move-drops-declared-minvalue`, `upgraded-dump-has-maxvalue-of-former-interval`.
