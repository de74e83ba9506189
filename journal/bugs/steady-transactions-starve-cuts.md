# Steady short transactions kept every cut from committing

The first two cases were found by an independent tester (a model), and the others while fixing them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With transactions of 0.2 s, no range moved back in 35 s | The freeze locks its ranges one after another, and new transactions entered the later ones | Routers hold the new writers of every pending cut | `short-transactions-starve-rollback`, `TestRun_PendingCutHoldsOnlyItsNewWriters` |
| A single cut failed while 500 clients queued for connections | They had passed the hold before they queued | The check is repeated after the wait | `queued-writers-starve-single-cut` |
| Transactions on two ranges, or by the old key, blocked the freeze | They waited for a range that the freeze had locked | After a blocked freeze, the cuts of the command wait for quiescence | `TestRun_PendingCutHoldsOnlyItsNewWriters` has the holds |
| An abort never began a cut | The reverse stream's lag grew | Routers delay the writers | `overloaded-stream-starves-abort`, `TestDelayController_ChooseDelay` |

**Cost.** A read pays two tests of a boolean. A write outside a cut pays one more load of the map and a few tests of pointers; not measured.
A leader that fails between the record of a cut and its freeze now holds the writes of its ranges for 1 s. [The decision](../decisions/cuts-under-load.md) has the alternatives.
