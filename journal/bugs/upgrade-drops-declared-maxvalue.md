# The upgrade dropped the declared `MAXVALUE` of attached sequences

Found by an independent tester (a model).

**How it showed.** After the next move, a sequence with `MAXVALUE 9999` issued five digits.

**Cause.** 0.1.0 recorded no sequence at an attachment, and the upgrade took the type's maximum.

**Fix.** It reads the declared value, if all shards have the same.

If such a sequence was then widened, `detach` restored the maximum of its former type: `ALTER SEQUENCE ... AS` keeps a maximum that pgrekey has lowered.
The shard now records the type too, and a declared maximum that is the type's follows it (`upgraded-detach-restores-maxvalue-of-former-type`). A widening before format 3 is not recognized.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `upgrade-drops-declared-maxvalue`.
