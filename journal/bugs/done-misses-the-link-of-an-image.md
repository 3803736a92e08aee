# done-misses-the-link-of-an-image

**Found by.** The simulator (`both` 2703600415 at c26adba8). A developer, a model, showed a second way on the real programs.

**How it showed.** A revoked device's link still opened after `done`.

**Cause.** Readers skipped any entry whose sequence a closing covered, though that closing held a twin's manifest under it. Saves went the same way. Or the twin overwrote the link's record just after the link was put.

**Fix.** An entry beyond the length that the closings give its log counts, and shows a fork. A sharer reads its record back after 2S + 3 s, and only then puts the link.

**Cost.** A new link takes 2S + 3 s longer. An update does not. Another keeper that has read the record may put the link sooner, and forwards the record once it sees the fork.

**Tests.** The case `done-misses-a-link-whose-record-an-image-overwrote`; `seats::done_covers_the_link_of_an_image…` and `images::a_save_is_seen_although_an_archive…`. `TwinOverwrote` no longer excuses a link.
