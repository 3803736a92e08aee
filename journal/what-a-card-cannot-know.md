# What a card and a link cannot know

**A thief's records.** A card learns of later spaces only from its device. A thief with the disk produces the very bytes that the device would, and stores record neither time nor
author. So no rule on the card's side can refuse a false sheet, or a server of the thief's, and still accept a true one.

Asking the holder before any host that is not printed on the card was considered, and not built. The holder knows no more than the card. The question would stand before every cut-off from a
space on another provider, in an emergency, and a missed check-in has nobody to ask. A holder who must hide their address can use a proxy.

**A credential that opens another store.** Put, get and delete can be tried only at a known address, and nothing lists the addresses that a credential opens.

**The page on a printed card.** Paper cannot be changed when its device joins another space. Covering no later space would undo what a card is for.

**An erased announcement.** Whoever can name an object can delete it. If nobody had read the announcement, nothing tells that card's request from a stranger's.

**Stores that are gone.** One that does not answer may keep its shares, so `pending` is the true answer. An admin's `store destroyed` and `revoke` end it. The same holds for a second use on
full stores that are not the card's own and took no notice: they answer as an empty folder does.

**A replaced and renamed file.** If an editor replaces a shared file and it is renamed before a save, the folder has a new name, inode and content. A deletion beside an unrelated new file
leaves the same, and a link must then stop.
