# The upgrade dropped the declared `MAXVALUE` of attached sequences

Found by an independent tester (a model).

**How it showed.** After the next move, a sequence with `MAXVALUE 9999` issued five digits.

**Cause.** 0.1.0 recorded no sequence at an attachment, and the upgrade took the type's maximum.

**Fix.** It reads the declared value, if all shards have the same.

**Not fixed:** if such a sequence is then widened, `detach` restores the maximum of its former type (`upgraded-detach-restores-maxvalue-of-former-type`).

**Cost.** Negligible by reasoning; not measured.

**Tests:** `upgrade-drops-declared-maxvalue`.
