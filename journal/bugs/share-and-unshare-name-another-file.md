# `share` and `unshare` take a path for another file than the user sees

**Found by.** The tester of clients and connectors, a model, by reading `share`.

**How it showed.** Without `run`, a user took a source's name out of a report and shared it. A colleague's unfetched edit clashed with
that, won the name in about half of the tries, and the link gave it. So it did with a colleague's unrelated new file of that name. After a colleague
had given a name to another file, `share` linked that one, and `unshare` said `done` about it.

**Cause.** Both commands read the news and then look the path up in the catalogue. Neither checks that the entry is the file that
was on the disk when the command was typed.

**Fix.** `share` hashes the file first. It refuses unless the entry has that content, or comes from it by edits that are shown to be
such. `unshare` also ends the links of the document that the disk has at the path.

**Cost.** `share` reads an unsaved file once more. It asks for a `sync` first if a colleague's editor has replaced the file since the last one.

**Tests.** The cases `share-gives-the-side-that-won-the-name`, `share-gives-file-that-took-the-name` and `unshare-names-another-file`.
