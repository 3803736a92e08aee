# `revoke --member` left a device in under another name

**Found by.** The tester of news and membership, a model.

**How it showed.** A person had two names in two spaces. `revoke --member` took the shared device out of the second, left its sibling in and
said `done`.

**Cause.** A member's id counted only where the name matched too. A device that came by `invite --member` also went by the name that it had
typed itself.

**Fix.** The command names every device that stays with the owner of one that goes, says how to revoke it, and does not say `done`. It does
not revoke them unasked, since a device states its own tag and may have changed hands. A device that came by `invite --member` goes by its
member's name.

**Cost.** A second command for such a person.

**Tests.** The case of this name.
