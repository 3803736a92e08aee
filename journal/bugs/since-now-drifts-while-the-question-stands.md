# `--since now` drifted while the question stood

**Found by.** The tester of moves, a model.

**How it showed.** A device that the thief let in during the question was neither revoked nor named.

**Cause.** "Now" was fixed when the request was recorded, after the answer.

**Fix.** `revoke/moment.rs` fixes it when the command is given. The bare time would not do: an admin that was off dates old devices from
this command's own look. So the moment lies just after the first sight of those that claim to be older and were seen before the question,
and never after that of any other.

**Cost.** An old device that is first seen in the same second as a new one goes too, and is named.

**Tests.** The case of this name.
