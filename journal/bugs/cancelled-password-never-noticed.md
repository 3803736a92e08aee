# cancelled-password-never-noticed

**Found by.** The tester of the connectors, a model.

**How it showed.** On a server that serves gets to anyone, `done` waited for ever for a password that was cancelled.

**Cause.** The old password was tried only with a get.

**Fix.** Where a get needs no login it is tried with a put, and in the end with the listing itself.

**Cost.** Each trial of the old password takes a get with no login and a put more, and the last a listing. The server
may count those as failed logins.

**Tests.** In `tests/cases`: `cancelled-password-never-noticed`.
