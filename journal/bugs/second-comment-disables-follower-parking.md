# A second comment made an INSERT look like a COMMIT

**Found by** an independent tester (a model). No release has this cause.

**Symptom.** Between cuts, the trigger of `/* a */ INSERT … /* b */ commit_sha …` counted deleted follower rows.

**Cause.** The pattern for leading comments in `isCommitting` was greedy, so it reached the second comment. A commit parks no follower rows.

**Fix.** A comment ends at its first `*/`. A nested comment before `SET CONSTRAINTS` is therefore not recognized.

**Test.** `second-comment-disables-follower-parking`.
