# A note waited behind a large download

**Found by.** A tester, a model, as a lead. The fixer of late news, a model too, wrote the case.

**How it showed.** On a slow link, a note that was saved while a file of 48 MB came down had not arrived after 30 s.

**Cause.** A get asks for room for a whole blob, so even a note's counted as a large transfer. Those shared one window of
four places for each store, in order of arrival, and the large file's twelve blobs were in its queue already.

**Fix.** Blobs of small files and blobs of large files have a window each, up as well as down (`crates/store/src/pacing.rs`).

**Cost.** A device that moves both kinds starts with eight transfers to a store, where it had four.

**Tests.** The case `note-waits-behind-a-large-download`, and `a_small_files_blob_passes_those_of_a_large_file`.
