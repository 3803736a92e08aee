# A device speaks before it fetches

`exposure` said "0 files" of a laptop that had fetched the list of sources 30 s before it went dark.
Its statement of what it held was waiting for the next manifest, which under `run` could be an hour away.

| option | outcome |
|---|---|
| Publish soon after the fetch | Narrows the gap. A lid that closes after `get` still falls into it. |
| List every file that its keys opened | Never understates, and tells the owner of a names-only laptop nothing. It is now given as a count. |
| Fetch anyway when the statement cannot be saved | The report would be wrong exactly when the stores were in trouble. |
| **Save the statement, then fetch** | Chosen. It costs one manifest for each new path, and nothing for a folder that is followed. |

The check sits where a folder downloads, and not in `get` and `follow`, so a file that arrives by a
rename or a restore is covered too. Its price is that a first `get` waits while the stores are full.

Statements ring no bell, so a running admin may not have read one. `exposure` reads every log first.
