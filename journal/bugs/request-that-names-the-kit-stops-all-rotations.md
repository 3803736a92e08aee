# A request that named the kit stopped every change of keys

**Found by.** The simulator, against a thief (`thief` 991000789 at `f151cae`).

**How it showed.** A stolen writer published papers with the kit's identity and a revoked device's tag. The admin took them for another
entry of that device, and asked to revoke it. No rotation could, so all saves queued and no revocation finished, for good. A
stolen admin got the same by naming the kit itself.

**Cause.** Papers that no sponsor had signed counted as an entry. And a request counted whatever it named, although the keys are
clean only once a rotation has put out all that are named.

**Fix.** Only a sponsor's papers are an entry. A request counts only for a device that the chain has or that asks for entry, and
never for the kit. The papers of a waiting joiner can no longer be shadowed by a thief's either.

**Cost.** A device that has read a request, and neither its target's papers nor its admission, saves on until it reads one or the keys change.

**Tests.** `a_request_to_revoke_the_kit_or_nobody_stops_nothing` and
`papers_with_a_revoked_devices_tag_and_no_sponsor_are_no_entry_to_revoke`. The stock program signs neither, so there is no case.
