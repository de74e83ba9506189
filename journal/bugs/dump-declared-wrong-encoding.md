# `pg_dump --encoding` wrote a file that does not restore

Found by an independent tester (a model).

**How it showed.** With `--encoding LATIN1` the dump succeeded, declared UTF-8, and had Latin-1 bytes.

**Cause.** The dump's connection ran any `SET`, and the router relays none of its `ParameterStatus` messages.

**Fix.** After each statement of the dump, the encoding that the shard reports must be one that every session may have. Others are refused as elsewhere.

**Cost.** None.

**Test:** `tools/pg-dump-with-encoding-is-corrupt`.
