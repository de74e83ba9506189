# Copying the schema to the targets

## Problem

Each target needs the tables before the backfill, and the indexes and the rest after it, as statements that it can store, run one at a time and resume.

## Options

| Option | Verdict |
|---|---|
| `pg_restore` against each target | A process for each target and section. It cannot share a transaction with a progress record, and `--create` excludes `--single-transaction` |
| `pg_restore --use-list` for each post-data entry | Exact, but a process for each index |
| Reading the archive's table of contents | An internal, versioned format, and it lacks the `OWNER TO` statements |
| Splitting the script at its header comments | A function body or a comment can contain the same text |
| **Splitting at the header comments that are outside quotes** | Chosen. pg_dump's output has three kinds of quoting, so the scanner is 40 lines. It also removes `\restrict` and `\connect` |

The test compares `pg_dumpall` of the source and of the target, on 15 and 18, for a schema that contains false headers and meta-commands.

## Times

One run each, PostgreSQL 18 without fsync, on a shared 32-core virtual machine.

| Schema | `Dump`, once | `CreateTables`, for each target | `CreatePlan`, 2 to 64 shards |
|---|---|---|---|
| The example | 114 ms | 32 ms | |
| 500 more tables, each with a sequence, two indexes and a foreign key | 339 ms | 486 ms | 1.2 s |

`CreateTables` is one transaction, so the size of the server's lock table limits the number of tables.
