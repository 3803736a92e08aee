# A replay passed although its cracker had not finished

**Found by.** A model that ran the storms of 1,000 and 2,000 devices and read their notes.

**How it showed.** Both reports said `false_done: 0`, beside a note that a cracker "was stopped with names left to try".

**Cause.** Crackers were stopped 45 s after the replay's end, and in a large space they have millions of names. The checker made only a note of that.

**Options.** With no limit at all, a replay whose stores stay silent would never end. Counting it as `false_done` would report what nobody saw.

**Fix.** They get 30 minutes, and one that is stopped counts as `stuck`, which fails the replay. Earlier figures for large storms did not have this check.

**Cost.** A large replay ends later.

**Test.** `cracker_that_was_stopped_proves_no_done`.
