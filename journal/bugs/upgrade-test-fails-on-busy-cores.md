# An upgrade test failed its checker on busy cores

Found by a run of `TestUpgrade_AtHalfOfTheCutover/0.3.0/abort` on 2 busy cores. It had no client error, and the kind of its violation was not kept.

| Repetitions on 2 cores | Result |
|---|---|
| 27 beside two busy loops, and at times other tests | All passed |
| 4 beside two other test suites | 3 passed. One had no client error, 1,805 `slow_write` violations and no other kind in 39,536 requests |
| 3 at once | Each timed out before its check |

**Likely cause.** The load is open-loop, so requests queue when the cores cannot serve its rate. In the failed repetition, the first slow writes came 44 s before the upgrade,
and had waited 1.5 to 2 s in the client. No repetition showed a lost write or a wrong answer. That does not prove that the first failure was of this kind.

Nothing was changed.
