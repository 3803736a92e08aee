# A card says `cut off` of a new home under other names

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A laptop starts anew under another device name and in another folder. Its old card says `cut off`, and the laptop syncs on.

**Cause.** A new home knows its predecessor only by the names or by the folder's marker.

**Still open.** Nothing in the new home tells it from another computer of the same person. No fix was tried.

**Tests.** The case of this name, which is expected to fail.
