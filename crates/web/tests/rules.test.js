// The rules that make a browser as safe as any other device. `life.test.js` has the sleep and the queue.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startMinio, startServe } from "../../page/tests/outside.js";
import { admit, Computer, newsroom, until } from "../../page/tests/programs.js";
import { holds, Phone, SPACE } from "./phone.js";

/** How the name of a blob begins that a mover keeps only because a deletion may still land. */
const WATCHED = Buffer.from("watched:").toString("hex");

/** Runs in the worker. It notes each request, and lets a test keep some back or refuse them. */
const spy = () => {
  const send = fetch;
  Object.assign(self, { sent: [], isHeld: () => false, isRefused: () => false });
  self.fetch = async (url, options) => {
    const { method, body, headers, signal } = options;
    const isChecked = headers.has("cranny-digest") || headers.has("content-md5");
    const request = { method, size: body?.length ?? 0, isChecked };
    sent.push(request);
    signal.addEventListener("abort", () => Object.assign(request, { isAborted: !request.status }));
    while (isHeld(request) && !signal.aborted) await new Promise((wake) => setTimeout(wake, 50));
    if (isRefused(request)) throw new TypeError("Failed to fetch");
    const answer = await send(url, options);
    request.status = answer.status;
    return answer;
  };
};

const puts = (phone) => phone.inWorker(() => sent.filter((it) => it.method === "PUT"));

test("a file is saved only once the stores have it", async (scope) => {
  const { ana, store } = await newsroom(scope, { "notes.md": "one" });
  const phone = await Phone.admitted(scope, ana);
  await phone.inWorker(spy);
  const unsaved = async () => (await phone.only("Desktop", "About", "About"))[0].unsaved;

  await scope.test("an upload counts as unsaved, and Cancel stops its puts", async () => {
    await phone.inWorker(() => Object.assign(self, { isHeld: (it) => it.size > 1e5 }) && 0);
    const upload = await phone.beginUpload("film", 2e6);
    await until("its blob is on its way", async () => (await puts(phone)).some((it) => it.size > 1e5));
    const { state, open } = await phone.status();
    assert.deepEqual([state, open.queued_paths, await unsaved()], ["queued", ["film"], [SPACE]]);
    await upload.hangUp();
    await until("nothing is unsaved", async () => (await phone.status()).state === "in-sync");
    assert.deepEqual(await upload.get("replies"), []);
  });

  await scope.test("a put is dropped once its lease cannot be renewed", async () => {
    await phone.inWorker(() => Object.assign(self, { sent: [] }) && 0);
    const upload = await phone.beginUpload("film", 2e6);
    await until("its blob is on its way", async () => (await puts(phone)).some((it) => it.size > 1e5));
    await phone.inWorker(() => Object.assign(self, { isHeld: () => true }) && 0);
    // A lease lasts 2 s, and a renewal gets 2 s more. With no lease, the put would be given far longer.
    await sleep(7000);
    assert.deepEqual(
      (await puts(phone)).filter((it) => it.size > 1e5 && !it.isAborted),
      [],
    );
    await upload.hangUp();
    await phone.inWorker(() => Object.assign(self, { isHeld: () => false }) && 0);
  });

  await scope.test("in an outage it is refused, and nothing of it is kept", async () => {
    store.setFaults("--down");
    await until("the store is out", () =>
      fetch(store.url).then(
        () => false,
        () => true,
      ),
    );
    const { replies, failure } = await (await phone.beginUpload("tip.txt", "Meet at noon.")).ended();
    assert.deepEqual([replies, failure.kind], [[], "Unfinished"]);
    assert.ok(!holds(phone.profile, "Meet at noon."));
    store.setFaults();
  });

  await scope.test("each file that was called saved outlasts the end of the worker", async () => {
    const saved = [];
    for (const round of [0, 1, 2]) {
      await phone.restart();
      const names = Array.from({ length: 8 }, (_, number) => `burst/${round}-${number}`);
      const uploads = await Promise.all(names.map((name) => phone.beginUpload(name, name)));
      await uploads[round * 2].ended();
      await phone.page.evaluate(() => stop("killed"));
      for (const upload of uploads)
        saved.push(...(await upload.ended()).replies.flatMap((it) => it.Edits.Saved?.path ?? []));
      await until("the desk has them, with no worker", () => saved.every((name) => ana.read(name) === name));
    }
    assert.ok(saved.length >= 3);
    assert.deepEqual([ana.read("film"), ana.read("tip.txt")], [undefined, undefined]);
  });

  await scope.test("the first save after a start waits, in case the storage is a copy", async () => {
    await phone.start();
    const began = performance.now();
    await phone.upload("first.txt", "first");
    assert.ok(performance.now() - began > 2000);
  });

  await scope.test("a download is on record before it begins, and leaves no text in the storage", async () => {
    ana.write({ "source.txt": "The mayor's driver." });
    await until(
      "it arrives",
      async () => (await phone.ask({ Search: { folder: SPACE, words: "source", limit: 1 } })).length,
    );
    assert.equal(await phone.text("source.txt"), "The mayor's driver.");
    await phone.page.evaluate(() => stop("killed"));
    assert.match(await ana.command("exposure", "phone"), /source\.txt/);
    assert.deepEqual(
      [SPACE, "source.txt", "mayor's driver", "burst/"].map((it) => holds(phone.profile, it)),
      [true, false, false, false],
    );
  });
});

test("opening a file is no unsaved change", async (scope) => {
  const { ana } = await newsroom(scope, { "notes.md": "one" });
  const phone = await Phone.admitted(scope, ana);
  await phone.upload("first.txt", "first");
  await phone.inWorker(spy);
  await phone.inWorker(() => Object.assign(self, { isHeld: (it) => it.method === "PUT" }) && 0);
  const download = await phone.begin({ Download: { path: `${SPACE}/notes.md` } });
  // A put that is held is tried again, so by the third the record of the opening is surely among them.
  await until("the opening is being recorded", async () => (await puts(phone)).length >= 3);
  assert.deepEqual(await download.get("replies"), []);
  assert.deepEqual((await phone.only("Desktop", "About", "About"))[0].unsaved, []);
  assert.notEqual((await phone.status()).state, "queued");
});

test("an admin moves data only on storage that is persistent, and distrusts each deletion", async (scope) => {
  const { ana } = await newsroom(scope, { "notes.md": "one" });
  await admit(scope, ana, "cy", "laptop");
  const phone = await Phone.admitted(scope, ana, "--admin");
  await ana.json("sync");
  await ana.kill();
  await phone.ask({ Revoke: { devices: ["laptop"], since: "Now", until: "CutOff", without: ["desk"] } });
  const revocation = async () => (await phone.status()).open.revocations[0];
  await until("it says why it waits", async () => {
    const { stage, waiting_for } = await revocation();
    assert.notEqual(stage, "Done");
    return waiting_for?.includes("may clear its storage");
  });
  assert.ok(!holds(phone.profile, WATCHED));
  await phone.page.evaluate(() => post({ isPersistent: true }));
  await until("it is done", async () => (await revocation()).stage === "Done");
  assert.ok(holds(phone.profile, WATCHED));
});

test("a full quota or an eviction loses nothing that was called saved", async (scope) => {
  const { ana } = await newsroom(scope, { "notes.md": "one" });
  const phone = await Phone.admitted(scope, ana);
  const [tools, origin] = [await phone.browser.newCDPSession(phone.page), new URL(phone.page.url()).origin];
  const saved = [(await phone.upload("0", "0")).path];
  await tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  await until("an upload fails", async () => {
    const name = `${saved.length}`;
    const { replies, failure } = await (await phone.beginUpload(name, name)).ended();
    saved.push(...replies.flatMap((it) => it.Edits.Saved?.path ?? []));
    return failure;
  });
  await tools.send("Storage.overrideQuotaForOrigin", { origin });
  await phone.restart();
  saved.push((await phone.upload("later", "later")).path);

  await phone.page.evaluate(() => stop("closed"));
  await tools.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
  await phone.start();
  assert.equal((await phone.only("Desktop", "About", "About"))[0].standing, "Unnamed");
  await until("the desk has them", () => saved.every((name) => ana.read(name) === name));
});

for (const [name, startStore] of Object.entries({ "cranny serve": startServe, MinIO: startMinio })) {
  test(`puts to ${name} carry a checksum, unless its CORS rule forbids that`, async (scope) => {
    const [ana, store] = [new Computer(scope), await startStore(scope)];
    Object.assign(ana.env, store.env);
    await ana.json("init", "desk", "--member", "ana");
    await ana.json("create", ana.space, "--store", store.url, "--staleness", "0s");
    const phone = await Phone.admitted(scope, ana);
    await phone.inWorker(spy);
    await phone.upload("checked.txt", "checked");
    assert.deepEqual([...new Set((await puts(phone)).map((it) => it.isChecked))], [true]);

    await phone.restart();
    await phone.inWorker(`(${spy})(); self.isRefused = (it) => it.isChecked; 0`);
    await phone.upload("unchecked.txt", "unchecked");
    await until("both arrive", () => ana.read("checked.txt") && ana.read("unchecked.txt"));
  });
}
