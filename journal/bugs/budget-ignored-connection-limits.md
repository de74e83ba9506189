# The budget ignored a `CONNECTION LIMIT`

**Found by** a reviewer, a model.

**Symptom.** After a burst, one router's idle connections filled a role's or a database's limit for 30 s. A second router, or the administrator, could not connect.

**Cause.** The budget read only `max_connections`, and the server's own `53300` counted as an unavailable primary.

**Fix.** The count that follows each new connection also reads both limits and `reserved_connections`. A role's limit is a second budget, and the server's `53300` makes requests wait as a full budget does.
One router now uses at most four fifths of a role's limit, less two. Point reads and writes run no new code.

**Tests:** `role-connection-limit-starves-other-router`, `database-connection-limit-leaves-no-reserve`.
