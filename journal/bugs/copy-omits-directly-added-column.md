# COPY omitted a column that direct DDL had added

Found by an independent tester (a model).

**How it showed.** `COPY TO` lacked a column that `SELECT *` returned.

**Cause.** The router listed the columns of the map.

**Fix.** It selects `*`. A table with generated columns, which `COPY` must omit, still uses the map's list until the next migration.

**Cost.** None.

**Tests:** `copy-omits-directly-added-column`.
