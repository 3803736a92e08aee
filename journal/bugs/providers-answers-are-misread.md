# Providers' documented answers were misread, and rclone's settings could weaken a put

**Found by.** Reading the providers' documents, and then running the real program against imitations that do only what
those say (`tests/harness/providers.py`). No hosted provider was contacted.

| answer | was read as | now |
|---|---|---|
| Google's receipt for a put has the type `text/html` | a login page, so no space could be made | An empty body with a strong ETag is a receipt. With that type it also needs an MD5 for a tag, or `x-goog-generation`: without that, a web server's empty page was called saved. |
| 429 to a delete within a second of the put | a reason to start the trial for undeleting again, with a new name: no `cut off` in 90 s, and 410 objects left | The same step is repeated on the same name. |
| Backblaze's caps, both 403 `AccessDenied` | a refused key; a missing name, so `cranny-store` was put 44 times a minute | full; an outage |
| Wasabi's 400 `RequestRateLimitExceeded` | a bad request | throttling |
| rclone's 500 for a drive that throttles writes | a full store | throttling, if rclone's error output says so |
| a delete on B2 through rclone uncovers the older version | deleted | The delete is repeated until nothing is left. |

The caps and Wasabi's 400 had a worse effect than the reported one, found by reading: a trial for listing took either for
"this key cannot list", which `done` relies on. So one function now gives an error's code to both the verbs and the trials.

## Throttled or full

| option | verdict |
|---|---|
| Never call an rclone store full. | A full disk would block a cut-off, which makes room only on a store that it knows to be full. |
| Call it full only on words such as "no space". | SFTP says just "Failure", and nginx just 500. |
| Keep the rule of three failed puts, unless rclone has spoken of throttling in the last 5 s. | **Chosen.** Words are missed only in the direction of the earlier behaviour. |

Google Drive says "quota" for both, so the list has only words for throttling.

## Settings

| option | verdict |
|---|---|
| Pass `--dropbox-batch-mode=sync` and the like. | rclone ignores an option that repeats its default, so the file's `async` would win. And `--onedrive-hard-delete` stops rclone 1.66. |
| Add them to the remote's name. | It does not reach a Dropbox behind `crypt` or `alias`. |
| Read every put back. | It doubles the traffic on the stores that have least to spare. |
| Set `RCLONE_DROPBOX_BATCH_MODE` and the like. | **Chosen.** Variables go before the file, reach wrapped remotes, and are ignored by a version that does not know them. |

Only a variable that names a remote, and a connection string, go before those. The first is removed and the second refused.
Going through all of rclone's options showed three more of the kind: a cache's `tmp_upload_path`, `global.dry_run` in a
remote's section, and the `memory` remote. Dropbox's address cannot be set, so the case uses the cache: the last release
exits 0 there while the store has nothing.

`--onedrive-no-versions` is left out, since rclone's help says that it fails on personal accounts. Stores with a trash still
count as able to undelete, because Cranny cannot see whether its request to skip the trash was heeded.
