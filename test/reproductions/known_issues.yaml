# The scripts that are expected to fail, under the titles of docs/known-issues.md. See test/README.md#reproductions.
- title: "A read after the release of an advisory lock"
  failures:
    - script: advisory-locks/released-lock-does-not-wait-for-earlier-commit
      verdict: "expected count of bookings 1"
      is_intermittent: true
- title: "A clone of a host that is discarded with the primary"
  failures:
    - script: restores/clone-with-host-address-acknowledges-commits
      verdict: "expected row count of the acknowledged INSERT"
      is_intermittent: true
- title: "A drill beside an unlisted standby"
  failures:
    - script: drills/drill-takes-over-beside-standby-with-only-spare-name
      verdict: "expected the rows 1 2"
- title: "Generated keys of an unsorted batch"
  failures:
    - script: sequences/unsorted-batch-generates-keys-out-of-order
      verdict: "expected row indexes"
- title: "Sequences of a restored shard"
  failures:
    - script: restores/restored-shard-repeats-values-beyond-margin
      verdict: "expected a new sequence value"
- title: "A large `COPY` whose code reads a reference table"
  failures:
    - script: copy-statement/copy-trigger-reads-two-states-of-reference-table
      verdict: "expected count of rates 1"
- title: "A later fetch of a locking portal"
  failures:
    - script: cursors/later-fetch-of-locking-portal-returns-deleted-row
      verdict: "expected unpaid invoices 25 50 125 150 175 200"
- title: "A locking portal on several shards"
  failures:
    - script: cursors/locking-portal-returns-concurrent-equal-row
      verdict: "expected amounts 10 30"
- title: "A state that the plan refuses, created during a move"
  failures:
    - script: column-values/moddatetime-added-during-move-changes-time-in-rollback
      verdict: "expected updated_at"
    - script: schema-copy/index-that-fails-during-move-is-not-enforced
      verdict: "expected SQLSTATE 23505 for a duplicate after the cutover"
- title: "A move to a later PostgreSQL version"
  failures:
    - script: column-values/stemmer-in-function-fails-verification
      verdict: "expected reshard verify to finish"
    - script: column-values/infinite-interval-in-composite-changes-in-rollback
      verdict: "expected duration infinity"
- title: "A repair of reference rows"
  failures:
    - script: restores/restore-revives-row-without-its-reference-row
      verdict: "expected the invoices without a currency: 0"
- title: "An archive outage"
  failures:
    - script: archiving/lost-former-primary-leaves-unreported-gap
      verdict: "expected the segment in the archive, or a gap in the status"
- title: "A partition that is attached directly"
  failures:
    - script: direct-ddl/partition-attached-on-attached-shards-lacks-lookup-entries
      verdict: "expected the customers"
- title: "A table or composite type that is replaced under its name"
  failures:
    - script: migrations/replaced-composite-type-keeps-client-oid
      verdict: "expected net|tax 100|20"
- title: "A reference write for a consumer"
  failures:
    - script: consumers/consumer-sees-reference-write-on-every-shard
      verdict: "expected count of the consumer's INSERT changes 1"
- title: "A rolled-back `setval`"
  failures:
    - script: sequences/rollback-of-setval-revives-cached-values
      verdict: "expected IDs above 5000000"
- title: "A false refusal in `reshard mirror`"
  failures:
    - script: move-lifecycle/mirror-reports-gathered-read-as-refused
      verdict: "expected no error for a read that succeeds after the cutover"
- title: "The text `now` beside a word that PostgreSQL ignores"
  failures:
    - script: time/function-casts-now-beside-ignored-word
      verdict: "expected the first shard's time"
- title: "A notification before its rows"
  failures:
    - script: notifications/computed-notify-precedes-its-rows
      verdict: "expected count of new jobs 1"
- title: "An evaluated write that reads sharded tables again"
  failures:
    - script: gathered-statements/evaluated-write-reads-later-state-of-sharded-rows
      verdict: "expected the total minus twice the balance 0"
- title: "A restore of one shard to before a partial move"
  failures:
    - script: restores/backup-from-before-partial-move-serves-moved-rows
      verdict: "expected the rows and their distinct keys 100|100"
- title: "A sorted batch beside a running insert"
  failures:
    - script: sequences/running-insert-blocks-sorted-batch
      verdict: "expected success of the batch"
- title: "Sorted batches that advance a sequence"
  failures:
    - script: sequences/sorted-batches-deadlock-on-sequence
      verdict: "expected a commit"
- title: "An absent new shard"
  failures:
    - script: cuts/rollback-after-complete-cutover-needs-every-new-shard
      verdict: "expected fewer than 32 moved ranges after 45 s"
    - script: cuts/absent-new-shard-stops-first-cut-with-sequence
      verdict: "expected the cutover of 25% to finish"
- title: "A rollback during a long batch of an overloaded stream"
  failures:
    - script: cuts/long-batch-ends-write-delay
      verdict: "expected abort to slow the writers below 25 rows a second"
      is_intermittent: true
- title: "The loss of a failure domain"
  failures:
    - script: failover/loss-of-leader-delays-failover
      verdict: "expected a write on each shard within 3000 ms"
      is_intermittent: true
- title: "Unequal definitions after a partial move"
  failures:
    - script: attach/partial-move-to-newer-version-refuses-migrations
      verdict: "expected a write, a migration and a plan"
- title: "`setval` or `ANALYZE` beside open transactions"
  failures:
    - script: sequences/setval-blocks-inserts-behind-open-transaction
      verdict: "expected an insert within 12 s"
    - script: tools/analyze-deadlocks-across-shards
      verdict: "expected the end of the first transaction"
- title: "A snapshot of all shards under saturation"
  failures:
    - script: transactions/read-only-snapshot-starves-behind-queued-writers
      verdict: "expected row count 20000"
      is_intermittent: true
- title: "A change to a row that an open reuse of a key has parked"
  failures:
    - script: follower-rows/change-to-parked-row-stalls-stream
      verdict: "expected the update on the old shard"
- title: "Many concurrent inserts of one supplied key"
  failures:
    - script: sequences/writers-of-one-supplied-key-starve
      verdict: "expected every insert to end"
      is_intermittent: true
- title: "A failover that needs a rewind"
  failures:
    - script: failover/power-loss-before-former-primary-caught-up
      verdict: "expected a write within 3000 ms"
      is_intermittent: true
- title: "A deadlock of an update of a referenced row"
  failures:
    - script: key-updates/generated-unique-column-deadlocks-updates-in-move
      verdict: "expected both transactions to commit"
    - script: key-updates/computed-assignment-of-unique-column-deadlocks
      verdict: "expected both transactions to commit"
- title: "A migration beside other transactions"
  failures:
    - script: migrations/migration-starves-beside-multi-shard-transactions
      verdict: "expected the column count after migration"
      is_intermittent: true
- title: "A long statement beside an idle shard"
  failures:
    - script: move-lifecycle/move-terminates-transaction-in-long-statement
      verdict: "expected the transaction to commit"
      is_intermittent: true
- title: "`txid_current()` in a statement by the old key"
  failures:
    - script: routing/probe-of-other-shard-refuses-transaction
      verdict: "expected results of tenant"
- title: "A password change"
  failures:
    - script: privileges/password-change-breaks-open-sessions
      verdict: "expected the session to continue,"
- title: "A deadlock of an update that assigns a unique column"
  failures:
    - script: key-updates/trigger-assignment-of-unique-column-deadlocks
      verdict: "expected both transactions to commit"
- title: "A deadlock whose victim holds only an advisory lock"
  failures:
    - script: advisory-locks/deadlock-victim-with-advisory-lock-is-repeated
      verdict: "expected the deadlock to end within 6 s"
      is_intermittent: true
- title: "A reused key during the purge of a partial move"
  failures:
    - script: follower-rows/reused-key-finds-unpurged-children
      verdict: "expected the deletion of invoice 1"
- title: "An interrupted restore of a local cluster"
  failures:
    - script: restores/interrupted-restore-refuses-repetition
      verdict: "expected cluster restore to finish"
- title: "A timestamp that a cast has rounded past the last year"
  failures:
    - script: column-values/cast-stores-invalid-time-in-plain-column
      verdict: "expected reshard cutover to finish"
