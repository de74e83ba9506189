# The scripts that are expected to fail, under the titles of the known issues in README.md. See test/README.md#reproductions.
- title: "An omitted last shard"
  failures:
    - script: limits/attach-accepts-omitted-shard-without-sequence
      verdict: "expected row count 3,"
- title: "Triggers that read follower rows"
  failures:
    - script: limits/trigger-without-foreign-key-sums-follower-rows
      verdict: "expected sum of the totals 2000,"
- title: "Duplicate generated keys after some DDL"
  failures:
    - script: limits/directly-indexed-generated-key-is-not-checked
      verdict: "expected SQLSTATE 23505 for the second row,"
      is_intermittent: true
- title: "Checks of a moved row"
  failures:
    - script: guards/check-of-moved-row-reads-reference-table
      verdict: "expected no value of table grades,"
- title: "Roles that log in to a shard"
  failures:
    - script: limits/data-reader-reads-router-secret
      verdict: "expected count of readable secrets 0,"
- title: "A terminated commit"
  failures:
    - script: leads/terminated-commit-is-read-through-other-router
      verdict: "expected balance 1 after a read of 1,"
      is_intermittent: true
- title: "Locks that two clients can hold"
  failures:
    - script: limits/repeatable-read-join-locks-reference-row-on-one-shard
      verdict: "expected SQLSTATE 55P03 for the second lock,"
- title: "A locking join with `LIMIT`"
  failures:
    - script: limits/locking-join-misses-short-lived-row
      verdict: "expected ids and job counts"
      is_intermittent: true
- title: "Tied reference rows in a view"
  failures:
    - script: limits/granting-view-chooses-tied-reference-row-on-each-shard
      verdict: "expected count of chosen plans 1,"
- title: "Late snapshots"
  failures:
    - script: limits/locking-portal-sees-later-own-insert
      verdict: "expected jobs 1 2 3 4,"
    - script: limits/repeatable-read-takes-no-snapshot-without-table
      verdict: "expected balance 10,"
- title: "Each shard's own time or transaction ID"
  failures:
    - script: limits/shards-store-different-transaction-ids
      verdict: "expected count of transaction IDs 1,"
    - script: limits/computed-now-is-time-of-each-shard
      verdict: "expected count of times 1,"
- title: "Column grants without the new key"
  failures:
    - script: queries/column-grant-fails-between-cuts
      verdict: "expected sum 400,"
- title: "A gathered write beside busy rows"
  failures:
    - script: gathered/gathered-write-starves-beside-new-rows
      verdict: "expected one of two runs to succeed,"
      is_intermittent: true
- title: "A failover that needs a rewind"
  failures:
    - script: failover/power-loss-before-former-primary-caught-up
      verdict: "expected a write within 3000 ms"
      is_intermittent: true
- title: "A power loss with an external `log_directory`"
  failures:
    - script: elections/external-log-directory-blocks-restart-after-power-loss
      verdict: "expected a primary within 40 s of the restart,"
      is_intermittent: true
- title: "A dead router on attached shards"
  failures:
    - script: failover/busy-dead-router-keeps-row-lock-on-attached-shard
      verdict: "expected an update of both rows within 60 s,"
      is_intermittent: true
    - script: failover/dead-router-keeps-advisory-lock-on-attached-shard
      verdict: "expected the end of the dead router's lock within 75 s,"
- title: "Sessions that end early"
  failures:
    - script: clients/password-change-breaks-open-sessions
      verdict: "expected the sum 30,"
