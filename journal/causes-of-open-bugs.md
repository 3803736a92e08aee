# Causes of open bugs

Testers, who were models, found these on the unchanged programs. **No fix has been tried for any of them.** The causes and remedies are the testers', mostly by reading.
[The known issues](../docs/reference/known-issues.md) say how each shows. Paths are under `crates/engine/src` unless they name a crate.

## With a case that is expected to fail

Each gave the same verdict in ten runs side by side, three of them on shared cores, and passed with `CONTROL=1`.

| case | cause | remedy |
|---|---|---|
| `thief-gets-later-spaces-of-a-laptop-that-had-travelled` | `revoked_tags` (device, `notices.rs`) leaves out a tag with any unrevoked entry, even one with no keys. | Count a tag as revoked if its newest entry is. |
| `revoked-laptop-joins-again-by-an-invite-from-before` | `renew_tag_if_out` (device, `entry.rs`) draws a tag that no bar names. | Have the request name the former tag. |
| `desktop-that-left-a-space-lets-in-a-laptop-revoked-there` | A device hears of revocations only in its own spaces. | [End its pairings as it leaves](pairings-that-lapse.md#what-stays). |
| `demoted-admins-invite-works-again-after-a-promotion` | `Gate::judge` (`entry/gate.rs`) looks only at the present role. | Have the demotion cancel those invites. |
| `demoted-lender-lends-again-with-no-kit` | The appointment outlasts the role. | End it with the demotion, or refuse that. |
| `checked-dismisses-a-device-that-nobody-was-shown` | The command passes `shown: None`. | Print the notices that are dismissed. |
| `ignored-file-is-sent-before-its-rule-or-under-a-temporary-name` | No rule names the file at that moment. | Hold the change, and ask. |
| `link-outlasts-its-file-if-the-name-is-reused-with-no-run` | One look cannot tell a new file from an edit. | Hold the change, and ask. |
| `file-comes-back-without-its-access-and-rules-stay-behind` | [Access](local-access.md) and [rule files](rules-in-subfolders.md) are local, and nothing carries them along. | Keep the one with the record, and move the other with its folder. |
| `returning-sharer-is-told-that-an-open-link-has-stopped` | `keeps_links_of` (`state/links.rs`) needs the same member key, and `link_line` (cli) describes the file, not the link. | Say "stops" until a device has acted. |
| `kept-unshare-never-ends-after-a-demotion` | `state_unshares` (`links/end.rs`) returns `Ok` on a read-only device. | Report the request as refused. |
| `ended-link-opens-again-and-unshare-says-done` | `audit_links` (`links/audit.rs`) reads only open links, and `unsharing` answers from the database. | Go on reading a doubted link after its end. |
| `tally-that-lands-late-gives-done-over-an-erased-save` | `put_tally_for` (`logs/tally.rs`) overwrites one name with a put that may be repeated. | After a failed try use a next name, and read the highest. |
| `ring-that-lands-late-hides-a-later-save` | A repeated ring has the same bytes (`logs/bell.rs`). | Send each ring once, and draw anew. |
| `exposure-drops-loans-of-freed-versions` | `lent_to` (`vault/report.rs`) matches loans only against kept versions. | Do not call such a list complete. |
| `check-in-with-earlier-words-says-checked-in` | `hold_card` and `drop_card` (device, `cards/held.rs`) leave the old place in the stores. | Delete it, or keep the words. |
| `revoking-two-admins-in-an-outage-leaves-no-admin` | `check` (service, `revoke/plan.rs`) skips an unopened space, and each request then counts on the other's target. | Hand the requests over in turn. |
| `stepping-down-beside-a-stalled-revoke-leaves-no-admin` | The revoker [does not look again](bugs/stepping-down-beside-a-revoke-leaves-no-admin.md) after a failed put. | Look again before each try. |
| `adding-two-stores-ends-the-vault` | `check_whole` (`vault/ledger.rs`) wants a former keeper's ledger on more homes than ever had it. | Judge a ledger by the homes of its own epochs. |
| `adding-a-keeper-resets-the-vaulting-age` | The option's default always reaches `set_vaulting_age`. | Keep an age that was told. |
| `no-file-opens-on-full-stores` | A holding, an ask and a ledger entry have no room set aside. | Give them names that are overwritten. |
| `touch-that-crosses-an-edit-takes-a-bystander-back` | `Claim::rank` (`state/tree.rs`) counts any version as an edit. | Rank last a version whose bytes a rival has replaced. |
| `restore-of-a-deleted-folder-exits-0-with-no-file` | `Rewrite::restoring` (folder) takes the folder's own document. | Point to `--at` whenever deleted files lie below. |
| `slow-yes-to-forget-ends-all-pairings` | `Device::leave` needs news under 30 s old, and `forget` read it before its question. | Read it again after the answer. |
| `pair-names-a-space-that-it-never-gives-back` | `is_in` in `post_offers` (device, `pairing/tie.rs`) counts the old entry. | Offer what the question listed. |
| `paired-laptop-that-is-updated-late-never-gets-a-later-space` | An offer has no version, and an unused entry counts as in. | Offer again while the entry is unused. |
| `slow-second-store-raises-a-false-alarm-of-a-restore` | `mend_log` (`logs/rollback.rs`) takes an entry that was read on one home for saved. | Warn only if that home has lost it. |
| `pin-fetches-in-a-pause` | `Mount::pin` never asks about a pause. | Select on `until_paused`, as `keep_pins` does. |
| `ls-of-a-mount-fails-in-an-outage` | `ls` uses `locate`, which saves first. | Use `locate_unsaved`. |

## With no case

The testers' scripts for these depend on the machine's speed or on chance, or take minutes. An expected failure that passes now and then would fail CI.

| bug | cause | remedy |
|---|---|---|
| Readers of one video jam a slow store. | Lease renewals queue behind the blobs, and `under_lease` (`reach/read_lease.rs`) drops the gets under way. | Keep an answered blob, and back off at random. |
| Revoking the admin that let in 3,000 devices exits 1. | `revoke/job.rs` (service) lists the roster for each undecided device. | List it once. |
| Notes queue for a minute on a slow link. | Saves that start side by side need two manifests each, which `put_each_queued` (`logs/publish.rs`) puts singly. | Gather changes while a manifest waits. |
| In a mount, `restore` waits behind an upload. | `save_mounted` (service) waits for all saves. | Wait only for that path. |
| A version out of order shows a conflict. | [Its parent is missing](missing-versions.md). | |
| A slower home makes old files take 25 s. | A keeper forgets an ask's nonce (`vault/lend.rs`), and answers a lagging home's old ask over the new one. | Number the asks. |
| A silent home stops a keeper for 20 s. | `read_own_ledger` (`vault/ledger.rs`) holds a lock over a read of all homes. | Read outside the lock. |
| The second keeper is asked after 9 s + 2S. | `exchange` (`vault/borrow.rs`) asks one at a time. | Ask the next after a second or two. |
| Files that wait for a keeper hold up new ones. | They take the eight places for small downloads (folder, `transfers/mod.rs`). | Give them a lane. |
| A browser's upload never ends behind a 2 s queue. | The lease's renewal waits behind the puts, and `until_lost` (store, `http/browser.rs`) aborts them. | After that, send one smaller blob at a time. |
| A folder's download fetches a bundle for each file. | `wanted` (service, `edits/download.rs`) lists the writer's blobs. | Map them through `Space::locate` first. |

## What was changed in the scripts

- The `unshare` case cut the store off altogether. Its set-up failed one run in five, when the space closed before the command came. Now the store goes on serving what it has, and the set-up held even with a 20 s pause before the command.
- The case of the ring could let a get fall between the ring and the late put. A lock now prevents that.
- The case of the keeper's age reads that age, and no longer waits 200 s for its effect.
- `deletion-that-lands-late-shuts-a-link-for-good` had been fixed meanwhile, and is a plain case.
