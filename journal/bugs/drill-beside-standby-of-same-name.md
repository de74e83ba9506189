# A drill took over beside an unlisted standby of the same name

Found by an independent tester (a model). 0.3.0 has it.

**How it showed.** Two quorum standbys had one `application_name` and `client_addr`, and the DSN listed one. That one was promoted while no leader ran, and took over during a restart of the primary. An acknowledged row was lost.

**Cause.** The probe counted them as one standby that had reconnected.

**Fix.** A walsender is omitted only if it has had no reply since the start of another with its name.

**Cost.** `reply_time` is from the standby's clock. If that is behind, the second standby is counted that much later; if it is ahead, a former walsender can count until it exits.

**Test:** `drill-standby-takes-over-beside-standby-of-same-name`.
