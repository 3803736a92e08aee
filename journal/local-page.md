# The local page

**The problem.** A member had to compile Rust and read a terminal to learn that her work was not saved. The service was typed by now, so
a second client could be had without a second copy of any workflow.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How do calls travel? | One WebSocket, with numbered calls. The bridge reads no reply. | A request for each call: a browser allows six at once, answers need a second channel, and a hang-up is not always seen. A socket for each call: the checks below would run each time. |
| When is a port open? | From the first `cranny ui` until `--off`. | Always. Servers and replays with thousands of devices need none. |
| How does a tab outlive a lock, which replaces the process? | The port and token stay in a file, and each side proves that it has the token. | Sending the token. While Cranny is stopped anyone can take its port, and the tab would hand over the token and then the passphrase. A cookie goes to every port of 127.0.0.1. |
| The token is in `xdg-open`'s arguments, which other users can read. | The kernel's table says whose connection it is. That took 35 ms with 13,000 sockets, once for each tab. | A private file that redirects: confined browsers cannot read hidden folders. A ticket for one use leaves a race. |
| Where does a state come from? | Only from `Status`. Events are a reason to ask, and an answer is dropped after 20 s. | Folding events into a state. No watcher hears of every change, so it could say "Safe" where the command would not. The price is a look at the folder every 5 s while the page is visible, and "Not checked" above 100,000 files. |
| How do the page's types keep up? | 150 lines print the API's sources as TypeScript, and every `match` must be whole. | Derives from `ts-rs` or `schemars` on some 170 types, for one client. Types by hand would drift unseen. |
| A framework? | None. `h` makes elements, and `watch` redraws one when its data changes. | Any needs a build step or a vendored copy, and most make markup from strings, which the content policy now forbids outright. |
| How is a conflict settled? | As a new version over both sides, and only if they are the versions that were shown. | `mv` and `rm`, as a user would. An edit between the check and the rename would be lost, and unfetched files could not be settled. |
| What is in the address? | Numbers. | Paths. A browser's history outlasts `travel`. |
| What may a notification name? | Nothing. | Names unless the screen is locked. One that was sent before the lock is still shown. |

## Size

[Performance](figures-of-format-3.md#the-page) has the figures. A folder's page reads one row of each subfolder and seeks past the rest.
Search, deleted files and history still read the whole catalogue, which takes about a second at 750,000 documents. Search decodes only keys,
and the next letter ends it. Deleted files are sought only among documents with two versions or more. An index of deletions and one of past paths
would make the last two instant, at the price of a write for each change and a migration. Both [came later](static-page.md#the-local-pages-slow-lists).

## What an open page costs

Any request made its device attentive, so a page left open would have kept it polling all day, and the tray too. A caller now says if it is unattended,
which the page does after a minute with no input. In one run with a quiet space of four on one store, a member's device sent these gets in a minute:

| no page | a page left open | a page in use |
|---|---|---|
| 7 | 17 | 63 |

## Wrong guesses

- A conflict was expected to make a space `needs-attention`. The command says `SAFE`, since both sides are saved. The page says the same, and counts
  what needs the user beside it.
- Closing a dialog removes it only in a later task, so a file's text outlived the program for a moment. Dialogs are now removed at once.
- The button that closed a finished task said "Done", also under a card's "cut off". It says "OK".
- The tray first rested twenty times as long as a status took, up to 30 s. Under a real panel it still said "Safe" 9 s after a mass deletion,
  probably since its first look had waited for the space to open. The rest is
  now 5 s at most, and other people's files do not wake it.
- The test of a refused key found that `store login` failed beside `cranny run` in just that case. The new key was checked through a space that was
  still open and could not reach its store.
