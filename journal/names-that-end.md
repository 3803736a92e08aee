# A bundled file's names end

## The problem

Each `done` asked for every bundled save, in every epoch that had received a move: [1.1 million requests after 100,000 saves](full-look.md). A keeper changed nothing, since a vaulted bundle's members were asked for all the same.

## The options

| where a member's names end | verdict |
|---|---|
| Never | As it was. |
| Where its bundle's common names end | It helps only spaces with a keeper, and emptying the vault brings every name back. |
| **With the epoch of its bundle** | Chosen. [Whoever puts a small blob later](putting-older-blobs.md) has applied the closing that holds the bundle, vault or no vault. |
| As that, but not once an admin that closed an epoch is revoked | It would cover a closing that lies. But that `done` would ask for a million members in each of sixty epochs. Not built. |

[The table below](#finer-rules) lists where the names go on. Two of those cases need a thief, and each has a test that fails without it.

- A thief dates a bundle back, shows it to one admin and erases it. The closing is then without it, and a mover carries the members on. So applying a closing extends the members of each bundle that it lacks.
- A thief's closing claims the bundler's log and omits the bundle. A sleeper then makes the members from its own files. So a mover that finds such a blob's names empty puts it on record.

**One gap stays.** If that sleeper moves a member while its old name is still served, or served again, no record leads to the new copy. An omitted `Vaulted` has always had that gap, and wider.
Admins could close both by reading every page of each closing.

## What it gains

Virtual time, one seed, and one build with the change switched on and off. The second revocation is the difference between `--revocations 2` and `1`.

```sh
cranny-lab census --seed 551 --devices 5 --admins 1 --writers 4 --stores 1 --bytes 600 --rate 0 --loaded 20000 \
  --warm-up 1s --calm 10s --gap 1200s --revokers 1 --latency 40ms --p99 300ms --revocations 2
```

| the second revocation after 20,000 saves, with no keeper | requests |
|---|---:|
| before | 66,300 |
| after | 48,900 |

No member is asked for. The rest moves the saves that had not been bundled yet, which can be 8,000. A move leaves those in the newest epoch, where no bundle takes them, so each revocation carries them again.
A change of keys some minutes after a move would end that. It is not built: it might meet the next revocation of a storm.

On release 0.3.0 a woken helper does put members into a later epoch. `earlier-releases-helper-has-put-bundled-files-in-a-later-epoch` shows that `done` still finds them after the update.

## Finer rules

[The design page](../docs/design/compaction.md) gives the normal path, and leaves these out. They describe format 4.

A `sync` that archives the logs bundles too, and other admins step in by turns. A new bundle stays on the admin's disk until its members' names are deleted, in case the stores go back.

The bundle of an admin that is demoted meanwhile counts only if the closing holds its manifest. Otherwise every device withholds it, and one that had applied it takes it back.

A bundle is moved, vaulted, repacked and freed like any upload. A reader that misses a small blob reads the news. Of two bundles with one member, the later counts.
An admin bundles members again if their bundle is gone: from their own names, before it deletes those, and in a repair from its files.

An epoch's deleted logs are one *batch* of names, and so are the members that were bundled in an epoch. Each running admin asks for the members' names, deletes what it finds,
and does so again after 16 minutes. That only frees room.

A move neither copies nor deletes those names, but its admin [asks for every one](../docs/design/revocation.md) that its epochs may have had, before `done`.

A member's names end with the epoch of its bundle. Whoever puts a small blob in a later one has first applied the closing that holds the bundle, and puts no member.
So `done` asks only for the saves since the last move. The names go on in these cases:

| case | the member is asked for |
|---|---|
| The epoch began before format 4, whose programs did not wait for the closing. | in that epoch, if it received a move |
| A closing is without the bundle, or this device hears of the bundle only after a later move's closing. | up to that closing's epoch, and on to the next that receives no move |
| The chain forks right after the bundle's epoch. | on both sides |
| No bundle could hold the upload. Only a stolen admin says that one does. | in every epoch that receives moves |

A stolen admin's archive can leave a bundle out, so that a mover takes its members for loose. So a mover that carries small blobs past an epoch in which they could have been bundled
first saves a remark, with the epochs that they were put in and the one that they go to. The members that were put in the former are then asked for in the latter too.
