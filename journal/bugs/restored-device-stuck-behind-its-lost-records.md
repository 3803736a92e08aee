# A restored device never saved again behind its own lost records

**Found by.** The simulator, against a thief (`thief` 880157 and 880162 at `8e70558`, 773000177 at `a48eb19`; all three replayed with this cause).

**How it showed.** A device was restored from a backup, and a thief had erased some of its later manifests or their archive. It saved
nothing more, its revocations stayed at `cut off`, and its manifests after the gap were never shown. Only the last admin asked for the kit.

**Cause.** A device writes only once its own chain is whole, and nobody was left to fill the gap.

**Fix.** After five minutes it signs empty manifests under the lost numbers. The later ones then apply everywhere. That is a fork like a clone's, so the
true ones count too if a sleeper brings them, and they are not taken for a running twin's. The whole gap is filled first: a reader that has the archive
ignores any other manifest under an archived number. `OwnHistoryLost` is gone.

**Cost.** One put for each lost manifest, and one row in the home. Nothing new on the stores. What the lost manifests held stays lost.

**Tests.** The case of this name, and `a_restored_last_admin_goes_on_past_its_entries_that_a_thief_erased`, which used to expect the call for the kit.
