# A note in a mount waited for the download of a renamed video

**Found by.** The tester of the mount, a model.

**How it showed.** On a slow link nothing was saved for minutes.

**Cause.** A rename is in the lane of small files, and fetched its bytes there when the stores could not lend them.

**Fix.** The draft only notes that it needs a body. The lane of its size fetches that.

**Cost.** None.

**Tests.** [`note-in-mount-waits-behind-a-renamed-video`](../../tests/cases/mount/note-in-mount-waits-behind-a-renamed-video.py).
