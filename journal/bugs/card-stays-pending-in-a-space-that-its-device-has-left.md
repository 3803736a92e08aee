# A card stays `pending` in a space that its device has left

**Found by.** A tester of the changes to cards, a model.

**How it showed.** A laptop leaves one space by `travel` or `forget`, and its owner's tablet then joins that space. `card check` passes. `card use` destroys every key, but
says `pending` of that space and exits 75, however often the laptop has synced since.

**Cause.** A new device leaves word for each card of its owner's, since it may be the same computer set up anew. Only the card's device takes that back, and
only in a space that it is in. `card check` looks at no space that the device has left. Before that word was left, the card said `cut off`.

**Fix.** `card check` looks for that word in each space that the device has left, fails, and names `card new`. The card's `pending` stays: ignoring the word there would say
`cut off` of a laptop that was set up anew after its journey.

**Cost.** A check waits up to 10 s for stores that may be long gone. The device itself keeps nothing of that space, so its `sync` cannot warn. The word also stays on a home that is out
from before the device takes it back until the theft.

**Test.** The case of this name, which failed before the fix.
