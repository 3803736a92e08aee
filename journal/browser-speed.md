# A browser's transfers, large joins and size

The [first figures](browser-device-writes.md#figures) missed five targets. These come from the steps of `crates/web/tests/measure.js`, with old and new builds in turn on one
space: Chromium with no driver, MinIO on loopback, S = 0, storage in memory. The load was 30 to 65 on 32 cores, so single runs vary by a third.

| | before | after | target |
|---|---|---|---|
| 100 MB up (nine): median; range | 3.1 s; 2.7 to 4.3 | 2.2 s; 2.0 to 2.8 | 2, missed |
| 100 MB down (nine) | 2.2 s; 1.8 to 2.7 | 1.1 s; 1.0 to 1.5 | 1.5 |
| 1 GB up; down; WebAssembly memory (one; before is from the earlier entry) | 30 s; 20 s; 78 MB | 22 s; 11 s; 69 MB | 120 MB |
| a later start, until files are listed (nine) | 0.24 to 0.36 s | 0.38 to 0.55 s, untraced | 1.5 |
| 750,000 documents: join | 49, 71 s | 42, 50, 55 s | 20, missed |
| their search | 2.1 to 3.8 s | 1.7 to 2.8 s | 1, missed |
| WebAssembly, with `gzip -9` | 5.84 MB | 5.50 MB | 5, missed; at most 7 |

## WebCrypto for blobs

Software AES was 68% of a transfer. WebAssembly's SIMD has no AES instruction, so blobs now go through WebCrypto, which `Runtime::cipher` offers. By itself that gave 1.7 to 2.4 s up and 0.8 to 1.1 s
down, in three runs. An upload has since gained [a last reading](browser-last-words.md).

The stored bytes are the same, and only an object's own key leaves the program. WebCrypto reports a wrong tag and its own failure alike, so the program's cipher decides after any failure.
A browser that is short of memory therefore blames no store. WebCrypto's copies of a blob lie outside WebAssembly's memory, and were not measured.

What is left of an upload, on its one thread: reading the file 19%, handing it to `fetch` 16%, BLAKE3 13%, handing it to WebCrypto 12%, MD5 9%.

## The join and the search

By a profile of the `dev` build, the database's writes are 73% of a join, and folding is 60%. Within those, calls to the browser's storage are 32% of the join, and SQLCipher in software 29%.
SQLCipher cannot wait for WebCrypto. A search spends 66% on reading and decrypting blocks.

| tried | result |
|---|---|
| gathering adjacent writes into one call, by a patch to the worker | 39, 41 and 59 s, against 42, 50 and 55. Not kept: a full quota would be reported after SQLite had been told that the write was made |
| reading the clock at each 16th row of a search | Kept. Its gain is within the noise |

## Size

| tried | gzipped |
|---|---|
| SQLite without FTS5, R-trees and JSON, in one build with WebCrypto and the day's other code | 5.86 MB. Its own gain was not measured |
| then **functions sorted by name**, so that a generic's copies lie within gzip's window | 5.49 MB. Kept |
| that, with similar functions merged | 5.46 MB |
| that order, after `wasm-opt -Oz`, which took 5 minutes | 5.48 MB |

The engine is 2.3 MB of it, and SQLite with zstd 0.5.

## Next

1. A join that writes each row once, in place of repeated folds. Nothing smaller reaches 20 s.
2. A search over a compact list of paths, without the rest of their rows.
3. Leave out of a browser's build what the engine never does there, such as lending and bundling.
