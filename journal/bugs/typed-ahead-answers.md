# A `y` typed before its question was taken for the answer

`pair` tells its user to confirm on the other device. One who typed `y` on this one anyway had it read seconds later, as the
answer to "should it get your spaces?". The case `typed-ahead-yes-gives-away-spaces` shows another person becoming an admin.

Every prompt is shown by the client in `cli/src/terminal.rs`, with or without `cranny run`, so the fix is there. Early input can
wait in three places:

| place | cure |
|---|---|
| The terminal's queue, whole lines or a `y` with no Enter | `tcflush` just before the question is written |
| The buffer of Rust's standard input, which takes several lines at once from a terminal in raw mode | each answer has a reader of its own |
| A screen stopped by Ctrl-S, where the question is written but not shown | wait until the screen takes output, and flush then |

Passphrases and pasted codes are treated alike: two early `y` lines would have become the device's passphrase. Input from a pipe
is no answer to a question, and is left alone.

**Rejected.** Flushing after the question is written also drops the answer of someone, or some script, that is quick. A minimum
delay before an answer counts would make every ordinary prompt wait. Requiring the word `yes` helps only until people type that.

**What is left.** Keys that are on their way over a slow remote connection when the question is written cannot be told from an answer.
