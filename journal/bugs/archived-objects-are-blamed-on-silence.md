# `check` did not say that a bucket had archived its objects

- **Found by:** a model, as a tester of the connectors.
- **How it showed:** A lifecycle rule had moved old objects to an archive class. A reader was told that its credential was refused, which was mended earlier. `check --repair` still said only that stores "did not answer or would not serve" some copies, and sent its user to `status`.
- **Cause:** A check counted such copies and dropped the reason. `status` shows only a store's latest answer, which was about another object.
- **Options:** Every look at a blob could return its error. That changes each caller of the check, for one message.
- **Fix:** If every store answers and a blob stays unchecked, the check asks for that blob once more, and reports what the store says.
- **Cost:** One get for each of one blob's pieces, in a check that is unfinished anyway.
- **Left:** It names no reason for a vaulted blob, or while another store is out.
- **Test:** The case `archived-objects-are-blamed-on-the-credential`.
