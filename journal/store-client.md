# The store client and the stand-in server

## A client driven by its caller

The engine needs two things of a store client that stock HTTP clients do not promise. A get must
send nothing once its future stops being polled, because that is how a lapsed lease stops a device.
A put must never be sent twice, because a second put of a pickup share could undo its deletion.

| option | why not, or why |
|---|---|
| reqwest, or hyper-util's pooled client | Each connection is a task of its own, so the caller does not control when a queued request is written. |
| opendal, object_store | They add their own retries and credential look-ups, and map statuses before we see them: an HTML 404 reads as "not found". |
| hyper's connections, polled by the request's own future | Chosen. It costs a pool of 70 lines. TLS, proxy handshakes and S3 signing still come from libraries. |

The first two were ruled out on those grounds and not built, so there is no speed comparison.

Closing the connection of a dropped get would be simplest. But every quorum read drops its slowest
get, so each would pay for a new TCP and TLS handshake. A dropped get therefore hands its connection
to a task that may read and may not write.

## Which "not found" to believe

S3 says 403 `AccessDenied` both for a missing name and for a key that has lost its rights. A WebDAV
404 looks the same from a gateway whose back end is down. A false absence can hide a manifest, and a
false deletion can end a revocation early.

Each such store holds one known object, and a doubtful answer counts only if that object is served
afterwards. Remembering a good check for a few seconds would save requests, but in those seconds an
object of any age could read as absent, which no staleness bound covers. So the check always starts
after the doubtful answer, and concurrent requests share one. The price is one more get and one more
round trip for each batch of misses on WebDAV, on rclone, and on Amazon with a key that cannot list.
Plain stores, MinIO and SeaweedFS give unambiguous answers and pay nothing.

## Consumer drives

opendal has the three big drives, but each user would have to register an OAuth application, and
its endpoints are fixed, so none of it could be tested here. rclone already has the login flow.
`rclone serve webdav` caches directory listings. `rclone serve restic --stdio` looks up single names,
opens no port and ends with its parent, so that is what runs. Only named remotes are accepted,
because URLs arrive in invites and rclone's inline settings can run commands.

## The server's puts

Objects are plain files, so that a deletion really frees the bytes and a test can wipe, copy or
corrupt a store with ordinary tools. Concurrent changes to a folder share one sync.

The guess was that syncs would dominate a put. `perf` showed 40% of all samples in `osq_lock`
instead: 64 disk threads were spinning on the kernel's directory and rename locks. Making them take
turns on a sleeping lock gave this, with `cranny-lab load --time 2s --devices 500` on a busy 32-core
machine with ext4, two alternating runs each:

| | processor time a put | puts a second |
|---|---|---|
| kernel's locks | 11.4 ms, 16.9 ms | 1,104, 742 |
| taking turns | 0.9 ms, 1.3 ms | 1,686, 1,094 |

Taking turns did not win everywhere. One run that only overwrote existing names fell from 2,723 to
906 puts a second, though it used 1.4 ms of processor time a put instead of 3.4 ms. What remains is
the file system's: on tmpfs a put takes 0.19 ms, at 12,800 a second.

These are the figures of one stand-in store with two threads, under `cranny-lab load --time 3s` (2,000 devices on loopback, 512-byte
objects), on a shared 32-core machine with ext4:

| request | a second | processor time in the store | in the client |
|---|---|---|---|
| get, present | 91,000 | 21 µs | 32 µs |
| get, absent | 120,000 | 16 µs | 27 µs |
| durable put (`--time 2s --devices 500`) | 1,100 to 2,900 | 0.9 to 2.2 ms | 0.1 ms |

## Slow links

Through SOCKS5 with a 1.5 s round trip, a new connection costs three round trips before its first
request. At first a request that found no idle connection waited for its own new one, a dropped
request threw its half-open connection away, and spare connections closed after 5 s. Now a request
takes whichever connection is ready first, a half-open one finishes opening, and one that was slow
to open is kept longer. One run each of the SOCKS test, with timers added, on a busy machine:

| step | before | after |
|---|---|---|
| `join` | 42 s | 34 s |
| first `sync`, one file each way | 44 s | 30 s |
| `sync` with nothing to do | 29 s | 17 s |
| save to file on the other device under `run`, four saves | 35, 12, 7, 9 s | 10, 9, 4, 6 s |

## Thin links

Windows first started at 64 requests of any size, which suits a fast link. On a link shaped to
1 Mbit/s (`tc qdisc add dev lo root tbf rate 1mbit burst 16k latency 300ms` in a network namespace,
three stores, one 150 MB file), that sent over a hundred 4 MiB puts at once. In 200 s, 140 of them
failed and none was stored. A window that adapts on completions learns nothing if nothing completes.

The first guess was that our own minimum speed cut them off. Sharing that minimum among slow requests
changed nothing: 136 failed. The puts were starving one another. So large transfers have windows of
their own, which start at 4 and gain 32 slots for each transfer that ends within half a second. On
the same link no put failed in 330 s, and at 8 Mbit/s none in 200 s. A fast link pays for this with
one transfer's time at the start, which was not measured separately.

## A lease on every put

The engine looked at its leases once, before it handed a put over. One `503` with `Retry-After: 14`
then had a healthy writer put a blob again after a revocation had moved it, and a thief's keys opened
the document after `done`. The simulator's stores never said "later", so no sweep could see it. A queue,
a slow connection, WebDAV's missing folder and a directory's thread pool all delay a put in the same way.

| option | why not, or why |
|---|---|
| Never retry a put in the client | It leaves the queue and the connection, and gives every throttled blob back to be sealed again. |
| Give each put a deadline | A blob on a thin link takes minutes, and a lease lasts seconds. |
| Poll a put only while the leases hold, as a get is | Each put that waits for a silent store would renew two leases for 20 s, and a directory's rename runs on a thread that polling does not reach. |
| A lease that the sender asks for before each write, and that the engine extends only when asked | Chosen. A put that has only its answer to wait for costs nothing. |

Reasoning through the first draft showed a deadlock: control puts that wait for a lease can fill the
window through which its renewal must go. Such a put now lends its place after 50 ms.

A put now stops whenever a lease lapses, so a thin link was tried: 10 MB to three stores at 1 Mbit/s
with 1.5 s of queue. The median of 14 runs was 256 s before and 263 s after, but two of the later runs
took 390 s. The guess that a failed renewal had thrown their puts away was wrong. A build that retried
renewals had the second of them, with no renewal failing, so the retries were dropped. In the first, two copies of one
blob were given up, and the whole upload began again.

What has been written to the kernel, or handed to rclone, is on its way, and can still land late.
The other designs were not built.

## Doubt

The probe took anything but a success for "cannot", so one `503` cleared a store's flag. Now only 400,
401, 403, 404, 405 and 501 are refusals. A probe that is left in doubt records "can", since it has to end.
A revocation that is left in doubt waits instead, because one busy minute should not force a change of
credential.

The guess that a bucket with versioning shows it on every delete was wrong. On MinIO:

| versioning | put | delete of a missing name | delete | get of the deleted name with `versionId=null` |
|---|---|---|---|---|
| never on | no sign | no sign | no sign | 404 |
| on | a version | no sign | a marker | 404 |
| suspended | no sign | no sign | no sign | 405, and a marker |

So the trial puts, deletes and reads. A version on a put proves nothing by itself: Cloud Storage gives
every object one. On a full store nothing can be put, and any marker that has been seen counts.

On MinIO a key can make further keys for its user. Tried with `mc`: such a key still listed after its
maker was removed, and was refused once the user was. The steps for other providers rest on their documentation.

## Finer rules

[The design page](../docs/design/stores.md) gives the normal path, and leaves these out. They describe format 4.

`rate=N` counts over all of a device's stores and spaces. Cut-offs go first, then saves, news, moves and upkeep. `store add` can give `undelete=yes` to a store that the space has, and it outlasts a change of credential.

| the probe finds | setting |
|---|---|
| round trip over 250 ms | the creating device's read lease is eight round trips instead of 2 s |
| an early delete is ignored | `settle=2s`; on a store that is in use, a bound of at least 2 s |
| the endpoint already leads into a bucket | a new store is refused; one that is in use goes on working |
| a lifecycle rule will delete objects | a new store is refused; one that is in use gets a warning. `status` also warns of a later rule once the store has announced it, until `store check FOLDER` finds it gone |
| the S3 key has a session token | a warning that it will expire, which `status` repeats on every device until the key is replaced |

`create` takes as home stores the first three that have the fewest drawbacks. From worst to least, these are: undelete, listing, a flaw, sharing a server with another home, throttling, a
slow answer and a long staleness bound.

A `store remove` waits if the only store that stays is empty, or if two that stay are. A store for content only may hold the only copies, so when empty it usually counts as out until `store restored`.

- An ambiguous answer to a put or a delete is read back.
- Every request says `User-Agent: cranny`, with no version.
- Cranny deletes for good wherever rclone can.
- A refused token is tried again within 8 s. A refused WebDAV password waits up to 30 minutes, since Nextcloud locks a network out after ten failures.
- S3 requests are signed with the store's time once it has refused this device's, so a wrong clock stops nothing.
- Each store has separate windows of up to 256 requests for leases, news, content and moves, so that leases and news never wait behind content. A look at a home that serves 2,000 devices may have 512.

Through SOCKS5 with a 1.5 s round trip, a join took 34 s, a `sync` with nothing to do 17 s, and a save reached another running device in 4 to 10 s.
A device that moves to a [slower link](../docs/design/revocation.md#slow-links) takes a 16 s lease, and cutting it off then takes 14 s longer.

## Details that the guide leaves out

- A store for content only takes files of 16 MiB or more, and large batches of files of 2 MiB or more.
- An admin that stays on checks up to a million stored pieces in 30 days.
- A directory on FUSE is refused because it confirms writes too early. Mounting a server's disk with `sync` mends a server that does so.
- `http_proxy`, `https_proxy` and `no_proxy` are obeyed too, and the proxy looks up host names.
- A key with an `AWS_SESSION_TOKEN` works until it expires, and `status` warns until it is replaced.
