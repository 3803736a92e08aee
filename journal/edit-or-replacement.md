# Telling an edit of a shared file from its replacement

**Problem.** A link must show edits, and never a file that was moved over its own. Once an editor has saved by way of a new
file, the disk no longer says which happened. The folder takes it for an edit unless it finds a likelier source among the
files that have vanished. That errs both ways: the source may be missing from the list, and an unrelated file may be the
more alike.

**Options.** None of these has been built or tried.

- More candidates: files whose names were used again, that a colleague deleted, or that are now ignored. Each also lets
  more ordinary edits end a link, as in `deleting-another-file-ends-link`, and a file that never synced is on no list.
- Turn the burden of proof around. A new file continues a linked document only if its content is shown to come from the last
  version, whatever else has vanished. That needs no candidates. But office files have only their styles in common from one
  save to the next, as unrelated ones do, so they must be unpacked. A picture or PDF that is exported again has no proof.
- The same, but without proof the link keeps its last version, `status` says so, and `share` lets it go on. A wrong guess
  then neither leaks nor ends a link. It needs a mark on the version that every keeper heeds.

**Decision.** The last is the one to build, and the list of candidates is not widened meanwhile. Only two misreadings of inodes
are mended: `link-shows-file-moved-over-it-before-attach` and `link-shows-file-moved-over-it-on-remounted-exfat`.
