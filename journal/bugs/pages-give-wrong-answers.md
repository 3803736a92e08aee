# Wrong answers on the two pages

**Found by.** A tester of the pages, a model. Each has a test in `crates/page/tests`.

| it showed | cause | fix |
|---|---|---|
| Share offered an expiry for a link that has none, and later edits for one that cannot show them | `.stack { display: flex }` beat the browser's rule for `hidden` | One rule of ours for `hidden`, which outranks every class |
| Compare dated an offline edit by its sync | It showed the version's time | It shows the file's |
| A search went on listing deleted files | It was never asked again | It is, after each status |
| "All your work is saved" stayed for 8 s beside a silent store | The page asks every 5 s, and that status waits for the store | See below |
| A revoked device stayed a choice, and the question named two namesakes alike | The list was read again only when the dialog ended well | It is read when the revocations change. The question has each id |
| A deletion showed as "Saved" | The folder calls every acknowledged change so | The page gets an event of its own. `cranny run` prints what it did |
| A card that reached no store spoke of "when the revocation is done" | That line came whatever had happened | It comes only after an outcome. The failure begins with "the device is NOT cut off", for the command too |
| No card named its device | The name is in the card's log | The printed card has it. Both pages read the first record, and ask |
| A silent space was missing from a card's results | Only outcomes were told | Each space is listed as soon as the log is read |
| A used card tested like a new one, and an ended link still "lasts until" | Nothing looked for the notice | `card check` does. The date goes once the link is refused |

**The unsaved change.** An event from the folder would be quickest, but a mount would need its own. A limit on a status's age would still leave the 5 s between two, and would
make a slow line flicker. So the request that only describes the device now names the spaces with unsaved changes, from memory. The page sends it twice a second, and only while it says that all is saved.

**The command does not ask before it uses a card.** A script that is started in a terminal would stop at the question, with the device still in. It prints the name first.
