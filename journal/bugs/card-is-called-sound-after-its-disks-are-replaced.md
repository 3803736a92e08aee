# A dead card was called sound after its stores' disks were replaced

- **Found by:** a model, as a tester of the operator's tools.
- **How it showed:** Three disks were replaced in turn, and the laptop synced after each with no warning. After its theft the card said `pending` of one space, and knew nothing of the other.
- **Cause:** Nobody can copy a card's log to a new disk, since only the card can name its records. The device asked only for the latest receipt, on any store. A record that was written after the first new disk hid the loss.
- **Options:** The device could keep watching the oldest receipt that it knows, with no new mark. But one stale answer would move that watch to a later receipt.
- **Fix:** A card now has a receipt for its first record, which an older card gets at its device's next look. Once two of three stores lack it, the device warns and sends every sheet anew, so the card finds each space again.
- **Cost:** One more get on each of the card's stores at each look, and one more mark in the device's stub.
- **Left:** The old records stay lost, so that card says `pending` until a new one is printed. An older card that had lost its first records before the update is not noticed.
- **Test:** The case `card-is-called-sound-after-its-stores-disks-are-replaced`.
