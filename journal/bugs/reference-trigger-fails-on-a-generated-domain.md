# A reference table's trigger fails beside a generated column of a `NOT NULL` domain

**Found by** an independent tester (a model), from the code. Open; 0.3.0 stored a wrong value instead.

**Symptom.** The write gets `23502` if a `BEFORE` trigger copies a field to sharded rows and then assigns it.

**Cause.** `transfer_incoming_row` parses the leader's incoming row, whose generated columns are still null.

**Not tried.** It could parse only the restored fields.

**Test.** `test/reproductions/reference-triggers/reference-trigger-fails-on-generated-domain.sh`, an expected failure.
