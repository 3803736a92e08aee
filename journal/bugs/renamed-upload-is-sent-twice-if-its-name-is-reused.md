# A renamed upload was sent twice if its name was reused

**Found by.** The tester of the folder, a model.

**How it showed.** 83 MB crossed the line for a film of 40, which also went into another file's history.

**Cause.** At the upload's end both paths were examined with no survey, and only a survey sees that a file has left its record.

**Fix.** Those paths are surveyed first.

**Cost.** None.

**Tests.** The case of this name.
