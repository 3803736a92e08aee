# A file too large for the disk kept out those that fit

**Found by.** The tester of stress, a model.

**How it showed.** With 34 MB free, a 60 MB video kept a 5 MB report out for ever, was downloaded on every try, and
filled the disk for other programs.

**Cause.** On ext4, a reservation of blocks that fails keeps every free block, and its error was dropped. Only rounds
that count compared sizes with the free room.

**Fix.** A job shares the free room among its downloads of 2 MiB or more, smallest first, and those that get none are
not begun. A reservation that fails all the same gives its blocks back at once.

**Cost.** A disk that compresses is not given a file larger than the room that it reports.

**Tests.** The case `file-too-big-blocks-files-that-fit`.
