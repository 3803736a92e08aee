# A link shows an edit of the text from before it was shared

**Found by.** The tester of clients and connectors, a model.

**How it showed.** A user took a source's name out of a report, shared it, and moved it to another folder. A colleague's offline edit of the
earlier text then arrived, and the link gave it, with the name. Without the move, the manual itself says that the side with the name is shown.

**Cause.** `followed` takes any live version at the link's last path. It does not ask whether that descends from the version that was shared.

**Fix.** `share` states which version it shared, in the form that a verdict has, so the last release still reads the space. A version
that does not come from that one is in doubt. A merge of the two is not. The simulator's checker wanted such a version shown, and now
accepts a link that is in doubt and stays with what was shared.

**Cost.** One more fact for each version that is shared, unless it is the file's first. Links that earlier versions made have none
until they are shared again, and none helps once the shared version has been replaced and freed.

**Tests.** The case of this name, and `link-shows-older-text-that-keeps-the-name`.
