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
share one session, and so the CPU share of one backend ([scheduling.md](scheduling.md)). `make test` now raises that share for the package and end-to-end tests; `test/faults` and `test/audit` run as before.
That starvation caused this stall is inferred. It does break the 2 s bound: with four times the usual number of clusters on eight cores, 4 of 16 runs exceeded it
while their sessions were idle in a transaction, waiting for the load generator. With the raised share, none of 24 did.

Beside a move from 64 to 256 shards on the same machine, the first writes of a test waited 2.5 to 4.7 s in three runs. Those 40 runs did not reproduce that.
One suspect is the growth of a router's table of file descriptors when it opens its first connections, which took 13 to 72 ms for each doubling in a separate process.
Every role now grows the table when it starts. The effect on a move's latency was not measured.

The test of a rolling restart exceeded the 2 s in 7 of 23 runs on a machine that was running other clusters, at load averages of up to 130; that includes those three.
Its switchovers then took up to 3.7 s instead of 0.3 to 0.5 s. It now runs before the parallel tests, with the same limit and load.

Two workflow tests failed in one run of all packages. One expected two cutovers of 10% to choose the same ranges, but a failed cut changes the order; it now names its range.
The other expected the first prediction of convergence to follow an applied change; it now waits for a status with both. A package also runs half as many tests at once.
A second language model found the first as strict as before and the other marginally weaker. It also read `83c9c9b`, without a finding.
