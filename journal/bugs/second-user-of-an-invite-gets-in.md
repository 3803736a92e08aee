# The second user of an invite got in, and the first did not

**Found by.** The tester of the client, a model, following the first steps with the inviter's device off.

**How it showed.** A colleague used an invite, and was told that the request stood. Another device used the same code later. At the
inviter's next sync that one was let in and fetched every file, and the colleague was refused.

**Cause.** `request_entry` reads only the sponsor's answer. `send_request` then puts its request over another device's that is waiting at
the same name. Reading that name first would stop the stock client, though not a changed one.

**Fix.** None yet.

**Tests.** In `tests/cases`: `second-user-of-an-invite-gets-in`.
