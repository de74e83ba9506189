# `abort` waited for a paused recopy

Found by an independent tester (a model).

After `pause`, a `resync` or a lost slot, `abort` did not finish until `resume`. Its verification needs the forward copy, which the pause held.
An abort now lifts the pause from that copy, as it does from the verification. A disk below its reserve still holds it; `abort --skip-verification` does not wait.

**Cost.** The copy runs during the abort. **Test.** `abort-waits-for-paused-recopy`.
