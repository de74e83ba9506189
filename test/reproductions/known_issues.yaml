# The scripts that are expected to fail, under the titles of the known issues in README.md. See test/README.md#reproductions.
- title: "The text `now` without a cast"
  failures:
    - script: time/rounded-converted-now-is-time-of-each-shard
      verdict: "expected count of times 1, got 2"
- title: "An open reuse of a key"
  failures:
    - script: follower-rows/open-key-reuse-blocks-cut-of-other-tenant
      verdict: "expected reshard cutover to finish,"
    - script: follower-rows/repeated-parking-starves-cut
      verdict: "expected the cutover to finish under load,"
      is_intermittent: true
- title: "A failover that needs a rewind"
  failures:
    - script: failover/power-loss-before-former-primary-caught-up
      verdict: "expected a write within 3000 ms"
      is_intermittent: true
- title: "A password change"
  failures:
    - script: privileges/password-change-breaks-open-sessions
      verdict: "expected the session to continue,"
