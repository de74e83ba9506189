# `detach` kept the increment of a renamed sequence with intervals

Found by an independent tester (a model). No release has it.

**How it showed.** A sequence with `INCREMENT 50`, from 1 and from 1000000000, was renamed directly after a move. `detach` left `INCREMENT 200`. No value repeated.

**Cause.** Without the map's record, different remainders could mean an interleaved scheme, so the classes stayed.

**Fix.** `pgrekey.sequence_interval` is keyed by OID and so follows a rename. The scheme is restored if all shards but one are within a recorded interval.

**Cost.** None. Without those rows the classes still stay.

**Test:** `detach-keeps-increment-of-renamed-sequence`.
