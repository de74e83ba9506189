# The checks of a moved row run as a privileged role

Found by a developer (a model), while looking for other cases of `journal/bugs/row-move-authorizes-application-code.md`. Partly fixed.

**How it showed.** A role gave its own table row-level security and a check that calls its function, and updated the shard key. The function granted it another owner's table, or raised a value of a reference table.

**Cause.** The client cannot store a moved row past the `INSERT` policies, so `begin_arrivals` does it as `pgrekey_restricted`, or as the administrator of an attached shard.

**Partial fix.** The router already refused the move if such code had dynamic SQL or read a sharded table. It now also does if the code grants, revokes or reassigns, or if a check or an index expression writes a table.

**Second fix.** A plan and a move ran such code with every owner's rights too. The definitions now list what the owner of each check, index expression and generated column cannot read, write or call.
A row move, `attach` and `plan` refuse code that names any of it outside a `SECURITY DEFINER` function, before they query a table. The first version took a column or an own table for another owner's table of that name (`TestListOwnerExcesses_DistinguishesEqualNames`). An unqualified name now means a permitted table, if there is one and no function sets `search_path`. The longer read of the definitions was not measured.

**Still open.** The check is lexical. It misses dynamic SQL, which a move accepts under `--assume-colocated`, a computed name of a sequence, other code such as `ALWAYS` triggers, and a function that is replaced on a shard after the plan.

**Rejected.** Refusing every function of the application there would end ordinary updates under row-level security.
Storing the row as the table's owner is the right mechanism, and was not built: it needs a `SECURITY DEFINER` function for each owner, and fails under `FORCE ROW LEVEL SECURITY`.

**Regression.** The first version also matched the word "grant" in a string, such as an error message, and refused ordinary updates. A reviewer (a model) found that, and strings are now ignored.

**Tests:** `check-of-moved-row-grants-privilege`, `word-grant-in-check-blocks-key-update`. `check-of-moved-row-reads-reference-table`, `owner-code-reads-other-owners-table-in-move` (passes by the refusal). `dynamic-owner-code-reads-other-owners-table` still fails.
