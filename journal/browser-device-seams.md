# The seams of a device in a browser

**Problem.** A trial had run the service, the engine and SQLCipher in a browser's worker. It got there with 231 lines of stand-ins for `platform`, a
mount that did nothing, and a folder that asked at each step whether it was WebAssembly. [Stand-ins answer wrongly and say nothing](other-systems.md), and
none of that could be tested without a browser.

## A home's files

`HomeFiles` has read, replace, remove and list, and four more that the callers turned out to need: the size of a file, the room that is left, the removal
of a directory, and a mark that differs in a copy. One atomic `replace` would have been smaller. But it would have added two syncs to each note of a
charge, and a draft to each deposit on a disk that is nearly full. So a caller names its `Care`, and Linux keeps its syncs and renames as they were.

SQLite does not go through it. In a browser it has a file system of its own, and `HomeFiles` only lists and removes its files. The latches and the handover stay
plain files: they speak to other processes, which a worker has not.

## No directory

| way | why not |
|---|---|
| `Session::folder` as an `Option` | It is the truest type, but about 80 calls would each handle a case that the list of requests already rules out. |
| a field in the device file | It changes a stored format for something unfinished. |
| an option or a variable | Every process on that home would need it, and one that lacked it would attach a directory. |
| **an empty file `no-directories` in the home** | Chosen. A browser writes it at its first start, and a test before `init`. |

A space that has been attached keeps its directory, whatever that file says. Such a device serves only the requests in `workflows/bare.rs`, on Linux too.
`Status` is not among them: it would list no conflicts.

WebAssembly gets neither `platform` nor `mount`, and of `folder` only the values, the history and `Bare`. No stand-in remains, but for four answers that
are true there: `Bare` follows nothing, holds nothing, transfers nothing and has no events. The price is `#[cfg(unix)]` on single lines of `device` and
`service`. Some code that uses `std::fs` still compiles there, and finds nothing: the choice of a paired space's folder is one.

## What this step did, and did not

The [next entry](browser-device-writes.md) has the rest. `crates/web/tests/life.test.js` runs in Chromium. The device only reads: no request saves, invites or revokes yet, and there are no screens.

| rule | state |
|---|---|
| Saved means acknowledged | Nothing saves a file yet. |
| A sleep is a crash | The worker ends if the two clocks move 250 ms apart. Tested. Leases are not yet shortened by those 250 ms. |
| Requests queue in Rust | One, three and two connections for each origin. Tested. The end of a put whose lease is lost is written, and not tested. |
| A put or a deletion may be sent twice | Not done: `resent_deletions` is still 0 there. |
| A browser volunteers for nothing | Not done. It does a device's duties, and an admin's if it is invited as one. |
| One tab holds the device | A Web Lock. Tested. No tab offers to take over. |
| Each start is a boot | `whereabouts` is drawn at each start. Not tested, since nothing saves. |
| No plain text in storage | Tested for a title and a content. No passphrase, lock or download yet. |
| No document is rendered; the host is trusted; eviction | Not done. |

The trial's put took a connection and then waited for its lease. Three such puts of control objects would hold up the renewal that they wait for, so a put now
waits first. That is from reading, and was not seen.

Only the `dev` profile is built: 35 MB. Its libraries took over three minutes on a saturated machine, so CI builds them beside its other programs. The test takes 25 s.
