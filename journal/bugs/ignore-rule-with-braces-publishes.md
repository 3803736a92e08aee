# Ignore rules that Git obeys, or that nearly matched, kept nothing back

**Found by.** The tester of folders and an earlier tester of typed input, both models.

**How it showed.** `sources {private}/`, an indented or quoted rule, one with a comment after it, a full path, or
`private/` for `Private/`: the files went to everyone, with exit 0 and no word.

**Cause.** The matcher read braces as alternatives and had classes of its own. A rule that matched nothing was silent.

**Fix.** Rules are matched by `gix-glob`, which follows Git. Each rule also has its near readings (`rules.rs`). A path
that only those match is kept back and listed as skipped. Matching them silently was rejected: `notes #1` would then
stop `notes` from being saved under `SAFE`. Case counts as a slip on every disk, so nothing depends on telling disks
apart.

**Cost.** Files that a rule nearly names stop syncing until a rule decides. Rules are tried one by one, not as a set.

**Tests.** The cases `ignore-rule-with-braces-publishes`, `ignore-rule-near-misses` and `ignore-rule-misses-other-case`.
`random_rules_leave_out_just_what_git_does` compares 600 pairs of rules with `git ls-files`.
