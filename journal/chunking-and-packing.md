# Cutting files, and packing them into blobs

## The problem

A small edit should send little, many small files should cost few requests, and a store should not
be able to tell a known file by its sizes. These pull apart. Cuts chosen by content give the first,
but two papers of 2025 recover the chunker's key from chunk sizes in five backup tools (see
[research](research.md)).

## The options

The present design was written first, and the two rivals were then built from it, to measure what it
buys. Both are in commit d1091f7, on top of d661156 (fixed cuts) and c8d72b5 (no packing). Each
figure is one run of `cranny sync` or `cranny get` against `cranny-lab store --latency 40ms --log`.
Requests and bytes come from that log. The machine was busy, so the times are rough.

| 1 KiB inserted in the middle of 512 MiB | requests | sent | time |
|---|---|---|---|
| Cuts every 1 MiB | 80 | 273 MB | 0.85 s |
| Cuts by content | 16 | 0.74 MB | 0.96 s |

| 20,000 files, 270 MB | up | down | one file on demand |
|---|---|---|---|
| An upload for each file | 20,033 requests, 321 MB, 9.5 s | 20,059 requests, 8.9 s | 33 kB, 0.22 s |
| Packed into 1 MiB blobs | 281 requests, 273 MB, 2.1 s | 307 requests, 1.5 s | 1.05 MB, 0.24 s |

Fixed cuts are no slower on loopback, but send 370 times as much. Packing costs a whole blob for one
small file, and a blob is freed only when all its files are garbage. It also divides the requests of
every later move by 70, and hides the size of each file.

## Why a plain keyed gear hash is enough here

The proved remedy for the attack passes the rolling hash through AES, and Borg measures it at a
quarter of FastCDC's speed. It was not built, because here a store sees no chunk size: chunks lie
end to end in a stream, and the stream is cut into blobs of one size. What is left to see is the
padded length of an upload. For an edit that is the size of the changed chunks, to four significant
bits, so each document has a cut table of its own. A file that an adversary planted then says
nothing about where another is cut.

Padding each stored object is not enough. A large file's last blob can be a few hundred bytes long,
and its padded size would then give the file's size to within 64 bytes. The stream is padded instead.

## Sizes

Chunks are 512 KiB to 2 MiB. The cut search is the one stage that cannot run in parallel within a
file, and it skips the first 512 KiB of each chunk, so it reads about a third of the bytes.

Files under 2 MiB share 1 MiB blobs. Files of 16 MiB or more have an upload each, in 4 MiB blobs, or
8 MiB where they are sharded. Those between, such as photos, share large blobs when a save holds
16 MiB of them. Otherwise an archive of photos would have been kept as three copies.
