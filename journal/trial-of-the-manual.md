# A model's trial of the manual

On 2027-01-10 a model played a new user, with only the README, `docs/guide` and `--help`. It read no source code.
It used a built program, at most four devices at a time, and two `cranny serve` stores on loopback, as root on one busy machine.
Each task was run once. No person took part, and the mended pages were not tried again by a fresh reader.

| task | did the manual suffice? | mended |
|---|---|---|
| a first space; a colleague joins; pairing | yes | |
| a merge and a conflict; ignore rules; history and restore | yes | |
| a link: share, open, update, end | yes | |
| a card, and using it | yes | Input ends with Enter and Ctrl-D. `card use` asks nothing. The card had 131 characters with one store, not "about 300". |
| a taken laptop to `done`, `exposure` and `undo` | yes | `revoke` asks for a yes. |
| travel and return | no | How to tell the old entry from the new. Ignored files and rules are deleted, so the rules must be written again. |
| a passphrase, lock and unlock | yes | `cranny run` starts locked. |
| adding and removing a store | yes | A removed URL can never be used again. |
| a keeper | yes | |
| recovery with the kit | **no** | The page said that `recover` asks whether the laptop stays. It asks only about admins, so a writer's laptop stayed in. Recovery now has a section, with signposts and lost keepers. |
| a mount | no | The steps for a device that already has the space. |
| a server's check and metrics | **no** | The page said that a conflict makes `status --check` exit 1. It exits 0. |

No file was lost. After every admin and the keeper were lost, the recovered folder equalled the desktop's.
Not tried: S3, a browser, the page, the systemd units, check-ins and salvage.

## The program's doubtful answers

| what it said | outcome |
|---|---|
| A locked device's hint offered to delete the home directory, and never named `cranny unlock`, though `cranny run` was waiting for that. | The hint names it first. |
| A replacement laptop, set up in an empty home under the lost one's name, never had a card. Each `sync` said "This device's card may NOT COVER" until `card new`. | The warning stays, since its user may rely on the old card. It now says that this device has none. |
| `revoke laptop` offered `"ana/laptop" (id 4c1a4fe8 9b93b532)`, though 9b93b532 was revoked. | It says `partly revoked`. Both ids stay, since that revocation may not be done. |
| `recover` said "A revocation was waiting", though both earlier ones were `done` and the new one had been declined. | It says only what it knows: that this device cannot call every revocation done yet. No test reads these words. |
| While a later revocation was under way, `devices` showed those two as `cut off` again. | Open. The engine judges each stage anew, and a stored `done` could be false after a restore. |
| With its only store out, `status` gave the same error three times. | It gives it once as the trouble, and once in the line of that store. |

Two other reports were looked at. With files waiting for a keeper, the verdict said that they were on their way, or waited for `cranny sync`. It now names the keeper.
The warning about an untested kit was said to outlast `recover --check`. In one try, with `create` killed just after showing the kit, the check ended it.
The note is kept on the device that made the space, so a check on another device leaves it.

Whether a conflict should make `status --check` fail is a choice of design. The page now says what the program does.
