# A time wrapper enabled a trigger that a partition had disabled

Found by an independent tester (a model).

**How it showed.** After `attach`, a late fee was added to archived invoices.

**Cause.** `CREATE OR REPLACE TRIGGER` resets the state of every partition's clone.

**Fix.** The replacement restores each clone's state in the same transaction.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `attach-enables-disabled-partition-trigger`.
