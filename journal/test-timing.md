# Tests that depend on speed

CI failed on a router with a hold timeout of 150 ms. The test needed that timeout to expire, but it also limited the login.
A search of all tests found four kinds of the same mistake.

| Kind | Example | Replacement |
|---|---|---|
| A short timeout that also limits what must succeed | `HoldTimeout` limits logins and heartbeats | `MaxHeldRequestCount: -1` refuses at once, without a clock. Where the timeout itself is tested, the requests that must succeed are repeated |
| A sleep that assumes progress | 200 ms for a reloaded setting, 2 s for a watermark | A wait for the setting or the stored watermark |
| A state that only a fast client reaches | A backlog that needs writes faster than the applier | A lock holds the applier until the backlog exists |
| One status, although an agent gets only 1 s to answer | The generation of a stream | The first status that has the stream |

Longer timeouts were the alternative. They make a failure rarer, and each test that waits for their expiry slower.

Afterwards the router's tests passed twice with 16 at a time on two cores, and the workflow's once with 10 on three; the machine was shared.
They were not run that way before the change, so this does not show that the earlier tests would have failed.

Some tests check a duration, and stay as they are: the 2 s bound on a write's wait, the 3 s in which a restarted controller serves the map,
the 15 s in which standbys get a slot, the router's 1.5 s and 2 s of a drain, and the 700 ms lock timeout of live DDL.

At a load average of 100, `cluster up` twice stalled for over 1.5 s between two statements of one transaction, which the shard then ended. All Go processes of a test run
share one session, and so the CPU share of one backend ([scheduling.md](scheduling.md)). `make test` now raises that share for the package tests; the fault tests run as before.
That starvation caused the stall is inferred, not reproduced.
