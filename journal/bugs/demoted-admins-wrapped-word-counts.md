# In format 2, a demoted admin's word counted

**Found by.** The model that [wrapped remarks for format 2](format-2-lacks-fixes-that-rest-on-remarks.md), by reading. No release has this bug.

**How it showed.** The thief of a former admin signed a word on a restore, a sweep or a full look, and every updated device counted it. That could hold `done` up, or bring it too soon.

**Cause.** A wrapped remark is a holding, which any role may state. An archive keeps no epoch for it, so readers asked only whether its author had ever been an admin.

**Fix.** A reader withholds the pieces if the manifest's author is no admin in its epoch, or has dated it back, unless they make exactly one lesser remark. Its archives leave them out.
Refusing the manifest, as in format 3, would part these readers from older programs.

**Left.** An admin of an earlier release archives the pieces, and they then count. Its archive is the same as for an honest word from before the demotion, which must count.
Update every admin, or run `cranny upgrade`.

**Tests.** `in_format_2_a_demoted_admins_wrapped_word_does_not_count`, in the simulator, since it takes a thief who signs.
