// The device in the `chromium` on the PATH. CRANNY_SITE is what `crates/web/build` has built.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { launchWithProfile } from "../../page/tests/browser.js";
import { newsroom, scratch, until } from "../../page/tests/programs.js";
import { holds, host, SPACE } from "./phone.js";

const SECRET = "leads/mayor-secret.txt";

/** A tab that asks for the device. */
const openTab = async (browser, origin) => {
  const page = await browser.newPage();
  await page.goto(origin);
  await page.evaluate(async () => {
    self.links = [];
    (await import("/service/connection.js")).stayConnected((link, why) => links.push(why ?? link));
  });
  const call = (request) => page.evaluate(async (it) => (await import("/service/call.js")).call(it), request);
  const links = () => page.evaluate(() => self.links);
  const ask = async (request) => {
    const { replies, failure } = await call(request);
    assert.equal(failure, null, `${JSON.stringify(failure)} after ${await links()}`);
    return replies;
  };
  return {
    page,
    call,
    ask,
    links,
    /** Waits until its worker has started or ended so many times, and gives each start and each reason for an end. */
    after: (count) => until("its worker has started", async () => (await links()).length >= count).then(links),
    paths: async (request) => (await ask(request)).map((it) => it.Browse.Entry.path),
    text: async (file) => (await ask(preview(file)))[0].Browse.Previewed.text,
  };
};

const children = { Children: { folder: SPACE, after: null, limit: 99 } };
const preview = (file) => ({ Preview: { file: `${SPACE}/${file}`, version: null } });

test("a browser joins, reads what is saved, restarts, and is revoked", async (scope) => {
  const { ana } = await newsroom(scope, { [SECRET]: "Meet at noon.", "notes.md": "one" });
  await ana.url();
  const [{ origin }, dir] = [await host(scope), scratch()];
  const [profile, early, stolen] = ["own", "early", "stolen"].map((name) => path.join(dir, name));
  let browser;
  scope.after(async () => {
    await browser?.close();
    fs.rmSync(dir, { recursive: true });
  });
  const start = async (profile) => {
    await browser?.close();
    browser = await launchWithProfile(profile);
    const tab = await openTab(browser, origin);
    assert.deepEqual(await tab.after(1), ["up"]);
    return tab;
  };
  let tab = await start(profile);

  await scope.test("it joins, lists and reads", async () => {
    await tab.ask({ Init: { device: "phone", member: "ben" } });
    const [{ invite }] = await ana.json("invite", ana.space);
    await tab.ask({ Join: { invite, folder: SPACE, keep: null } });
    assert.deepEqual(await tab.paths(children), ["leads", "notes.md"]);
    assert.deepEqual(await tab.paths({ Search: { folder: SPACE, words: "MAYOR", limit: 99 } }), [SECRET]);
    assert.equal(await tab.text(SECRET), "Meet at noon.");
  });

  await scope.test("it hears of later saves, and serves the other listed requests", async () => {
    ana.write({ "notes.md": "two", "gone.txt": "soon" });
    await until("the save arrives", async () => (await tab.paths(children)).includes("gone.txt"));
    ana.remove("gone.txt");
    await until("the deletion arrives", async () => !(await tab.paths(children)).includes("gone.txt"));
    await until("the edit arrives", async () => (await tab.text("notes.md")) === "two");
    assert.equal((await tab.ask({ History: { file: `${SPACE}/notes.md`, all: false } })).length, 2);
    assert.equal((await tab.ask({ Ls: { folder: SPACE } })).length, 2);
    const [deleted] = await tab.ask({ ListDeleted: { folder: SPACE, words: "", all: false, limit: null } });
    assert.equal(deleted.Browse.Deleted.path, "gone.txt");
    const [roster] = await tab.ask({ Devices: { folder: null, checked: false, shown: null } });
    assert.equal(roster.People.Roster.devices.length, 2);
    const following = tab.page.evaluate(async () => {
      const { call } = await import("/service/call.js");
      return new Promise((onReply) => call({ Events: { after: null } }, { onReply }));
    });
    assert.equal((await following).Events.Following.has_missed, false);
  });

  await scope.test("it refuses what is not listed, and what is no request", async () => {
    assert.match((await tab.call({ Get: { file: `${SPACE}/notes.md` } })).failure.message, /keeps no folders/);
    assert.equal((await tab.call("Later")).failure.kind, "Usage");
    assert.deepEqual(await tab.links(), ["up"]);
  });

  await scope.test("it leaves no request to the browser's queue, where no lease would stop it", async () => {
    const files = Array.from({ length: 16 }, (_, number) => [`many/${number}`, randomBytes(100_000).toString("hex")]);
    ana.write(Object.fromEntries(files));
    const many = { Children: { ...children.Children, folder: `${SPACE}/many` } };
    await until("the saves arrive", async () => (await tab.paths(many)).length === files.length);
    const [worker] = tab.page.workers();
    await worker.evaluate(() => {
      const send = fetch;
      let open = 0;
      self.most = 0;
      self.fetch = async (...words) => {
        self.most = Math.max(self.most, ++open);
        await new Promise((wake) => setTimeout(wake, 200));
        return send(...words).finally(() => open--);
      };
    });
    const texts = await Promise.all(files.map(([name]) => tab.text(name)));
    assert.ok(files.every(([, text], number) => texts[number] === text));
    const most = await worker.evaluate(() => self.most);
    assert.ok(most > 1 && most <= 6, `${most} requests were open at once`);
  });

  await scope.test("a sleep ends the worker, and the next one goes on", async () => {
    await tab.page.workers()[0].evaluate(() => {
      const wall = Date.now;
      Date.now = () => wall() + 9000;
    });
    assert.deepEqual(await tab.after(3), ["up", "the computer has slept, or its clock was set", "up"]);
    assert.equal(await tab.text("notes.md"), "two");
  });

  await scope.test("a second tab waits for the first", async () => {
    const second = await openTab(browser, origin);
    const waiting = () => second.page.evaluate(async () => (await navigator.locks.query()).pending.length);
    await until("it waits", async () => (await waiting()) === 1);
    assert.deepEqual([await second.links(), second.page.workers()], [["elsewhere"], []]);
    await tab.page.close();
    await until("it takes over", async () => (await second.links()).at(-1) === "up");
    assert.equal(await second.text("notes.md"), "two");
  });

  await scope.test("its storage holds no title and no content, and outlasts the browser", async () => {
    await browser.close();
    // The device file names the space, which shows that this search reaches the storage.
    assert.deepEqual(
      [SPACE, "mayor-secret", "Meet at noon"].map((it) => holds(profile, it)),
      [true, false, false],
    );
    for (const copy of [early, stolen]) fs.cpSync(profile, copy, { recursive: true });
    assert.equal(await (await start(early)).text(SECRET), "Meet at noon.", "a copy works before the cut-off");
    ana.write({ "later.txt": "three" });
    tab = await start(profile);
    await until("the save arrives", async () => (await tab.paths(children)).includes("later.txt"));
    assert.equal(await tab.text("later.txt"), "three");
  });

  await scope.test("once it is revoked, neither it nor a copy opens anything", async () => {
    await ana.json("revoke", "phone", "--since", "now");
    assert.deepEqual(await tab.after(3), ["up", "it has dropped its keys", "up"]);
    for (const open of [() => tab, () => start(stolen)]) {
      const tab = await open();
      for (const request of [children, preview(SECRET)]) {
        const { failure, replies } = await tab.call(request);
        assert.deepEqual([failure?.kind, replies], ["Revoked", []]);
      }
    }
  });
});
