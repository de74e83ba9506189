# The coalescer, the applier and the verification disagreed on which rows are the same

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| After `SET totals[2] = 20`, a verification never passed, and a rollback restored a deleted row of a table without a key | The binary format of an array tells whether it is stored with a null bitmap. A copy has none unless an element is NULL | Arrays and user-defined types are compared and hashed as text |
| Deleting `'Bob'` also deleted `'bob'`, under a unique index that is stricter than its column | The coalescer compared bytes, and the applier used the column's operator | Where equal values can look different, the applier also compares how they look |
| A key that was respelled in a large transaction was lost | The same, when the delete of a failed worker was repeated after another worker's insert | The same, and only that worker's writes are repeated |
| A row was duplicated after `ADD COLUMN` with an array of an enum as its default | The stored default has the first shard's type OID, so the row's insert and its delete did not cancel, and the delete ran first | In such a table, a delete that matches nothing runs again after the inserts |

`conflicts resolve` shares the condition, and now passes a `char(n)` value with its padding.

**Rejected.** Not using a stricter index as the key. That would change the key of a running move, or leave it unfixed. Refusing such defaults, which are ordinary.

**Cost.** Verification converts arrays to text, and a key of another type than an integer, text, UUID, date or timestamp needs a second comparison. Not measured.

**Tests.** `array-null-bitmap-*`, `stricter-unique-index-loses-row`, `repeated-worker-delete-loses-row`, `added-enum-array-column-duplicates-row` and `TestWorkflow_IdentifiesRowsByTheirVisibleValues`.
