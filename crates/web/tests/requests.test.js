// Every request that a device with no directories serves. A panic ends the worker, and fails the request.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Computer, create, newsroom, STORE_TOKEN, until } from "../../page/tests/programs.js";
import { holds, Phone, SPACE } from "./phone.js";

const HOUR = { secs: 3600, nanos: 0 };

/** The requests that the service lists ahead of those that need a directory. */
const listed = () => {
  const source = fs.readFileSync(path.join(import.meta.dirname, "../../service/src/workflows/mod.rs"), "utf8");
  return Array.from(source.split("fn run_with_directories")[0].matchAll(/^ +Request::(\w+)/gm), (it) => it[1]);
};

test("a browser serves every listed request", async (scope) => {
  const { ana, store } = await newsroom(scope, { "notes.md": "one" });
  const phone = await Phone.admitted(scope, ana, "--admin");
  const [folder, at] = [SPACE, (name) => `${SPACE}/${name}`];
  const arrives = (name, text) => until(`the desk has ${name}`, () => ana.read(name) === text);
  const invite = { Invite: { folder, mine: false, valid_for: HOUR } };
  const laptop = new Computer(scope);

  await scope.test("it uploads and downloads a large file, with progress", async () => {
    const upload = await phone.beginUpload("trip/film", 30e6);
    assert.equal((await upload.ended()).failure, null);
    assert.ok((await upload.get("progress")).some((it) => it.Space?.[1].Transferring.bytes_total === 30e6));
    const download = await phone.begin({ Download: { path: at("trip/film") } });
    assert.deepEqual((await download.ended()).replies, [
      { Edits: { Downloading: { name: "film", size: 30e6, is_zip: false } } },
    ]);
    const digest = async (blob) =>
      Array.from(new Uint8Array(await crypto.subtle.digest("SHA-256", await blob.arrayBuffer())));
    const hashes = await phone.page.evaluate(
      `Promise.all([calls[${upload.at}].files[0], calls[${download.at}].bytes].map(${digest}))`,
    );
    await until("the desk has it", () => fs.existsSync(path.join(ana.space, "trip/film")));
    const arrived = [
      ...createHash("sha256")
        .update(fs.readFileSync(path.join(ana.space, "trip/film")))
        .digest(),
    ];
    assert.deepEqual(hashes, [arrived, arrived]);
    assert.match(await phone.text("trip"), /^PK.*trip\/film/s);
  });

  await scope.test("blobs pass through the browser's cipher, and through its own if that fails", async () => {
    await phone.inWorker(() => {
      self.ciphered = { encrypt: 0, decrypt: 0, isBroken: false };
      for (const verb of ["encrypt", "decrypt"]) {
        const real = crypto.subtle[verb].bind(crypto.subtle);
        crypto.subtle[verb] = (...all) =>
          ciphered.isBroken
            ? Promise.reject(new Error("no memory"))
            : real(...all).then((it) => ++ciphered[verb] && it);
      }
    });
    for (const name of ["by the browser", "by its own"]) {
      await phone.upload(`trip/${name}`, name);
      await arrives(`trip/${name}`, name);
      assert.equal(await phone.text(`trip/${name}`), name);
      assert.ok(await phone.inWorker(() => ciphered.encrypt > 0 && ciphered.decrypt > 0));
      await phone.inWorker(() => Object.assign(ciphered, { isBroken: !ciphered.isBroken }));
    }
  });

  await scope.test("it edits, moves, deletes, restores and settles", async () => {
    const first = await phone.seen("notes.md");
    await phone.upload("notes.md", "two", first.version);
    await arrives("notes.md", "two");
    await phone.ask({ MakeFolder: { path: at("old") } });
    await phone.ask({ Move: { from: await phone.seen("notes.md"), to: at("old/notes.md") } });
    await arrives("old/notes.md", "two");
    await phone.ask({ Remove: { paths: [{ path: at("old") }, { path: at("trip") }] } });
    await arrives("old/notes.md", undefined);
    assert.equal((await phone.ask({ ListDeleted: { folder, words: "notes" } })).length, 1);
    await phone.ask({ Restore: { path: at("old/notes.md"), remove_newer: false } });
    await arrives("old/notes.md", "two");
    assert.ok((await phone.ask({ History: { file: at("old/notes.md"), all: false } })).length > 3);

    const { version } = await phone.upload("photo", "\0first");
    await phone.upload("photo", "\0second", version);
    const { conflict } = await phone.upload("photo", "\0third", version);
    assert.deepEqual(
      (await phone.status()).open.conflicts.map((it) => it.path),
      [conflict],
    );
    const kept = await phone.text(conflict);
    await phone.ask({
      Settle: { file: await phone.seen("photo"), copy: await phone.seen(conflict), keeps_copy: true },
    });
    await arrives("photo", kept);
  });

  await scope.test("it lists, and tells of news", async () => {
    for (const request of [
      "About",
      { Children: { folder, limit: 9 } },
      { Devices: { checked: false } },
      { ListStores: {} },
      { Ls: { folder } },
      { Search: { folder, words: "photo", limit: 9 } },
      { Signpost: { folder } },
      { SyncOnce: { verify: false } },
    ])
      assert.notDeepEqual(await phone.ask(request), []);
    const events = await phone.begin({ Events: {} });
    await until("it follows", async () => (await events.get("replies")).length);
    ana.write({ "news.txt": "news" });
    await until("it is told", async () => JSON.stringify(await events.get("replies")).includes('"Changed"'));
    await events.hangUp();
  });

  await scope.test("it shares, and ends the links", async () => {
    await phone.upload("tip.txt", "At noon.");
    const [{ link }] = await phone.only("Links", "Shared", {
      Share: { file: at("tip.txt"), follow: false, redundant: false },
    });
    await laptop.command("open", link, "copy");
    assert.equal(fs.readFileSync(path.join(laptop.dir, "copy"), "utf8"), "At noon.");
    await phone.ask({ Page: { url: "http://127.0.0.1:9/page.html" } });
    await phone.ask({ ShareOnWeb: { path: at("old"), life: HOUR, with_key: false } });
    for (const name of ["tip.txt", "old"]) await phone.ask({ Unshare: { file: at(name) } });
    await assert.rejects(laptop.command("open", link, "again"));
  });

  await scope.test("as the only admin that runs, it lets a laptop in, revokes it and undoes its changes", async () => {
    await ana.kill();
    const [{ id }] = await phone.only("Invites", "Invited", invite);
    assert.equal((await phone.only("Invites", "Unused", { ListInvites: { folder } }))[0].invites.length, 1);
    await phone.ask({ CancelInvite: { folder, id } });
    const [{ code }] = await phone.only("Invites", "Invited", invite);
    await laptop.json("init", "laptop", "--member", "cy");
    await laptop.json("join", code, laptop.space);
    await laptop.json("sync");
    laptop.write({ "tip.txt": "A thief's words." });
    await laptop.json("sync");
    await phone.ask({ SetRole: { folder, who: "laptop", role: "ReadOnly", member: false } });
    await phone.page.evaluate(() => post({ isPersistent: true }));
    const since = { At: Math.floor(Date.now() / 1000) - 3600 };
    await phone.ask({ Revoke: { devices: ["laptop"], since, without: ["desk"] } });
    assert.equal((await phone.status()).open.revocations[0].stage, "Done");
    const lost = { device: "laptop", spaces: [], trust_its_clock: false };
    assert.equal((await phone.only("Past", "Exposed", { Exposure: { lost, since } }))[0].changed.length, 1);
    await phone.ask({ Undo: { lost, since, distrust_its_clock: false } });
    assert.equal(await phone.text("tip.txt"), "At noon.");
    await ana.url();
  });

  await scope.test("it pairs with a tablet, and uses the tablet's card", async () => {
    const tablet = new Computer(scope);
    await tablet.json("init", "tablet", "--member", "ben");
    const pairing = await phone.begin({ Pair: { names_only: false } });
    await until("it shows a code", async () => (await pairing.get("replies")).length);
    await tablet.json("pair", (await pairing.get("replies"))[0].Pairing.Code);
    assert.equal((await pairing.ended()).failure, null);
    const { card } = (await tablet.json("card", "new")).find((it) => it.card);
    await phone.ask({ CheckCard: { card } });
    await phone.ask({ HoldCard: { card, name: "ben/tablet" } });
    assert.notDeepEqual(await phone.ask("ListCards"), []);
    await phone.ask({ DropCards: { name: "ben/tablet" } });
    await phone.ask({ UseCard: { which: { Code: card }, since: "Now" } });
    await assert.rejects(tablet.json("sync"), { code: 77 });
    await phone.ask({ Revoke: { devices: ["tablet"], since: "Now" } });
  });

  await scope.test("it makes a card of its own, and takes a login", async () => {
    const [{ card }] = await phone.only("Cards", "Made", { NewCard: { stores: [] } });
    const { words } = (await ana.json("card", "hold", card, "--check-in", "1h")).find((it) => it.words);
    await phone.ask("CheckIn", { secret: words });
    await phone.ask("CancelCard");
    store.setToken(`${STORE_TOKEN}\nown`);
    const login = () =>
      phone.call({ Login: { url: store.url, forget: false } }, { env: { CRANNY_STORE_TOKEN: "own" } });
    await until("the store takes that token", async () => !(await login()).failure);
  });

  await scope.test("it locks only with a passphrase, which seals its storage", async () => {
    assert.match((await phone.call("Lock")).failure.message, /passphrase/);
    assert.ok(holds(phone.profile, STORE_TOKEN));
    const secret = "five or more random words";
    await phone.ask({ Passphrase: { remove: false, revoked: false } }, { secret });
    assert.ok((await phone.call("Lock")).replies[0].Device.Locked);
    await phone.afterPurge(1);
    assert.equal((await phone.only("Desktop", "About", "About"))[0].standing, "Locked");
    assert.deepEqual(
      [STORE_TOKEN, SPACE, "tip.txt", "At noon."].filter((it) => holds(phone.profile, it)),
      [],
    );
    assert.equal((await phone.call("Unlock", { secret: "wrong" })).failure.cure, "Passphrase");
    await phone.ask("Unlock", { secret });
    assert.equal(await phone.text("tip.txt"), "At noon.");
    await phone.ask({ Passphrase: { remove: true, revoked: false } }, { secret });
  });

  await scope.test("it travels, joins again, and forgets the space", async () => {
    const spaces = async () => (await phone.only("Desktop", "About", "About"))[0].standing.Ready.spaces;
    await phone.ask({ Travel: { folders: [], force: false, delete_unsynced: false, offline: false, revoked: false } });
    await phone.afterPurge(2);
    assert.deepEqual([await spaces(), holds(phone.profile, "Newsroom")], [[], false]);
    const [{ invite }] = await ana.json("invite", ana.space);
    await phone.ask({ Join: { invite, folder } });
    await phone.ask({ Forget: { folder, force: false } });
    await phone.afterPurge(3);
    assert.deepEqual(await spaces(), []);
  });

  await scope.test("as an operator, it attaches a space and orders a laptop out of it", async () => {
    const [desk, lost] = [new Computer(scope), new Computer(scope)];
    await desk.json("init", "desk", "--member", "oz");
    await desk.json("org", "create", desk.space, "--store", store.url, "--staleness", "0s");
    await desk.url();
    await phone.ask({ Join: { invite: (await desk.json("invite", desk.space))[0].invite, folder: "/spaces/Office" } });
    await phone.ask({ Join: { invite: (await ana.json("invite", ana.space, "--admin"))[0].invite, folder } });
    await phone.page.evaluate(() => post({ isPersistent: true }));
    const [ben, dee] = await phone.only("Org", "Added", { AddPeople: { names: ["ben", "dee"], again: false } });
    await phone.ask({ Enrol: { code: ben.code } });
    await phone.ask({ SetAttached: { folder, is_attached: true } });
    assert.equal((await phone.only("Org", "Membership", "Membership"))[0].attached.length, 1);
    await lost.json("init", "lost", "--member", "dee");
    await lost.json("org", "join", dee.code);
    await lost.json("join", (await phone.only("Invites", "Invited", invite))[0].code, lost.space);
    const [fleet] = await phone.only("Org", "Devices", { Fleet: { devices: true, spaces: false } });
    assert.deepEqual(fleet.map((it) => it.name).sort(), ["lost", "phone"]);
    const order = { OrderOut: { person: "dee", since: "Now", until: "CutOff", without: [] } };
    assert.equal((await phone.only("Org", "Summary", order)).at(-1).spaces, 1);
    await assert.rejects(lost.json("sync"), { code: 77 });
  });

  await scope.test("it answers a monitor", async () => {
    assert.equal((await phone.only("Status", "Glanced", "Glance")).length, 2);
    const check = { StatusCheck: { folder: "/spaces/Office", look: false } };
    await until("its check passes", async () => !(await phone.call(check)).failure);
  });

  // These have no end of their own, or end with the worker. The worker sends `Stay` by itself.
  const endless = ["Events", "Lock", "Run", "Stay"];
  assert.deepEqual(
    listed().filter((it) => !phone.served.has(it)),
    endless,
  );
  assert.match((await phone.call("Run")).failure.message, /already running/);
});

test("one pairing brings a dozen spaces", async (scope) => {
  const { ana, store } = await newsroom(scope, { "notes.md": "one" });
  for (let number = 1; number < 12; number++) await create(ana, store, `Story ${number}`);
  const phone = await Phone.open(scope);
  await phone.ask({ Init: { device: "phone", member: "ana" } });
  const showing = spawn(ana.program, ["--home", ana.home, "--json", "pair"], { env: ana.env });
  scope.after(() => showing.kill());
  const [line] = await once(createInterface(showing.stdout), "line");
  const joined = await phone.only("Pairing", "Joined", { Pair: { code: JSON.parse(line).code, names_only: false } });
  assert.equal(joined.length, 12);
  assert.equal((await phone.ask({ Ls: { folder: "/spaces/Cranny/Newsroom" } })).length, 1);
});
