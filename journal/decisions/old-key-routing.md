# An application that knows only the old key

**Problem.** It saturates the cluster from the first cut on. `bench unchanged --baseline 4s --final 1s` on a tmpfs, on a 32-core virtual machine of its own:
three alternating runs of each binary under the same load generator. Each run was interrupted after 215 s, so none retired and the checker did not run.

| | 87fac18 | 8b434c9 |
|---|---|---|
| Read p99 before the move, ms | 2.3, 2.3, 2.1 | 2.0, 2.2, 2.0 |
| In `preparing` | 189, 38, 36 | 137, 133, 166 |
| In `copying` | 1,300, 316, 133 | 313, 316, 237 |
| Requests/s served at 50%, of 12,000 | 3,961, 3,569, 4,189 | 2,837, 3,161, 3,047 |
| Write p99 at 50%, s | 0.7, 0.7, 0.3 | 5.6, 6.0, 5.6 |
| Read p99 of the worst 10 s, s | 74, 101, 120 | 100, 103, 106 |

The queue grows without a bound, so the last row measures the length of the run. The rate at 50% is the figure to compare, and 8b434c9 is about a quarter lower.
The whales are 43% of the requests, and each is one customer with accounts on several new shards. The limit is missed in `preparing` and `copying` too, before any lookup.

## Options

| Option | Verdict |
|---|---|
| A version of each value's set of shards, stored on those shards and asserted by the statement | Not built. It saves one point read for a list, but changes the queues, outages, restores and partial moves of the index. |
| A lookup, then the statement with a commit report | The earlier route, and still the last resort. A shard's report costs more than a second lookup. |
| **A probe: one shard, and a row as the proof** | Chosen for a statement with one value of an enforced unique key, or of a foreign key to one. The proof does not involve the index. |
| **The read first, then the lookup** | Chosen for other reads on one shard. Entries precede their rows and stay, so a later lookup covers the snapshot. |

The cache is only a hint, so nothing invalidates it. `model/lookup.pml` lets it name any shard.

## Measured

The same kind of machine, one run of each commit. Both were interrupted, the second in the verification of `retire`, so the checker did not run.
The interrupted phases had 468 and 406 client errors, whose cause was not examined, and the others none.

| `bench unchanged`, requests/s of 12,000 | At 50% | Read p99 | At 100% | Read p99 |
|---|---|---|---|---|
| Before (above) | 2,837 to 3,161 | 100 s | not reached | |
| The cheaper lookup, both tentative routes, at most 4 probes | 4,513 | 15 s | not reached | |
| 2b7ff042: 20 probes in the order of their ranges, and a short report for a shard without tags | 11,415 | 1.9 s | 8,699 | 10.7 s |

The last row also has other changes of that hour, among them the cached destinations and those to the fence. No change was measured alone.
**The limit of 10 ms is missed, and at 100% so is the rate.** The machine is saturated, with 11 of its 32 cores busy before the move.
By counting, not by a profile: a whale's list runs on nearly every shard, and each of its 43,000 rows costs each router about half of them in probes, once.
`--lookup id` would replace those probes by one lookup; it was not measured.

Backend CPU at 2b7ff042, as a multiple of a direct client's: pgbench with 32 clients and prepared statements, 2 to 4 shards without standbys, one range for each customer, medians of three windows of 0.7 s.

| Statement | Target | At 50% | Retired | 87fac18 at 50% |
|---|---|---|---|---|
| Read by both keys, for comparison | | 2.77 | 2.36 | 2.8 |
| Read by the old key and `id` | 2.5 | 3.15 | 2.72 | 33 |
| The same for one of a million customers, which is rarely cached | 5 | 4.65 | 4.63 | |
| Update by both keys, for comparison | | 3.00 | 2.16 | 4.8 |
| Update by the old key and `id` | 3.5 | 4.36 | 2.06 | 27 |
| List of 50 rows | 2.5 | 7.94 | 4.64 | |

Between cuts, the list of a moved customer still asks the old shard too, with reports, because the old layout does not maintain the index. Unused entries are still not collected.

## Wrong guesses

- **Finding the row proves its location.** Not while a row move is committed on its destination and still prepared on its source. A client can have updated the new row, and a probe of the source returns the old one.
  A read therefore first asks whether the shard has a prepared transaction (`BUG_NO_PREPARED_CHECK`). A write waits for the row's lock instead.
- **A candidate of the fan-out has the fan-out's filter.** A join omits the filter if its shards belong to one layout, which an outdated lookup can make them. A probe restores it.
- **Any key that joins rely on will do.** An `abort` must cope with duplicates under `--assume-unique`, and a `DELETE` by that key removed only one (`abort-revives-saved-duplicate`). Probes now use enforced keys only.
- **An error needs no proof.** `SELECT 1 / count(*)` fails on the wrong shard, so the lookup also follows an error.
- **A whale has a few shards.** The plan spreads each over most of them to balance the load: 6 to 7 of 8. With at most 4 probes, each of its uncached rows took the fan-out with reports.

A model that did not write the tentative routes read them, and ran 26 forms of statement after `retire` while another router moved the row. It found no wrong answer.
