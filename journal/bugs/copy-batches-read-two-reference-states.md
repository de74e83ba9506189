# The batches of a `COPY` read two states of a reference table

**Found by** an independent tester (a model).

**How it showed.** A `STABLE` default read a rate, which changed during a large `COPY`. The rows got two rates.

**Cause.** Each batch is a statement with its own snapshot.

**Fix.** A default cannot name a column, so one that is not volatile has one value in one snapshot. The router evaluates it once, and sends it with each row, as it does the time.

**Not fixed.** Checks, `STABLE` triggers, and the defaults that cannot be sent that way. None of these options was built:

| Option | Obstacle |
|---|---|
| Compare the [reference version](divided-write-reads-two-reference-states.md) between batches | The rows cannot be sent again, so each reference write and each cut would fail a long `COPY`. A sole owner records no version |
| Lock out the reference writers | They would wait for the `COPY`'s client |

**Cost.** One round trip for each such `COPY`, which no longer calls the function for each row. Other statements are unchanged.

**Test:** `copy-batches-read-two-states-of-reference-table`.

**Two regressions of that fix,** found by the next tester (a model):

- A `STABLE` default that also calls `gen_random_uuid()` gave all rows one value. A default is now evaluated once only if it reaches no volatile function (`copy-repeats-random-value-of-stable-default`).
- A `COPY` without rows got the error of its default. The evaluation now precedes the first batch with rows (`empty-copy-evaluates-default`).

That tester also replaced such a default directly on an attached shard, and a `COPY` stored the former one's value until the router's next refresh. A batch whose definitions give other defaults now fails with `40001`, and the repeated `COPY` has the new ones (`copy-stores-replaced-default`).
