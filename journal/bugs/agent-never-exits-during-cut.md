# An agent never exited after SIGTERM during a cut

Found by an independent tester (a model).

The agent stopped its services and then used one core forever. Its view of the map had stopped with a pending cut, and `View.WaitUntil` returns a matching state even after its context has ended.
The loop that aborts overdue cuts now checks the context. The other loops around `WaitUntil` already did. `WaitUntil` itself is unchanged, because callers with an expired timeout rely on its last check.

**Cost.** None. **Test.** `agent-never-exits-after-sigterm-during-cut`.
