# The scripts that are expected to fail, under the titles of the known issues in README.md. See test/README.md#reproductions.
- title: "An omitted last shard"
  failures:
    - script: attach/attach-accepts-omitted-shard-without-sequence
      verdict: "expected row count 3,"
- title: "A lost primary during a long outage of the WAL archive"
  failures:
    - script: archiving/archive-outage-beyond-retention-and-lost-primary-leave-gap
      verdict: "expected row count after the restore 13,"
      is_intermittent: true
- title: "A drill beside an unlisted standby"
  failures:
    - script: drills/restarted-unlisted-standby-is-forgotten
      verdict: "expected the rows 1 2,"
      is_intermittent: true
- title: "A restore that loses commits"
  failures:
    - script: restores/restored-shard-repeats-generated-keys-of-intact-shard
      verdict: "expected count of duplicate primary keys 0,"
    - script: restores/restored-shard-keeps-outdated-reference-rows
      verdict: "expected the joined rows 1|1 2|1,"
- title: "A clone of a host"
  failures:
    - script: restores/clone-with-host-address-acknowledges-commits
      verdict: "expected the acknowledged row on a standby,"
      is_intermittent: true
- title: "DDL without a router"
  failures:
    - script: sequences/recreated-sequence-gets-bounds-of-dropped-scheme
      verdict: "expected a value of at most 999999,"
      is_intermittent: true
    - script: sequences/directly-indexed-generated-key-is-not-checked
      verdict: "expected SQLSTATE 23505 for the second row,"
      is_intermittent: true
- title: "An undetected restore of an attached shard"
  failures:
    - script: restores/promoted-backup-hides-rows-of-intact-shard
      verdict: "expected 20 rows of the intact shard by customer_id,"
- title: "A terminated commit"
  failures:
    - script: failover/terminated-commit-is-read-through-other-router
      verdict: "expected balance 1 after a read of 1,"
      is_intermittent: true
- title: "The text `now` without a cast"
  failures:
    - script: time/converted-now-is-time-of-each-shard
      verdict: "expected count of times 1,"
- title: "A restore from before an upgrade"
  failures:
    - script: upgrade/restored-shard-of-earlier-release-is-not-upgraded
      verdict: "expected the updated amounts 2 2,"
- title: "A failover that needs a rewind"
  failures:
    - script: failover/power-loss-before-former-primary-caught-up
      verdict: "expected a write within 3000 ms"
      is_intermittent: true
- title: "A cut during an outage"
  failures:
    - script: cuts/cut-holds-reads-without-controller-majority
      verdict: "expected an answer within 5 s,"
      is_intermittent: true
- title: "An open reuse of a key"
  failures:
    - script: follower-rows/open-key-reuse-blocks-cut-of-other-tenant
      verdict: "expected reshard cutover to finish,"
    - script: follower-rows/repeated-parking-starves-cut
      verdict: "expected the cutover to finish under load,"
      is_intermittent: true
- title: "Sessions that end early"
  failures:
    - script: privileges/password-change-breaks-open-sessions
      verdict: "expected the sum 30,"
