# second-person-of-one-name-is-revoked-too

**Found by.** A model, as a tester of organisations.

**How it showed.** `org add` gave a second person the name of one who had enrolled since the last reading of the reports. An order for either revoked both.

**Cause.** A name counted as taken only once the office had filed a device of hers.

**Options.** Reading her hello first would still miss a person who has her code and has not used it.

**Fix.** A name is taken by anyone who has not been ordered out.

**Cost.** An `org add` that was interrupted may need `--again`.

**Tests.** The case of this name.
