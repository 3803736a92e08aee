# The static page

A link needed the Linux program and carried the bucket's key. A card needed a computer with Cranny on it, on the day that its owner's had been taken.
[The manual](../docs/guide/static-page.md) has the result. Times here are from single runs on a shared 32-core machine, unless they say otherwise.

## How much Rust runs in the page

A trial had the engine run in Chromium over some twenty lines of JavaScript that signed and fetched. That took a 404 for absence, and never tried whether a store undeletes.
A card's `cut off` rests on exactly those judgements.

| option | cost |
|---|---|
| a small store client for the page | a second copy of the rules for what an answer proves: the witness object, S3's two kinds of 403, the trials |
| hand `cranny-store` a clock and a transport | a parameter in every layer of the client, for one caller |
| **build `cranny-store` for WebAssembly** | `http/browser.rs`, a few `cfg` lines, and `cranny-browser`, which stands in for tokio under its name |

The last was built. Code in `store` or `engine` that reads the system's clock now compiles and then panics in a page, and only the browser tests notice.
`format` needs a second AES-GCM library there. The page is 1.05 MB, with the WebAssembly gzipped inside it.

**A browser hides headers.** The trial of undeleting reads `x-amz-version-id`. If a bucket's CORS rule does not expose that, the trial asks for the version `null`, finds nothing,
and the page says `cut off` of a bucket that keeps every deleted key. The test shows this when the guard is taken out. A page cannot tell hidden from absent, so the rule
must expose `Access-Control-Expose-Headers` itself. Without that the card still deletes, and says `pending`.

`cranny serve` answers CORS only if it has a token. Otherwise any website that its computer visits could fill it.

## What a link for a browser is

| option | why not, or why |
|---|---|
| a pinned link with a pass, and another kind for folders | Keepers would renew passes and pin a folder's every version. Two paths to test. |
| **always a snapshot, which is put once** | Keepers only end it. The pass takes a name of the unused second edition, so ending, sweeping, `done` and the cracker needed no change. |

The price is that a lost copy is not put again, and a new version needs a new link. A crash just after the record is saved leaves an empty link in `status` until it expires.

A folder is packed as a ZIP file by its sharer, without compression, and the pass says where each file lies. So no reader unpacks anything, no path can escape,
and the page fetches one file by its parts alone. With an index and files end to end, both readers would have needed a ZIP writer.
The library drops all before a colon in a name, as a drive's letter, so `:` and `\` are escaped. Files are read 16 MiB at a time across their boundaries, since small ones share blobs.

| | share | download in Chromium, on loopback |
|---|---|---|
| 20,000 small files | 1.9 and 2.4 s | 0.2 and 0.3 s |
| one file of 1 GiB | 7.5 s twice | 39 and 52 s |

That is about 25 MB/s. Parts are fetched and decrypted in turn, and where the time goes was not profiled. WebCrypto would be a second way to open objects, and was not tried.

## Expiry

S3 signs for a week at most, so the sharer signs every week in advance. Counting weeks back from the expiry makes the last one end exactly then, and a link needs no other date.
On `cranny serve` its code has 352 characters for 7 days and 915 for 90. A holder tries each week until the store accepts one, so a phone with a wrong clock still works.
MinIO accepts a signature in its second week. No hosted provider was tried.

## Who names the page

Whoever chooses the address can read all later links, so a stolen admin's choice must not outlast its revocation. Taking the highest rank would let a thief take the highest there is.
Falling back to an earlier address could send links to a domain that has lapsed. So each address lists those that it replaces, and counts only while its author is an admin.
The cost is that revoking an honest author's laptop also unsets it. A card covers several spaces, and gets an address only if those that name one agree.
An admin of any of them can therefore steer a new card's QR code, where the others name none. `card new` prints the address.

## Shipping it

| option | why not, or why |
|---|---|
| commit the built page | 0.75 MB of history for each change to the engine, or else a stale page |
| build it in `build.rs` | `cargo install` would need the WebAssembly target, clang and Node |
| **a file in the packages, beside the program** | `cargo install` has no page, and says how to build one |

The views reuse the local page's modules and styles, which esbuild joins. A rebuild first took 323 s, nearly all on one core. Leaving the engine unoptimised until it is linked,
when most of it has been dropped, and splitting it into 16 units made that 126 s, for a page 3% larger. In CI it is built beside the programs.

## The local page's slow lists

`measure.js 200000 2`, development builds of 39186df2 and 958c800e side by side, median of five in ms:

| | before | after |
|---|---|---|
| deleted files, of which there are 2,000 | 418 | 264 |
| a file's history | 15 | 29 |
| search for one file | 229 | 368 |

History had an index already. Deleted files now have one, which the first listing fills by a scan. It gains less than expected: reading each deleted document's history remains,
though that grows with the deletions and not with the space. Search was not changed, and why it is slower in the later build was not traced. It still reads every path, since it finds any part of a name.
An index of trigrams would add dozens of rows for each file on every device.
