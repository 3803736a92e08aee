# `share` and `unshare` take a path for another file than the user sees

**Found by.** The tester of clients and connectors, a model, by reading `share`.

**How it showed.** Without `run`, a user took a source's name out of a report and shared it. A colleague's unfetched edit clashed with
that, won the name in about half of the tries, and the link gave it. So it did with a colleague's unrelated new file of that name. After a colleague
had given a name to another file, `share` linked that one, and `unshare` said `done` about it.

**Cause.** Both commands read the news and then look the path up in the catalogue. Neither checks that the entry is the file that
was on the disk when the command was typed.

**Fix.** None yet.

**Tests.** The cases `share-gives-the-side-that-won-the-name`, `share-gives-file-that-took-the-name` and `unshare-names-another-file`.
