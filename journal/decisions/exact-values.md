# Exact values

## Problem

Rows moved in binary format, and verification hashed that same format. A move dropped the declaration of `xml` values and verified,
and an empty `tsquery` stopped a stream. Generated columns were computed again and not hashed.

| Type | Binary format | Text format |
|---|---|---|
| `xml` | `xml_send` drops the declaration and one newline. `xml_recv` converts from the declared encoding, so it also alters the stored bytes. | `xml_out` drops the same. Only the cast to `text` is exact, and no array or composite calls it. |
| `tsquery` | The empty value is refused. | `a & (b & c)` is printed as `a & b & c`, which is another value. |
| `int2vector`, `oidvector` | The empty value is refused. | Exact |
| `aclitem`, `query_int`, the `isn` types | None | Exact |

## Options

| Option | Why not |
|---|---|
| Text format for every column | Still lossy for `xml` and `tsquery`. Hashing a narrow row of seven columns takes 1.03 µs as text and 0.46 µs in binary. |
| Repair the bytes in Go | pgoutput has already dropped the declaration, and no bytes make `tsqueryrecv` return the empty query. |
| The applier fetches such values from the source | A round trip in every batch, a value newer than the stream's position, and nothing for a deleted row of a table without a key. |
| Refuse the types | An XML document with a declaration is ordinary. |
| **A format for each column, and a trigger that logs the exact text** | Chosen |

`pgrekey.format_value` returns the exact text at any nesting. The copy, row fetches, the row hash, row moves and reference writes use it.
The trigger is a `BEFORE` trigger, so that its message directly precedes its change. After a nested update, `AFTER` triggers fire in another order than the changes.
It logs only the start of an `xml` value, because a message is not compressed. The inbox's encoding has a new tag above every earlier one, so version 1 still decodes.

## Cost

Tables without such a column get no trigger and the same `COPY`. The others are loaded by pipelined inserts, whose rate was not measured.
These are CPU times of one PostgreSQL 18 backend, the best of three runs on an overloaded machine, with a copy of the trigger's body.

| For each row | Without the trigger | With it |
|---|---|---|
| Insert with 3.2 KB of `xml` | 90 µs | 146 µs |
| Update of another column | 1.1 µs | 17 µs |

The insert parses the document a second time, to refuse one that no other shard could read: `xmlelement(name a, chr(1))` is stored, but is not valid input.
`format_value` takes 34 µs for a `tsquery` of four words, and 58 µs for an `xml[]` of two elements.

## Generated columns

No statement assigns a stored generated column, and `DROP EXPRESSION` cannot be undone without a rewrite. So the plan computes a sample again and refuses a difference,
and the row hash includes the column, which stops the first cut for a row that the sample missed.

## Wrong guesses

- That the text of `tsquery` is exact. The first version changed such values and verified, because it hashed the text that it had copied.
  The test of every type found it, since it compares both formats with a plain database. `format_value` now prints the tree from the binary format.
- That NULL needs no format. Binding it in binary format fails for a type without a receive function.
