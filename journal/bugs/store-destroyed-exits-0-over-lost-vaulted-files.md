# `store destroyed` and `store remove` passed over lost vaulted files

- **Found by:** a model, as a tester of the operator's tools.
- **How it showed:** The one store for content only died with a vaulted film. `store destroyed` exited 0 and named nothing, even on the keeper. `store remove` exited 0 if the lost vaulted version was not the present one.
- **Cause:** Only a keeper's move asks for vaulted blobs, and `destroyed` did not wait for it. Of the losses that a keeper had told of, the last step took only those of present versions.
- **Fix:** `restored`, `destroyed` and `remove` end in one function, `require_all_safe`. It waits until a keeper has finished with that store, and then names every kept version that is lost.
  If a keeper has told of a loss and then gone off, so that nobody can confirm it, the command exits 75.
- **Cost:** `store destroyed` exits 75 while every keeper is off. The store is written off at once all the same.
- **Tests:** The cases `store-destroyed-exits-0-over-lost-vaulted-files` and `store-remove-passes-a-lost-earlier-version-in-the-vault`.
