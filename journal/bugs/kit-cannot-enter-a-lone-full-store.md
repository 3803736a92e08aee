# kit-cannot-enter-a-lone-full-store

**Found by.** The model that fixed [kit-cannot-enter-full-stores](kit-cannot-enter-full-stores.md), as what that fix leaves.

**How it showed.** With its only store at its quota, `recover` exits 75 and restores nothing.

**Cause.** A recovery must put about 53 kB, and makes room only from third copies.

**Fix.** It is open. Whatever else the kit could delete there is the last copy of something that it cannot prove to be garbage. An
object that each space keeps in reserve would help from then on, and was not built. It would be a new kind of stored object, which
every move, sweep and removal of a store has to know, and it helps no space that is full already.

Making room from records alone was measured, and cannot work. In the case, all that is not content comes to 10 kB. With 16 kB of room the
recovery still fails, and with 64 kB it passes. A fix is possible, but is a new feature: the reserve, or a recovery that only reads. That
one was not built either. Its files would belong to no device, so `exposure` and `travel` would miss them, and a later `recover` would publish them as new.

**Tests.** The case `kit-cannot-enter-a-lone-full-store`, which is expected to fail.
