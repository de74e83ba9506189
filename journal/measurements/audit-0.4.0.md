# Recorded histories before release 0.4.0

An independent tester (a model) ran the load and checker of [audit-0.2.0.md](audit-0.2.0.md), with partitions, power loss and blocked disks on six to eight cores of one machine. Seeds 14002, 14004 and 14014 used `test/audit` instead.
The independent load has key updates across the layouts and back and, from 14003 on, `DELETE` followed by `ON CONFLICT DO NOTHING`, and a trigger with `EXCEPTION WHEN OTHERS`. The maintainers ran the tester's script for 14020 to 14023, 15020 and 15021.

| Commit | Seed | PostgreSQL | Operations | Faults | Result |
|---|---|---|---|---|---|
| dab6be2 | 14001 | 18 | 75,067 | 28 | One error `58030`, [since fixed](../bugs/failed-disk-gives-io-errors.md) |
| dab6be2 | 14002 | 15 | 162,077 | 82 | Data not checked: a verification at 400 kB/s exceeded 5 minutes under continuous faults |
| 3763d92 | 14003 | 15 | 66,559 | 24 | Passed |
| 3763d92 | 14004 | 18 | 89,612 | 52 | Two writes exceeded their limit by 47 and 69 ms |
| 7f92946 | 14005 | 18 | 85,817 | 31 | Passed |
| 7f92946 | 14006 | 15 | 75,586 | 21 | Passed |
| 7f92946 | 14007 | 18 | 81,691 | 33 | Passed |
| 5c7f10c | 14008 | 15 | 58,704 | 21 | A failover took 1.01 s; one error `28000` |
| 3990fa3 | 14009 | 18 | 55,780 | 20 | Passed |
| 3990fa3 | 14010 | 15 | 72,825 | 25 | Passed; the checker excused a wait of 3.35 s in a cut, which nobody examined |
| 0f6506e | 14011 | 18 | 73,857 | 27 | Passed |
| 0f6506e | 14014 | 15 | 192,764 | 102 | Passed; a throttled `abort` took 253 s |
| ab48ef3 | 14015 | 18 | 88,194 | 33 | One error `28000` |
| 8d1efb0 | 14022 | 18 | 89,535 | 33 | Passed |
| 8d1efb0 | 14023 | 15 | 69,642 | 27 | Passed |
| bb0fcaa | 15001 | 18 | 89,598 | 54 | Passed |
| bb0fcaa | 15002 | 15 | 177,013 | 106 | A key update waited 2.14 s while another shard's primary was paused; what blocked it is unknown |
| bb0fcaa | 15003 | 18 | 93,847 | 32 | Passed |
| bb0fcaa | 15004 | 15 | 87,660 | 35 | Passed |
| bb0fcaa | 15005 | 18 | 64,399 | 24 | Passed |
| bb0fcaa | 15006 | 18 | 54,986 | 30 | Two reference writes waited 2.2 and 2.3 s, with a scheduling delay of 1.1 s |
| bb0fcaa | 15007 | 15 | 80,671 | 27 | Passed |
| bb0fcaa | 15008 | 18 | 65,572 | 26 | Passed |
| bb0fcaa | 15009 | 15 | 73,412 | 26 | Passed |
| be38b67 | 15020 | 18 | 105,273 | 31 | A shard had no primary until a repair by hand, [since fixed](../bugs/unfinished-first-segment-blocks-election.md) |
| be38b67 | 15021 | 15 | 87,061 | 29 | Passed |

A second tester ran 15001 to 15009, of which 15001, 15002 and 15006 used `test/audit`. In 15005, 15007 and 15008, the checker excused waits of 2.2 to 2.6 s outside cuts.
In 15020 it reported three failed deletes with an effect. They were attempts to delete one row, which the fourth attempt still found and returned, so that is the checker's error.

No other data check failed. Both errors `28000` came from the client, which retried a failed connection without TLS.
Other tests shared the cores in 14001, 14003 to 14005, 14008 and 14009. Seeds 14020 and 14021 were starved by the full test suite, and were stopped unchecked.

`TestWorkflow_PredictsWhenABacklogIsApplied` and `TestWorkflow_ReferenceWritesContinueWhileTheNewShardsCopy` each failed once on three overloaded cores. The first missed a brief status, and in the second a write took 2.49 s. Overload is the likely cause, but is not proven.
