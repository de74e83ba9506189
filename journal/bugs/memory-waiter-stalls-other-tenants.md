# A transaction that waited for memory stopped other tenants' large statements

Found by an independent tester (a model). It was a regression of [the rule for holders](../decisions/connection-holders.md), and was not released.

**How it showed.** One customer's update of 12 MB waited for a row lock, and a second one, in a transaction, for memory. Another customer's insert of 500 KB fitted in the free memory, but got no answer in 10 s.

**Cause.** No request could overtake a waiter with a connection, although the memory that the waiter lacked belonged to a blocked statement.

**Fix.** A request yields to such a waiter for at most 0.25 s, counted from when it fits. The waiter therefore still gets released memory first if that is enough for it.

Counting from the start of the wait was rejected: in a queue every request has waited that long, so the priority would have no effect.

**Cost.** Such a statement waits 0.25 s. Smaller statements that each run longer than that can keep a larger one waiting until its timeout, as they could before the priority.

**Tests:** `blocked-tenant-stalls-large-statements-of-others` and `TestBudget_RequestThatFitsOvertakesStalledPriorityWaiter`.
