# What put, get and delete cannot prevent

These are the arguments behind [the limits of `cut off` and `done`](../docs/design/security.md#limits-of-cut-off-and-done). A model wrote them, and none is machine-checked.
Each shows two histories that give a device the same answers and ask different things of it. The tests are in `crates/sim/tests/sim`.

## What a thief can name

A store serves whoever gives a name. A member that is to read an object without another device's help must be able to name it, so its thief can read, delete
and overwrite it until it has moved. Bytes that no device holds cannot be made again, and a record that nobody has read looks like one that was never put.

That holds for the saves of a device that has left. Waiting for a reader would not save them, since the thief can delete the content too. What can be had is a
true answer, and the device's tally gives it (`limit_a_thief_destroys_the_unread_save_of_a_device_that_has_left_and_done_says_so`).

It holds for admins that slept through a stolen admin's rotation, too. Its thief could delete the moved content as easily as the grants that lead there.

## A thief that can name a pickup

Whoever may cut a device off must be able to name its shares. So the thief of an admin or a sibling can copy them, wait for the revoker's last request, and put them
back. The revoker's answers are those of a true cut-off, and the disk opens. Copies that were never put back open it as well, once the same thief has the disk.

Such a thief can also delete that device's slow flag or waymarks. Hiding those from it would gain nothing, since it can give the device a whole new lease by
putting the shares back. It can as well delete the shares, and so lock the device out until that has moved them. A device that is off moves nothing, and
nobody else can, since only its disk has their key.

`limit_a_thief_that_can_name_anothers_pickup_puts_it_back_after_the_cut_off`, `limit_a_stolen_admin_locks_a_sleeper_out_after_done`.

## A second thief

A stolen device that is not revoked yet holds every key that the first one had. It can delete an old object before any look and put it back afterwards, or hand
it over directly. So no look makes the first `done` true against the two together. This does not excuse believing its word, and
[the revoker no longer does](bugs/revoker-takes-a-stolen-admins-word-for-the-move.md).

`done_is_withdrawn_once_a_device_that_called_the_move_finished_is_revoked_too`.

## What a thief can sign

A thief with a secret makes the very bytes that its owner would, and a store records neither who put them nor when. So whatever an honest holder must be able to
bring about alone, a thief can.

| the thief | the honest history that looks the same | test |
|---|---|---|
| raises the staleness bound | The store is that stale, and an earlier `cut off` would be false. Only a person knows. | `stolen-admin-delays-its-cut-off-by-a-staleness-bound` |
| raises a slow flag | The link is slow, and the device holds the long lease. The only other way is to wait that out in every cut-off. | `limit_a_thiefs_slow_flag_delays_its_cut_off` |
| removes the admin that removes it | Swap the two names. A rule that picks a side picks the thief in one of the two. | `the_kit_is_asked_for_when_a_revoked_admin_had_demoted_the_only_other` |
| upgrades the space | An admin has, and older programs must stop. | |
| adds a store that keeps what it deletes | The store is honest, and answers alike. It keeps only what the thief could have fetched. | |
| dates an accomplice back, before any remaining device has seen it | That device was let in then. So [`done` asks a person](bugs/later-admin-spares-a-backdated-accomplice.md). | `a_later_admin_asks_about_an_accomplice_that_a_stolen_admin_has_dated_back` |
| puts its request over that of an invite's first user | The first never asked. A second place would not help, since the code names it too. | `limit_a_changed_program_with_a_leaked_invite_puts_its_request_over_the_first` |
| erases a sponsor's word, or papers, that nobody has read | A stolen admin made that device up. An admin that is off may have the papers, so it is waited for. | `admins_that_all_lack_a_devices_papers_go_on_without_it` |
| appoints an admin and keeps the warden key from it | None is needed: nobody else that runs has the key. | `an_admin_that_was_denied_the_warden_key_reports_nothing_until_the_kit_has_cut_off` |

## A reader that knows only the thief

A sleeper or a kit that knows no later admin can ask only for names that follow from what it holds. The stolen admin can make up an admin of its own, see where that
one would put its word, and delete there. That fails only for a secret which the stolen device had used and forgotten before the theft, as the founder does with
[guideposts](bugs/stolen-founder-deletes-the-kits-grants.md). A kit from an earlier release shares no such secret with any device. For a sleeper, `done` waits by name.

`limit_with_no_guidepost_only_a_signpost_leads_the_kit_past_a_stolen_founders_grants`, `a_sleeper_whose_grants_are_erased_is_named_and_saves_nothing`.

## A request on its way

A request that has left cannot be recalled, and a store with no conditions cannot refuse it. Until it lands, every answer is that of a history without it.

## A store that goes back

A restored store answers exactly as it once did. A device that has seen nothing later cannot tell the two moments apart, and one that has can act only once it runs.
A store that is staler than declared, or is called destroyed, likewise answers as a sound one would for as long as it is asked.

## Arguments that failed

- *A stolen admin can lead a device to its own stores, as an honest one would.* The device can [still tell the others](bugs/sleeper-is-led-to-a-thiefs-stores.md).
- *A tally cannot come before `saved`.* It can, for a round trip and a put for each admin in every save. So the last second's saves are a known issue, and no limit.
- *A stolen admin's holds delay saves.* Holds exist for speed, and could go.
