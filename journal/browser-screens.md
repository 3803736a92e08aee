# The screens and the site of a browser's device

**Problem.** The device ran in a worker, with no screens, no way to invite it and nothing to host. The local page had screens, but could not change a file, and was
hard to use at a phone's width.

## One set of screens

The site replaces two of the page's files: `service/connection.js`, and `host.js`, which has the few things that depend on the place. Views ask only whether the device has
directories. So the local page gained uploads, downloads and editing too. The scripts are not bundled: the published hashes are those of files that a person can read.

## One address

| way | why not |
|---|---|
| a second remark for the site | Another stored value, command and end at a revocation, for a host that is trusted in the same way. |
| any page's folder is the site | An invite would go to whatever lies beside a lone static page. |
| **the page's address, if it ends in a slash** | Chosen. The site carries the static page, and passes links and cards on to it. |

## Updates

A release lies in a folder that is named after its hashes, and the service worker keeps it only if every file matches. A new one waits for a press, since a reload would
drop an upload. All tabs then reload, so that none opens a newer database with older code. This guards against a half-copied site, and not against its host, which can replace the service worker.

## A sleep must not clear the screen

The worker ends at each sleep, and a phone may sleep whenever its user picks a file or takes a photo. The page used to clear itself whenever the service went. Now calls wait for
the next worker, the chooser lies outside the view, and an upload that a sleep broke off is repeated once. That replaces nothing unseen, since the repeat asks about any file
that is there. With a passphrase the screen does clear, and unsaved work waits in memory, unseen, until the unlock.

"Use it here" asks the other tab to end its worker. Stealing the lock would not free the storage that a frozen worker holds.

## Advice

Over a hundred of the service's sentences name a command. A typed next step for each would be best, and would touch every workflow. `words/advice.js` rewrites them by a table instead, and a
test runs every string of those crates through it. Some results are clumsy. A first table led `card new` and `card cancel` both to "use Cards", which could be read as using a card.

## Smaller choices

- A download's last piece is held back until the request has ended well. With a known length, the browser would otherwise call a wrong file complete.
- A reload finds its folder by positions. A name, or a hash that confirms a guess at one, would reach the browser's history on disk.
- A browser signs its gets to `cranny serve` for an hour, once one object has come back the same both ways. Another server might read the query as part of a name, and call everything absent.
- Playwright 1.66 cannot drive Firefox ESR 153, which lacks `emulation.setMediaFeaturesOverride`. The test speaks WebDriver BiDi itself.

## The rules, and what failed without each

| taken out | the test that failed |
|---|---|
| the warning on `beforeunload` | an upload is not called saved |
| the message to the other tab | an edit outlasts another tab's turn |
| `attachment` on a download | a colleague's markup is shown as text |
| hiding the kit; the hashes in the service worker | an admin's own browser is offered no kit; the site is replaced all at once |
| asking to persist; the advice on an iPhone | it asks the browser to keep its storage; the site has an iPhone install it first |

## Figures

Chromium under Playwright, on loopback with S = 0, on 32 cores at a load of about 60. The site is what `packaging/app` builds, which took 11 minutes there.

| figure | target | measured |
|---|---|---|
| a new tab, until one file is listed, with the site in the service worker | 1.5 s | 0.73, 0.63, 0.56, 0.55 and 0.55 s |
| WebAssembly, with `gzip -9` | 5 MB; at most 7 | 5.8 MB |
| the five files of tests, side by side | | 56 s |

Joining and saving also worked, once each, against MinIO, nginx's WebDAV and `cranny serve`. The tests use the lab's store.

A slow save in Firefox showed that an edit still counted as unsaved until its dialog was closed. In Chromium it had always ended before a dialog opened.

## Not done

There is no scanner. Nothing tells a browser's entry from a computer's, so People offers to remove every device that has been silent for two weeks. An unused invite has no label, which needs a stored field.
A deleted folder comes back by one request for each file. **Next:** a real iPhone, over HTTPS. Streamed downloads, the camera and the storage are all untried there.
