# A number in a notification's payload was translated as an OID

Found by an independent tester (a model). A listener got `invoice_id=16384` for `invoice_id=1641703892`, the OID that clients saw for a table.

**Cause.** Any call of a function with the prefix `pg_` made a statement without application tables a catalog query. The router replaces each number in those that equals a client's OID.

**Fix.** The built-in functions that are known to handle no OID, among them `pg_notify`, no longer have that effect.
Not translating any statement that can notify was rejected: its real catalog conditions would silently match nothing.

**Limit.** A statement that also reads a catalog is still translated as a whole.

**Cost.** None.

**Test:** `payload-number-is-translated-as-oid`.
