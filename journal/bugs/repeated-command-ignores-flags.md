# A repeated `up`, `start` or `run` ignored flags that disagreed

Found by an independent tester (a model).

**How it showed.** `reshard run` with another `--table-key` cut over to the running move's placement. `cluster up` accepted one too.

**Cause.** Only the key, the shard count and some flags were compared.

**Fix.** `start` and `run` also compare the table keys, the lookups and the targets that they name. `up` compares table keys while the cluster has its first layout; later, the flags may describe a layout whose keys are gone.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `run-cuts-over-move-with-other-table-key` (passes by the refusal), `up-ignores-disagreeing-table-key`.
