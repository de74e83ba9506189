# Statements failed after one shard had exempted a domain's check

Found by CI, on a busy machine: the last read of `not-valid-domain-blocks-rollback` failed for 10 s with "the router lacks the present operators, casts, domains or overloads".
It looked like a timeout. With a pause of a few seconds before that read, it failed every time.

**Cause.** An exemption replaces the check on one shard with a `CASE` that calls `pgrekey.is_applier_session`. The digest of the type code includes checks that call any function that is not built in, so that shard's digest differed from the others'.
The script usually finished before the shard had stored its new digest.

**Fix.** The digest uses the original check of an exempted constraint: its `ELSE` branch decides whether it counts, and its saved text is the description.

**Limit, by reading.** The saved text is the shard's own deparsed form, and does not follow a rename. It can still differ for a check that calls a function of the application and is renamed or deparsed differently.

**Cost.** One lookup for each check of a domain, when the digest is computed.

**Test:** `exempted-domain-check-stops-statements`, for a built-in check and for one with a function.
