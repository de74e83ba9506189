# The scripts that are expected to fail, under the titles of docs/known-issues.md. See test/README.md#reproductions.
- title: "An upgrade after a cut, beside a login that cannot be denied"
  failures:
    - script: upgrade/upgrade-keeps-direct-sessions-beside-member-role
      verdict: "expected the end of the direct session"
- title: "The text `now` beside a word that PostgreSQL ignores"
  failures:
    - script: time/now-with-ignored-word-is-time-of-each-shard
      verdict: "expected count of times 1, got 2"
- title: "A failover that needs a rewind"
  failures:
    - script: failover/power-loss-before-former-primary-caught-up
      verdict: "expected a write within 3000 ms"
      is_intermittent: true
- title: "A password change"
  failures:
    - script: privileges/password-change-breaks-open-sessions
      verdict: "expected the session to continue,"
