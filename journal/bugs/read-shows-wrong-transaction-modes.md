# A read shows the wrong modes of its transaction

Found by an independent tester (a model). Before a transaction's first write, `current_setting('transaction_read_only')` returned `on`, and `SHOW transaction_isolation` showed a default that the transaction had set for later ones.

**Cause.** Such a read runs in its own `BEGIN READ ONLY`, on a connection with the session's latest defaults.

**Fix.** A read that can show those settings opens its transaction as the client did, and then sets the client's present modes.

**Cost.** One more step for those reads; not measured.

**Tests:** `writable-transaction-reports-read-only` and `TestRun_ReadsShowTheModesOfTheirTransaction`.
