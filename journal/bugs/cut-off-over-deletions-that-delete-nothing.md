# `cut off` came over deletions that deleted nothing

**Found by.** The tester of moves, a model.

**How it showed.** On a MinIO that kept objects from a time of versioning, the revoked laptop fetched a document after `cut off`.

**Cause.** An object that was served again was deleted again, but only fresh names were read back.

**Fix.** It is asked for again too. Shares that are served keep the revocation `pending` until the old epochs are empty, and a card from ending. An object that is never seen absent makes its store a suspect, which holds back `done` until a full sweep finds none. The end of a link, a recall and the clearing of a removed store fail on one.

**Cost.** A thief who puts shares back delays `cut off` until the move is over. One who is quicker than every look holds `done` until the credential is cancelled.

**Tests.** The case `cut-off-over-deletions-that-delete-nothing`.
