# What a thief who signs can do to data

## The problem

A stolen device signs what its role allows. A writer could put other bytes under a saved id, or delete a file so that `undo` missed it. An admin
could have lenders delete the vault, which it cannot name itself.

## No new format

A format 4 would protect a space only after `cranny upgrade`, and stop every older program in it. None of these fixes needs older programs to obey anything.
Each changes what a reader does only after a forgery, or when a lender deletes. So they protect formats 2 and 3 as soon as a device is updated.

## Ids

| option | outcome |
|---|---|
| a longer id | It is in nearly every stored struct, and needs a format. |
| a remark that binds an id to its content | The thief signs a second remark. Remarks also stay in memory, and this would be one for each save. |
| ignore a version whose id is not its hash | Nothing marks an id as a hash, and older programs go on drawing theirs. |
| **the id's six drawn bytes are a hash, and decide between rivals** | No byte or request more. Older programs see an ordinary id. |

A thief who tries 2^48 versions finds a second with that hash, which is hours on graphics cards. It gains a *dispute*, and not the id. So does a
rival for a drawn id: those of earlier releases, of repacks and of empty files. `restore` refuses a disputed id, each content is listed under an id of its
own, and a link to it ends instead of being put again.

Versions with no chunks keep drawn ids. The same one can be written again after it was superseded, and under its old id it would never show.

## The vault

| option | outcome |
|---|---|
| only lenders may free vaulted blobs | An archive does not prove who stated a fact, and older admins go on freeing. |
| every reader defers a drop until its own history period has passed | Each sleeper would list versions whose content is gone. |
| a remark that takes a drop back | Drops carry no epoch, so a later, honest drop could not be told from the one taken back. |
| **the lender checks before it deletes, and saves again what it has spared** | No reader learns anything new, so older programs get the files back too. |

Only lenders check. For common content a check would protect nothing, by the first proof below.

## Proofs

**Live keys can destroy common content and the archive until `done`.** A device that reads an object unaided holds its name and a credential. Get and delete take the
same name, and a store knows nothing of devices. So the thief can send the delete, at any time until the object has a name that it cannot derive. Bytes that no device holds cannot
be made again. Only content that the device could *not* read unaided escapes, and that is the vault. A stolen admin's false drop, free or bundle of such content, and a stolen
writer's claim of an upload of format 1, each destroy an object that their signer could have deleted. Keeping all that two claim would save no byte from it.

**A record that is signed with a lost right looks like one that was held up.** Take two histories. In one, a writer signs and queues a change, is demoted, and comes back. In the other it is demoted,
and then signs the same change with the same date. Signing uses only the device's disk, and a store records no time, so every get returns the same bytes in both. The first
must not be dropped, so the second is accepted. The same holds for a saved record of a revoked device that a thief erased and another device carries. What ends it is a signed word in the
later epoch, which readers already heed.

**Two contents under a drawn id cannot be told apart.** Swap what the owner and the thief signed, and the stores can hold the same bytes, since the thief can overwrite the first
entry. A device that had read one first knows better, but nobody can tell its word from that of a second stolen device, or from one that was shown the forgery first.

**An archive cannot date an admin's change.** A thief writes any date that the stock program could have. So only a device's own clock counts.

**An admin that was demoted in format 1 can open that format's links.** It has had their secrets, and a link opens for whoever has its secret. Only ending the link helps, as revoking that device does.
It is still a member, and reads the same files anyway.

**A released program whose grants are lost calls writes saved.** It learns of new keys only from names that it asks for. Whoever erases or restores those shows it the stores as
they were before the upgrade, and no later code runs in it. Its writes arrive once it is upgraded.

## Checks

The excuse `SignedInRole` no longer lets a thief's drop explain a missing file or a view that moves back, but only a shorter history or its unreadable content. A second version under an id excuses a
deletion only while the history shows that, or still has the file. Its other uses each name the upload, device or epoch that the thief signed for. A false free is still excused in a vault, where other devices cannot read until the revocation.

| drawn runs | failed |
|---|---|
| `thief` 9109150000..300 and `both` 9109160000..300, at 7c3703f5 | Four wait for a lost device's erased saves, which the simulated user never did without. One [spins](bugs/a-sponsor-spins-beside-a-revocation.md). None has wrong bytes. |
| the same `thief` seeds, near d063a4e5 | Three wait in that way. In 9109150241 the engine undoes a saved edit whose content was destroyed, and the checker calls that edit's parent live. By the narration the edit had lapsed, which the checker allows only for unsaved ones. It is not mended. |

## Left open

- An archive's versions carry only the closer's signature. So a stolen admin can put an edit in a colleague's name, which `undo` then leaves, and [now names](bugs/archive-puts-an-edit-in-a-colleagues-name.md). Keeping each
  author's signature would end the rewriting of archives, and needs a format.
- A reader that obeyed an admin's drop just before its demotion can list fewer old versions than one that withheld it. The files are the same.
- The [upgrade that races its admin's revocation](format-3.md#left-open) has no proof and no fix.
