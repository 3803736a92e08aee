# What a trial of a credential believes

`cut off` and `done` rest on trials: can this credential undelete, and can it list? A wrong no is a leak. A wrong yes is kept
for good, and costs a change of credential. The trials went by the status alone: any 400, 401, 403, 404, 405 or 501 was a no, and anything else
but an outage was a yes. Four bugs came from that, and one from the put that a trial makes. There are now three outcomes, and the third is the default:

| outcome | needs |
|---|---|
| yes | the thing asked for: a listing with a name in it, a multistatus, an old version's bytes, or a 204 |
| no | a refusal of that very request, from the server that answers the store's gets |
| doubt | anything else. A revocation asks again. A probe asks five times, and then takes it for a yes. |

## An endpoint that leads into the bucket

With `endpoint=https://HOST/BUCKET` or `https://BUCKET.HOST`, what the URL calls the bucket is a folder. Each listing was the get of a missing object.

| option | why not, or why |
|---|---|
| Refuse an endpoint with a path, or whose host begins with the bucket | Some servers live under a path, and a host name need not show that it is a bucket's. Spaces that have such a URL must open. |
| Mend the URL | A store's id is a hash of it, and its objects lie one folder deeper. |
| Take `NoSuchKey` for doubt | Such a space could never be `done`, since the trial with no credential stays in doubt too. And a policy that covers only the objects gives `AccessDenied` for that get, while the key lists. |
| Try the listings at each folder above the named one, and at the host's root | Chosen. It finds the real bucket, whichever that is. |

It doubles the listings of one trial, from 15 to about 36, unless the endpoint is an IP address, a bare name or Amazon's. Above the bucket a server may answer anything, so a
failure there counts only if the folder below has answered as an object. The trial of a policy used to store an object called `BUCKET/`. It now goes only to a place that does not answer as one.
A new store is still refused such a URL, since the advice on policies would name the wrong bucket.

## A proxy's refusal

| option | why not, or why |
|---|---|
| Doubt every refusal while a proxy is set | Tor users would never see `done`, and a proxy that inspects TLS is set nowhere. |
| Doubt only `Proxy-Status` with an error | Few proxies send it. It is used as well. |
| Compare `Server` with that of a put | A fresh client has made no put. |
| Compare it with that of a get of a missing name | Chosen. It costs one get, and none if the refusal has neither a name nor a page, as with `cranny serve`. |

The price: a front that narrows its owner's server, and passes that server's name on, looks like an office's proxy. Its store then counts as listing,
and the message says to use one name. A proxy that puts its own name on every answer, and sends no `Proxy-Status`, is still believed. So `store check` asks before it drops the finding that an unchanged credential lists.

## A trial whose put fails

The trial of undeleting puts an object, deletes it, and asks for its version. It did without the put only if the store was known to be full, so each
new way to say "full" held up a cut-off: Backblaze's, SeaweedFS's, and then Garage's. SeaweedFS's special case is now gone.

The first plan was to do without any failed put, and to go by whether the deletion of the missing object is marked. A try on MinIO showed that wrong: with versioning on, it marks only
the deletion of an object that is or was there. No other request that needs no put differs between its two kinds of bucket: gets and deletions by a made-up version were tried.
But a cut-off has just deleted the device's shares and read them back, and those answers are marked, in a second run too. So the marks are kept for each URL, whichever
credential saw them, and a trial does without its put once that store has carried out a real deletion. Cloud Storage marks nothing, so there the trial stays in doubt while puts fail.

A store that throttles every put was cut off after 40 s, since each of four puts in a row was given the 10 s that suit a rationed store. Once only puts have been throttled for that long, they get the usual 3 s.

## An empty 200

The remedy on file was to put an object first, and to require its name. The put is needless: a space's store always holds objects, and so does a probe's.
A 200 with no name is doubt, and the next try settles it.
