# The journal

Each entry is one design decision: the problem, the options with their numbers, what failed, and why one was chosen.
An entry describes the code of its day. [The protocol](../docs/design/protocol.md) describes today's.
[`bugs/`](bugs) has a note for each bug that a case shows, and [`figures/`](figures) has the charts and their data.

| topic | entries |
|---|---|
| Where it began | [research](research.md), [baseline](baseline.md), [limits](limits.md), [other systems](other-systems.md), [what no store prevents](what-no-store-prevents.md), [changes taken out](changes-taken-out.md) |
| Authority and keys | [agreed chain](agreed-chain.md), [grants](grants.md), [rotations](rotations.md), [known epochs](known-epochs.md), [warden key](warden-key.md), [admission gate](admission-gate.md), [admitting a crowd](admitting-a-crowd.md), [waymarks](waymarks.md), [forwards](forwards.md), [half changes](half-changes.md), [pairing](pairing.md), [pairings that lapse](pairings-that-lapse.md), [locking](locking.md) |
| What `done` rests on | [what done asks](what-done-asks.md), [full look](full-look.md), [recent epochs](recent-epochs.md), [three false answers](three-false-answers.md), [witnesses](witnesses.md), [exposure](exposure.md), [heirs](heirs.md), [sorting the revocation](sorting-the-revocation.md) |
| The time to `done` | [where the time goes](where-the-time-goes.md), [time to done](time-to-done.md), [shorter waits](shorter-waits.md), [shorter look](shorter-look.md), [pacing the look](pacing-the-look.md), [one wait for any admin](one-wait-for-any-admin.md), [round trips to a closing](round-trips-to-a-closing.md), [admins requests](admins-requests.md), [sharing the move](sharing-the-move.md), [a shorter move](a-shorter-move.md), [cheaper move](cheaper-move.md), [movers that are slow](movers-that-are-slow.md), [storm on one machine](storm-on-one-machine.md), [where the storm of 2,000 goes](where-the-storm-of-2000-goes.md), [scale](scale.md), [age](age.md), [names that end](names-that-end.md), [keepers](keepers.md), [lived-in at full size](lived-in-at-full-size.md) |
| Thieves | [stolen admin](stolen-admin.md), [stolen writer](stolen-writer.md), [signed lies](signed-lies.md), [forged data](forged-data.md), [omissions](omissions.md), [credentials](credentials.md), [logins that become shared](logins-that-become-shared.md), [what a trial believes](what-a-trial-believes.md) |
| Putting, keeping and deleting blobs | [chunking and packing](chunking-and-packing.md), [finding blobs](finding-blobs.md), [putting older blobs](putting-older-blobs.md), [deletion gate](deletion-gate.md), [escrow](escrow.md), [bundles](bundles.md), [repacking](repacking.md), [vault](vault.md), [scrub](scrub.md), [erasure coding](erasure-coding.md), [loans in a crowd](loans-in-a-crowd.md) |
| News, and the 30 s | [news](news.md), [bulletins](bulletins.md), [news in a crowd](news-in-a-crowd.md), [news off the homes](news-off-the-homes.md), [falling behind](falling-behind.md), [crowds](crowds.md), [attention](attention.md), [slack](slack.md), [leases and round trips](leases-and-round-trips.md), [slow links](slow-links.md), [work at a wake up](work-at-a-wake-up.md), [processor time](processor-time.md), [processor time at the full rate](processor-time-at-the-full-rate.md) |
| Stores | [store client](store-client.md), [what an answer proves](what-an-answer-proves.md), [checksums on puts](checksums-on-puts.md), [repeating requests](repeating-requests.md), [one pacer](one-pacer.md), [silent and scarce stores](silent-and-scarce-stores.md), [drives](drives.md), [places](places.md), [stores that go back](stores-that-go-back.md), [what a restore forgets](what-a-restore-forgets.md) |
| A device's state | [state as facts](state-as-facts.md), [local database](local-database.md), [long histories](long-histories.md), [missing versions](missing-versions.md), [copies](copies.md), [resumed images](resumed-images.md), [restored disks](restored-disks.md), [nothing opens without the stores](nothing-opens-without-the-stores.md) |
| Folders | [folder sync](folder-sync.md), [files in use](files-in-use.md), [unstamped writes](unstamped-writes.md), [unsafe disks](unsafe-disks.md), [holds](holds.md), [databases](databases.md), [ages](ages.md), [local access](local-access.md), [rules in subfolders](rules-in-subfolders.md), [settling names](settling-names.md), [two files one document](two-files-one-document.md), [one policy](one-policy.md), [transfers](transfers.md), [bulk tuning](bulk-tuning.md), [many files](many-files.md), [surveys beside rounds](surveys-beside-rounds.md), [commands](commands.md) |
| Mounts | [mount](mount.md), [mount with no store](mount-with-no-store.md), [heirs in a mount](heirs-in-a-mount.md), [rules in a mount](rules-in-a-mount.md), [what a mount has seen](what-a-mount-has-seen.md), [folder cases in a mount](folder-cases-in-a-mount.md) |
| An organisation | [watching a server](watching-a-server.md), [organisation](organisation.md) |
| Links and cards | [links](links.md), [pinned links](pinned-links.md), [edit or replacement](edit-or-replacement.md), [cards](cards.md), [what a card cannot know](what-a-card-cannot-know.md), [what a card cannot reach](what-a-card-cannot-reach.md) |
| Pages and the browser | [typed service](typed-service.md), [local page](local-page.md), [static page](static-page.md), [browser device seams](browser-device-seams.md), [browser device writes](browser-device-writes.md), [browser screens](browser-screens.md), [browser last words](browser-last-words.md), [browser speed](browser-speed.md) |
| Formats | [upgrade](upgrade.md), [format 3](format-3.md), [format 4](format-4.md), [format 5](format-5.md), [changes in 0.4.0](changes-in-0.4.0.md), [figures of format 1](figures-of-format-1.md), [figures of format 2](figures-of-format-2.md), [figures of format 3](figures-of-format-3.md), [the chart of `done`](figures/done.md) |
| The lab | [checker](checker.md), [unsettled replays](unsettled-replays.md), [census](census.md), [excuses](excuses.md), [limits in the lab](limits-in-the-lab.md), [naps](naps.md), [replaying the program](replaying-the-program.md), [build and ci](build-and-ci.md), [steady ci](steady-ci.md) |
| Seeds and replays | [holes](holes.md), [sweeps](sweeps.md), [seeds after bundles](seeds-after-bundles.md), [seeds after format 3](seeds-after-format-3.md), [seeds after the gates](seeds-after-the-gates.md), [seeds at eeab0ac9](seeds-at-eeab0ac9.md), [seeds before 0.4.0](seeds-before-0.4.0.md), [seeds of format 2](seeds-of-format-2.md), [seeds that stall](seeds-that-stall.md), [replays after the gates](replays-after-the-gates.md) |
| Trials and second readings | [causes of open bugs](causes-of-open-bugs.md), [planted faults](planted-faults.md), [forcing moves, looks and mirrors](forcing-moves-looks-and-mirrors.md), [independent check of format 3](independent-check-of-format-3.md), [independent check of keepers and browsers](independent-check-of-keepers-and-browsers.md), [independent check](independent-check.md), [trial of bundles and holds](trial-of-bundles-and-holds.md), [trial of cards and page](trial-of-cards-and-page.md), [trial of the manual](trial-of-the-manual.md), [trial of the mount](trial-of-the-mount.md), [trial of the organisation](trial-of-the-organisation.md), [trial of transfers](trial-of-transfers.md), [trial of web links and drives](trial-of-web-links-and-drives.md), [second reading of keepers and ballots](second-reading-of-keepers-and-ballots.md), [second reading of late fixes](second-reading-of-late-fixes.md), [second reading of loosened checks](second-reading-of-loosened-checks.md), [second reading of overlapping moves](second-reading-of-overlapping-moves.md), [second reading of proofs](second-reading-of-proofs.md), [second reading of repeats](second-reading-of-repeats.md), [second reading of stores](second-reading-of-stores.md), [second reading of the storm of 2,000](second-reading-of-the-storm-of-2000.md) |
