# Attached shards

## Key functions

An existing function had to serve the fence, the router and the data path.

| Option | Result |
|---|---|
| A second kind of layout that maps a row straight to a shard | Every user of `Layout` needs two paths. |
| The function yields the keyspace id: bucket + 1 | Chosen. Only the hash of one column changes; a bucket table is the layout's ranges. Id 0 stays the home of NULL and of unsharded tables. |
| For value ranges, the value itself as the id | Exact only for integers, and 0 would collide with NULL. |

It takes one column. `PARTITION BY HASH` on several skips NULL columns, which a list of hashes cannot express.

## Authentication

A router recovers a client's SCRAM key from its proof, but that key fits only one salt, and `CREATE ROLE` on each shard makes a different one.

| Option | Cost |
|---|---|
| Require equal verifiers | Needs `pg_authid`, which hosted services do not grant, and an `ALTER ROLE` on every shard. |
| Ask the client for its clear password | Needs TLS in every client. Sessions that began on managed shards have no password when a move to attached ones starts. |
| List the roles' passwords when attaching | Chosen. Clients see no difference, open sessions survive a move in either direction, and md5 works too. The passwords are in etcd, and a change needs `cluster attach` again. |

## Sequences

Limiting the old sequences at the start of a move would make `abort` advance and restore them. Limiting them once, when attaching, keeps the rule of managed shards
(a cut, a rollback and an abort never touch a sequence) and leaves one place that restores them.

## Direct writes

Counting in one row for each client would make direct writers wait for each other's commits, and one row for each transaction grows without bound; the table has one row for each session.
Refusal needs no flag and no extra step: every cut changes a range version on every old shard.

## Omitted shards

Rows that were placed in 4 buckets also fit 2 buckets and 1, so a file with half of the shards passed the check of the rows.

| Option | Verdict |
|---|---|
| Require the number of shards in the file | The author of an incomplete list would count that list. |
| Refuse a sequence whose `INCREMENT` exceeds the number of shards | Larger increments are usual, to leave room for more shards. |
| Test whether a shard's keys share one bucket under a prime multiple of the count | Chosen. The check already reads each key, and a few keys exclude all 172 primes. Evenly hashed keys give a finding with a probability of about 2^-24; `buckets` overrides it. |

## Wrong guesses

- The system identifier was to detect a server that is listed twice. Shards that were split from one backup share it, so the start time is compared too.
- Raising the term for a new agent was to be enough. Routers close their connections when the term changes, so for an attached shard they follow the timeline.
- Reference rows were copied without an origin, and a filtering consumer would have seen them once for each new shard.
