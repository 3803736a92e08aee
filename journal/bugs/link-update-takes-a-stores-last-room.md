# A link's update took the store's last room, and never ended

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The store took the new parts and refused the head as full. The link went on giving the old text.

**Cause.** The old parts, whose deletion would have made room, were deleted only after the head.

**Fix.** A head that is refused for want of room is put again after those deletions.

**Cost.** On a full store the link gives nothing in between.

**Tests.** The case of this name, which failed before the fix.
