# stopping-image-cannot-end-a-fork

**Found by.** The simulator (`both --lenders` 2703700161 and 2703700169), traced at c26adba8 by a developer, a model.

**How it showed.** Two images of an admin each signed a rotation under one number. A save of one stayed on its disk. In the first run that image never stopped.

**Cause.** An image that knew of its twin signed no record, and a device in a fork of the chain puts nothing. In the first run the other admin never heard of that side, so no reset came. In the second the image stopped with its side unpublished. Its twin's reset took that epoch in, but a closing already
[covered those numbers](done-misses-the-link-of-an-image.md). Reading the code showed a third case: a device that had followed an image which then went never looked at its grant again.

**Fix.** An admin that is stopping follows its own latest grant, which may lead to its twin's epoch. It signs the reset itself, after a random pause (`admin/twins.rs`). A device reads its grant again while older epochs stay open: at its start, 2S + 10 s after a change of keys, and every ten minutes.

**Cost.** Two gets each time.

**Tests.** `images::an_image_on_its_own_side_of_a_fork…` and `images::a_device_leaves_the_epoch…`. The build of `both` 7700055, where a copy also ran on, was not kept, so that run is still untraced.
