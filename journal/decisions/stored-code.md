# One parser for stored code

## Problem

Several analyzers approximated PL/pgSQL with tokens and regular expressions. Where a miss only refuses too much, that is harmless.
Where it selects a fast path, it stores wrong data: parentheses around `invoice_id = NEW.invoice_id` hid a trigger's query from the
fence's patterns, and the trigger stored a total of 2,500 for 2,000.

## Options

| Option | Result |
|---|---|
| More patterns | Rejected. Each lists unsafe forms, and no such list is complete. |
| Let a shard analyze the code (`EXPLAIN`, plpgsql_check) | Not built. It resolves types and names exactly, but needs an extension or runs the code, and routers need the answer without a query. |
| PostgreSQL's PL/pgSQL parser from pg_query_go | Chosen. It is already linked, and needs no server. |

## Design

`sql/storedcode` reduces each trigger, rule or expression, with all that it calls, to a `Summary` that does not depend on any shard key.
A value is either an unchanged copy of a field of some row, or unknown. Proofs read only summaries.

The analysis ignores control flow: a variable can have the value of any of its assignments. A union for each variable is not enough
for a composite key, because `(NEW.tenant_id, OLD.account_id)` can be a third key. So fields that are assigned together form a version of a row,
and a key is proved version by version. The same model covers the arguments of calls, `UNION`, `VALUES`, `IN`, `COALESCE` and `CASE`.
Each function is visited once for each piece of code, so calls cost linear time.

## What the library lacks

Its parser has no catalog. It rejects `r.total := 1` for a variable of a table's type, and its output omits `ALIAS FOR` and the default
of a record variable, which can contain a query. The package therefore reads `DECLARE` sections with PostgreSQL's scanner first.

## A wrong guess

The first version assumed every cyclic goal that did not start at a table, as is right for variables that copy each other.
It proved `FROM invoices i, LATERAL (VALUES (i.tenant_id)) l WHERE l.column1 = i.tenant_id`. A cycle now fails if it passes through any table.

## Not proved, although safe

A condition outside a view or a subquery, a key that a function returns, a chain of equalities that mixes two rows with equal keys,
`IS NOT DISTINCT FROM`, and a name that is both a table's and a view's. Each costs only the gradual cuts.

## Review

Checked by a model that did not write it. These ordinary spellings were unproved, and are now proved: `COALESCE(NEW, OLD)` and `CASE` of whole rows,
a key from `to_jsonb(NEW)`, an `OR` whose operands all compare the key, `IN (subquery)`, `EXISTS`, `= ANY (ARRAY[...])`, and tables with one name in two schemas.
The catalog query missed a trigger that was enabled on a partition and disabled on its parent.
