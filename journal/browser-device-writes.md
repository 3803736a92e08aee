# A browser's device that saves and revokes

**Problem.** The [first step](browser-device-seams.md) could only read. A trial had saved over the newest version, so it could replace an edit unseen. It said "Safe"
during an upload, listed no conflicts, and failed on `Restore`, `Settle`, `Share`, `Lock` and `Travel`.

## Files by request

| choice | why, and what lost |
|---|---|
| An edit of an overtaken version is saved against that version | Both stay, as in a folder. A refusal would leave her text in a tab alone |
| A move or a deletion of one is refused | Nothing of hers is at stake |
| A folder names no versions. The question counts them, and exactly those go | A page would have to list every file to name it |
| The worker is handed the files. A socket's client is asked for them, into memory | `Source` may not wait, and a stalled tab would hold a thread that other saves need. Hence 256 MiB there |
| A download is replies, each followed by `CaughtUp` | A port for each download needs a second protocol, and leaves the local page out |
| A job remembers that its manifest is signed | A plain retry would save it twice |

`past/` is one text for both kinds of folder. The steps on a disk are in `past/on_disk.rs`, or skipped at run time, so Linux tests take the browser's path.
With no disk, an old version passes through memory. Conflicts come from one reading of the catalogue, 2.4 s for 750,000 documents, and then from the news.

## The rules

| rule | how | seen to fail without it |
|---|---|---|
| Saved means acknowledged | No spool. `Editor` counts what is under way | `rules.test.js`, `edits.rs` |
| A sleep is a crash | Both leases lose the 250 ms that go unseen | `browsers.rs`, for the read lease only |
| Requests queue in Rust | A put is dropped with its lease | `rules.test.js` |
| Anything may be sent twice | Each deletion counts as unanswered, so a sole store's moved blobs stay for 16 minutes | both |
| It volunteers for nothing | No crew, bundle or vaulting, and the last turn as a relay. Storage that may be evicted takes no deposit, so its admin leaves the move to another | `browsers.rs`, but for vaulting |
| Each start is a boot | As before | `rules.test.js` |
| No plain text | A download is declared first. A lock needs a passphrase | `rules.test.js`, `edits.rs`, for the declaration |
| Puts carry a checksum | If the first fails with it and gets through without, it is left out for a minute. A get with the header would prove nothing, since a CORS rule may differ by method | `rules.test.js` |

The guards were taken out together, in one build. `cranny-lab sim --browsers` passed seeds 0 to 623. There a put or a deletion that would land late is answered first.
Eviction is a script, and is not drawn.

**A wrong guess.** The pool of storage handles grew before each join. While it grows, it refuses to list or remove a file, and a dozen paired spaces outran it. It now
has 40 spare from the start, for about 20 new spaces in one run.

## Figures

`crates/web/tests/measure.js` on the `site` profile, which took 9 minutes to build: Chromium with no driver, MinIO on loopback, S = 0. The load was 50 to 120 on
32 cores, so times are high. The trial's are from another day. This build still had 8 spare handles.

| | trial | now | target |
|---|---|---|---|
| WebAssembly, gzipped | 6.7 MB | 5.9 MB | 5; at most 7 |
| a later start, until files are listed (six) | | 0.33 to 0.41 s | 1.5 |
| 100 MB up (six) | 2.9 s | 3.1 to 3.6 s | 2 |
| 100 MB down (six) | 2.3 s | 2.0 to 2.3 s | 1.5 |
| 1 GB up; down; WebAssembly memory (two) | 40 s; 29 s; 90 MB | 30 s; 20 s; 78 MB | 120 MB |
| 750,000 documents: join; search (one, storage in memory) | 36 s; 2.1 s | 51 s; 2.2 s | 20; 1 |

In transfers the worker spends 68% of its time on AES-GCM, 10% on BLAKE3 and 5% on the new MD5. Skipping normalization for ASCII paths gained nothing that shows.

## Next

1. Seal and open blobs with WebCrypto, which has the processor's AES. By that profile both transfers would meet their targets. It is asynchronous, so `Layout::seal`
   and `open` must hand their keys out, and that needs a second reader.
2. Profile the large join, and the search.
3. Restore a large file a part at a time.
