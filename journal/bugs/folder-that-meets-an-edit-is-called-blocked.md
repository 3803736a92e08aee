# A folder that met an edit was called blocked

**Found by.** The tester of the core under load, a model, with drawn changes on three devices that only run `sync`.

**How it showed.** One user made `plan` a folder while another edited the file `plan`. The editor's `sync` made the conflict copy, left
the folder's file out and exited 75: "something that does not sync is in its place; move that away". Nothing was there by then.
A second `sync` fetched the file.

**Cause.** The round fetches `plan/monday` while it saves `plan`, so the edited file is still in the way. That is kept as a skip,
and nothing looks at the path again when the file takes its conflict name. `pull::tie` joins the two only if both are pulls.

**Fix.** A round holds a fetch back while a file in the place of one of its folders is still in work, and the path comes up again
when that work ends. So only what really stays in the way is reported.

**Cost.** Such a fetch waits for the work on the file that is in its way.

**Tests.** In `tests/cases`: `folder-that-meets-an-edit-is-called-blocked`.
