# Removed stores went on serving a link's old text

**Found by.** The tester of vaults and links, a model.

**How it showed.** With two of its three stores removed, a link gave withdrawn text in a third of its opens, even after
the file was deleted.

**Cause.** Keepers stopped renewing those copies and left them there, and `open` believed the first two answers.

**Fix.** Before each edition, keepers delete the copy from removed stores that answer. `open` waits 2 s for the other
stores' heads.

**Cost.** A silent store adds 2 s to `open`, and a silent removed one 5 s to each edition.

**Tests.** The case `removed-stores-serve-old-link`.
