# A failed disk gave clients `58030` before its failover

**Found by** an independent tester (a model): two errors in one recorded history, see [audit-0.2.0.md](../measurements/audit-0.2.0.md).

**Symptom.** Once the primary's file system answered with `EIO`, even a read of cached pages failed with `could not open file "postmaster.pid"`.

**Cause.** `assert_postmaster_alive` reads that file after each statement. The router took the check's own error for one of the statement.

**Fix.** `classifyServerError` treats an I/O error of that check like the check's refusal, so the statement is repeated until the shard has a new primary.
An exception handler in the function would cost each statement a subtransaction. An I/O error of the statement's own pages still reaches the client, as on one server, and has no effect.

**Cost.** None.

**Test.** `test/reproductions/failover/failed-disk-gives-clients-io-errors.sh`, which shuts down an ext4 file system on a loop device.
