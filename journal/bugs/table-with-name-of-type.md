# A reference table with the name of a built-in type could not be written

Found by an independent tester (a model). `INSERT INTO line` failed with `42809: type line is not composite`.

**Cause.** The copies cast a row's text to the table's `regclass`, which is unqualified under the client's `search_path`. As a type, that name is the one in `pg_catalog`. The rows of a key update were cast in the same way.

**Fix.** Those casts use the qualified name.

**Cost.** One catalog lookup for each such cast; not measured.

**Test:** `reference-table-with-name-of-type`. The key update was only read.
