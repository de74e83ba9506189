# What the correctness fixes cost a router's clients

Each bug's file has its own cost. This one measures them together.

**Method.** A local cluster of 4 shards with one replica and one router, PostgreSQL 18, a tmpfs, an idle machine with 32 cores. One table has 100,000 narrow rows.
`pgbench -M prepared -c 4 -j 4 -T 4` runs each workload, first without a move and then at 50% of a cutover to 4 shards with another key. The commits alternate, three runs each. The figures are transactions per second: the median and the range.

| Workload | 7f72ebe, before the fixes | 8f56f16, release 0.2.0 |
|---|---|---|
| Point read | 7,322 (6,575 to 7,413) | 7,331 (7,178 to 7,402) |
| Update | 6,595 (6,150 to 6,923) | 6,709 (6,348 to 6,789) |
| Update in a transaction | 2,981 (2,840 to 3,188) | 2,979 (2,933 to 3,075) |
| Two updates, mostly on two shards | 1,253 (1,185 to 1,283) | 1,187 (1,177 to 1,312) |
| Sum of the table | 1,079 (1,071 to 1,096) | 1,074 (1,020 to 1,083) |
| Between cuts: point read | 6,855 (6,461 to 7,214) | 6,735 (6,581 to 7,201) |
| Between cuts: update | 5,446 (5,295 to 5,503) | 5,040 (5,030 to 5,243) |
| Between cuts: update in a transaction | 2,644 (2,619 to 2,944) | 2,627 (2,595 to 2,800) |
| Between cuts: two updates | 1,067 (1,060 to 1,128) | 1,065 (1,013 to 1,088) |
| Between cuts: sum of the table | 176 (168 to 180) | 177 (174 to 182) |

Only the ranges of the update between cuts do not overlap: it is 7% slower. The table has no trigger, rule or further unique index, and the sum has no condition, so the fixes for those are not measured.

The same method, in another sitting, for the fixes of release 0.3.0:

| Workload | 8f56f16, release 0.2.0 | cc5dd91, release 0.3.0 |
|---|---|---|
| Point read | 6,929 (6,862 to 7,629) | 7,064 (6,228 to 7,752) |
| Update | 6,755 (6,552 to 7,432) | 6,478 (5,520 to 7,235) |
| Update in a transaction | 3,335 (3,051 to 3,406) | 3,022 (2,631 to 3,265) |
| Two updates, mostly on two shards | 1,372 (1,171 to 1,373) | 1,252 (1,045 to 1,257) |
| Sum of the table | 1,052 (1,009 to 1,080) | 1,002 (996 to 1,029) |
| Between cuts: point read | 6,466 (6,132 to 6,900) | 6,076 (6,024 to 6,172) |
| Between cuts: update | 4,980 (4,677 to 5,205) | 4,833 (4,334 to 5,013) |
| Between cuts: update in a transaction | 2,574 (2,415 to 2,658) | 2,404 (2,195 to 2,594) |
| Between cuts: two updates | 945 (917 to 1,113) | 924 (850 to 1,080) |
| Between cuts: sum of the table | 171 (162 to 186) | 174 (169 to 183) |

The medians of the writes are 2 to 9% lower, which fits their additional step, but all ranges overlap.

The same method, in a third sitting, for the fixes of release 0.4.0:

| Workload | cc5dd91, release 0.3.0 | 1fdbd08 |
|---|---|---|
| Point read | 7,324 (7,306 to 7,914) | 7,085 (6,989 to 7,981) |
| Update | 6,662 (6,519 to 6,852) | 6,512 (6,417 to 7,176) |
| Update in a transaction | 3,110 (3,036 to 3,224) | 3,135 (2,836 to 3,318) |
| Two updates, mostly on two shards | 1,170 (1,160 to 1,349) | 1,151 (1,148 to 1,298) |
| Sum of the table | 1,079 (1,036 to 1,100) | 1,055 (1,055 to 1,104) |
| Between cuts: point read | 6,719 (6,532 to 6,874) | 6,528 (6,283 to 7,330) |
| Between cuts: update | 5,197 (4,820 to 5,302) | 5,116 (4,728 to 5,594) |
| Between cuts: update in a transaction | 2,604 (2,447 to 2,671) | 2,761 (2,444 to 2,808) |
| Between cuts: two updates | 994 (966 to 1,053) | 1,059 (994 to 1,071) |
| Between cuts: sum of the table | 175 (173 to 186) | 177 (170 to 180) |

The medians differ by -3 to +7%, and all ranges overlap.
