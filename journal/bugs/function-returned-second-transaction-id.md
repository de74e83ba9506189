# A function returned a second transaction ID

**Found by** an independent tester (a model).

**How it showed.** `SELECT txid_current()` and a later call of a function that returns it gave two values in one transaction.

**Cause.** A statement's own call [kept its ID](../decisions/transaction-id.md) for stored code only if a trigger or a default read the ID.

**Fix.** Any function that reads it counts too.

**Cost.** In a schema with such a function, that call pins its connection. Other statements are unchanged.

**Test:** `function-returns-second-transaction-id`.
