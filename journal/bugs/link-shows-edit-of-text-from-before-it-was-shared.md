# A link shows an edit of the text from before it was shared

**Found by.** The tester of clients and connectors, a model.

**How it showed.** A user took a source's name out of a report, shared it, and moved it to another folder. A colleague's offline edit of the
earlier text then arrived, and the link gave it, with the name. Without the move, the manual itself says that the side with the name is shown.

**Cause.** `followed` takes any live version at the link's last path. It does not ask whether that descends from the version that was shared.

**Fix.** None yet.

**Tests.** The case of this name.
