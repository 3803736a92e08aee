// Kits, keys and links: what the page says of each is still true after an interruption or a change.

import assert from "node:assert/strict";
import fs from "node:fs";
import http from "node:http";
import test from "node:test";
import { open } from "./browser.js";
import { hosted, listen } from "./outside.js";
import { admit, Computer, create, newsroom, STORE_TOKEN, startStore, until } from "./programs.js";

/** @import { Tab } from "./browser.js" */
/** @import { Scope, Store } from "./programs.js" */

/** @type {(scope: Scope, device: string) => Promise<Computer>} */
const named = async (scope, device) => {
  const computer = new Computer(scope);
  await computer.json("init", device, "--member", "ana");
  return computer;
};

/** @type {(tab: Tab, kit: string) => Promise<void>} */
const recover = async (tab, kit) => {
  await tab.press("Recover with a kit");
  await tab.enter({ "Recovery kit": kit, Folder: "Newsroom" });
  await tab.press("Recover");
  await tab.press("Download everything");
};

/** @type {(tab: Tab) => Promise<void>} */
const setPassphrase = async (tab) => {
  await tab.press("Set a passphrase…");
  for (const label of ["New passphrase (five or more random words)", "The same again"]) {
    await tab.enter({ [label]: "correct horse battery staple anchor" });
    await tab.page.keyboard.press("Enter");
  }
};

/** @type {(computer: Computer, store: Store) => Promise<void>} */
const replaceKey = async (computer, store) => {
  const accepts = async (/** @type {string} */ token) =>
    (await fetch(`${store.url}/${"0".repeat(64)}`, { headers: { authorization: `Bearer ${token}` } })).status !== 401;
  store.setToken(`${STORE_TOKEN}\nthe-next-token`);
  await until("the new key works", () => accepts("the-next-token"));
  Object.assign(computer.env, { CRANNY_STORE_TOKEN: "the-next-token" });
  await computer.json("store", "credential", computer.space, store.url, "--yes");
  store.setToken("the-next-token");
  await until("the old key is cancelled", async () => !(await accepts(STORE_TOKEN)));
};

test("a kit whose box was never ticked is asked for until its own space has tested it", async (t) => {
  const [ana, store] = [await named(t, "desk"), await startStore(t)];
  const tab = await open(t, await ana.url());
  await tab.press("Make a new space");
  await tab.enter({ Folder: "Newsroom", Store: "A Cranny server", Address: store.url, Token: STORE_TOKEN });
  await tab.front.getByText("More").click();
  await tab.enter({ "The store’s answers may be this many seconds old": "0" });
  await tab.press("Make the space");
  const kit = await tab.code();
  await tab.page.reload();
  await tab.sees("You may have no recovery kit");
  await tab.inspect("no-kit");
  await tab.press("Test my copy…");
  await tab.enter({ "Recovery kit": kit });
  await tab.press("Test it");
  await tab.finish("The kit works");
  await tab.press("Newsroom Safe");
});

test("the kit of another space fails the test", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  const kit = await create(await named(t, "other"), store, "Archive");
  const tab = await open(t, await ana.url());
  await tab.press("Settings");
  await tab.press("Test…");
  await tab.enter({ "Recovery kit": kit });
  await tab.press("Test it");
  await tab.sees("another space's kit");
});

test("a signpost whose box was never ticked is still owed", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  store.setToken(`${STORE_TOKEN}\nthe-next-token`);
  const tab = await open(t, await ana.url());
  for (const name of ["Stores", "Manage…", "Replace…"]) await tab.press(name);
  await tab.enter({ Token: "the-next-token" });
  await tab.press("Use this key");
  await tab.sees(tab.page.locator(".qr path"));
  await tab.page.reload();
  await tab.press("Overview");
  await tab.sees("The recovery kit may no longer work");
});

test("a recovery says how long another admin has been silent", async (t) => {
  const [ana, store] = [await named(t, "desk"), await startStore(t)];
  Object.assign(ana, { launcher: ["faketime", "--exclude-monotonic", "-f", "-490h"] }).write({ "leads.txt": "one\n" });
  const kit = await create(ana, store, "Newsroom");
  await ana.json("sync");
  const tab = await open(t, await (await named(t, "spare")).url());
  await recover(tab, kit);
  await tab.sees("Does ana/desk");
  assert.match(await tab.front.innerText(), /last seen 20 days ago/);
});

test("a recovery that is stopped and repeated leaves one entry of its device", async (t) => {
  const [ana, spare, store] = [await named(t, "desk"), await named(t, "spare"), await startStore(t)];
  /** @type {(() => Promise<unknown>) | undefined} Each put's answer waits for it. */
  let afterPut;
  const { origin } = await listen(t, (asked, answer) => {
    const { method, headers, url = "" } = asked;
    const passed = http.request(new URL(url, store.url), { method, headers }, async (reply) => {
      if (method === "PUT") await afterPut?.();
      reply.pipe(answer.writeHead(reply.statusCode ?? 500, reply.headers));
    });
    asked.pipe(passed.on("error", () => answer.destroy()));
  });
  const kit = await create(ana, { ...store, url: origin + new URL(store.url).pathname }, "Newsroom");
  const tab = await open(t, await spare.url());
  const [program] = spare.running();
  // The recovery stands still while the desk looks, and for good at the put that lets it in.
  const isLetIn = new Promise((resolve) => {
    const look = async () => {
      afterPut = undefined;
      process.kill(program, "SIGSTOP");
      const isIn = (await ana.json("devices")).some((it) => it.device === "spare");
      afterPut = isIn ? () => new Promise(() => {}) : look;
      process.kill(program, "SIGCONT");
      if (isIn) await new Promise(() => resolve(true));
    };
    afterPut = look;
  });
  await recover(tab, kit);
  await Promise.race([isLetIn, tab.sees("Does ana/desk")]);
  await tab.press("Stop waiting");
  afterPut = undefined;
  await tab.press("Recover");
  await tab.press("Download everything");
  await tab.sees("Does ana/desk");
  await tab.press("It stays");
  await tab.sees("is restored");
  assert.equal((await spare.json("devices")).filter((it) => it.device === "spare" && it.state === "active").length, 1);
});

test("a passphrase that was set in an outage is not said to cover the disk", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  store.setFaults("--down");
  const tab = await open(t, await ana.url());
  await tab.press("This device");
  await setPassphrase(tab);
  await tab.press("Close");
  await tab.sees("It has a passphrase");
  assert.match(await tab.front.innerText(), /can still open Newsroom/);
  ana.launcher = ["sh", "-c", '"$0" "$@" 2>&1'];
  assert.match(await ana.command("status"), /STILL OPEN/);
  store.setFaults();
  await tab.sees("Its disk opens no space without that");
});

test("a journey that has left files can be finished", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const laptop = await admit(t, ana, "ana", "laptop");
  laptop.write({ ".leads.txt.swp": "one\n" });
  const tab = await open(t, await laptop.url());
  for (const name of ["Travel", "Remove from this device…", "Remove them", "Keep them"]) await tab.press(name);
  await tab.sees("STILL ON THIS DEVICE");
  await laptop.kill();
  await laptop.url();
  await tab.page.reload();
  await tab.sees("Files are left");
  for (const name of ["Remove from this device…", "Remove them", "Delete them"]) await tab.press(name);
  await tab.sees("No space is on this device");
  assert.ok(!fs.existsSync(laptop.space));
});

for (const hasPassphrase of [false, true]) {
  test(`word of files left outlasts the restart after a journey, with${hasPassphrase ? "" : "out"} a passphrase`, async (t) => {
    const { ana } = await newsroom(t, { "leads.txt": "one\n" });
    const laptop = await admit(t, ana, "ana", "laptop");
    laptop.write({ ".leads.txt.swp": "one\n" });
    const tab = await open(t, await laptop.url());
    if (hasPassphrase) {
      await tab.press("This device");
      await setPassphrase(tab);
      await tab.finish("The passphrase is set");
    }
    for (const name of ["Travel", "Remove from this device…", "Remove them"]) await tab.press(name);
    await Promise.all([tab.page.waitForEvent("websocket"), tab.press("Keep them")]);
    if (!hasPassphrase) return tab.sees("STILL ON THIS DEVICE");
    await tab.sees("Cranny is locked");
    await tab.sees("files or keys may still be on this device");
    assert.doesNotMatch(await tab.page.content(), /leads|Newsroom/);
  });
}

test("the page loads afresh only once the restart after a journey is over", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const laptop = await admit(t, ana, "ana", "laptop");
  const tab = await open(t, await laptop.url());
  for (const name of ["Travel", "Remove from this device…"]) await tab.press(name);
  /** @type {string[]} */
  const order = [];
  tab.page.on("websocket", () => order.push("connects"));
  tab.page.on("request", (it) => it.isNavigationRequest() && order.push("loads"));
  // A reader who is quicker than the restart.
  await tab.page.evaluate(() =>
    setInterval(() => {
      for (const it of document.querySelectorAll("button")) if (it.textContent === "OK") it.click();
    }, 20),
  );
  await tab.press("Remove them");
  await until("the page has loaded afresh", () => order.includes("loads"));
  assert.equal(order[0], "connects");
  await tab.sees("No space is on this device");
});

test("the restart after a journey waits until the page has the result", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const laptop = await admit(t, ana, "ana", "laptop");
  const tab = await open(t, await laptop.url());
  // The journey's last words are slow, and are lost if the connection ends before them.
  await tab.page.routeWebSocket(/service/, (page) => {
    let slow = "never";
    page.connectToServer().onMessage((frame) => {
      const number = `${frame}`.split(",")[0];
      if (frame.includes('"Travelled"')) slow = number;
      if (number === slow) setTimeout(() => page.send(frame), 3000);
      else page.send(frame);
    });
  });
  await tab.page.reload();
  for (const name of ["Travel", "Remove from this device…"]) await tab.press(name);
  await Promise.all([tab.page.waitForEvent("websocket"), tab.press("Remove them")]);
  await tab.sees("No space is on this device");
  await tab.sees("its names and its keys");
  assert.doesNotMatch(await tab.page.content(), /before this had finished/);
});

test("the passphrase takes word that the device was revoked after an offline journey", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const laptop = await admit(t, ana, "ana", "laptop");
  await laptop.json("travel", "--offline", "--yes");
  const tab = await open(t, await laptop.url());
  await tab.press("This device");
  await tab.enter({ "This device has been revoked": true });
  await setPassphrase(tab);
  await tab.finish("The passphrase is set");
  await tab.sees("Its disk opens no space without that");
});

test("after a change of key, an old kit is sent to the signpost and an old invite to a new one", async (t) => {
  const [ana, store] = [await named(t, "desk"), await startStore(t)];
  const kit = await create(ana, store, "Newsroom");
  const [{ invite }] = await ana.json("invite", ana.space);
  await replaceKey(ana, store);
  const tab = await open(t, await (await named(t, "spare")).url());
  await recover(tab, kit);
  await tab.sees("the latest signpost");
  for (const name of ["Close", "Dismiss", "Join with an invite"]) await tab.press(name);
  await tab.enter({ Invite: `${invite}`, Folder: "Newsroom" });
  await tab.press("Join");
  await tab.sees(tab.front.getByText("ask for a new invite"));
});

test("links and invites that rest on a replaced key say so, and one link ends alone", async (t) => {
  const store = await startStore(t);
  const env = { CRANNY_STORE_TOKEN: STORE_TOKEN };
  const { ana } = await hosted(t, { ...store, origin: store.url, env, secret: STORE_TOKEN }, { "leads.txt": "one\n" });
  const share = () => ana.json("share", `${ana.space}/leads.txt`, "--web", "--with-key");
  await share();
  await ana.json("invite", ana.space);
  await replaceKey(ana, store);
  await share();
  const tab = await open(t, await ana.url());
  await tab.press("People");
  await tab.sees("It holds a store’s old key");
  await tab.press("Links");
  await tab.page.locator("li", { hasText: "old key" }).getByRole("button").click();
  await tab.finish("has ended");
  await until("one is left", async () => (await tab.page.locator(".rows li").count()) === 1);
  await tab.sees("Opens in a browser until");
});

test("links and invites of release 0.3.0 say so too when their key is replaced", async (t) => {
  const [ana, store] = [new Computer(t), await startStore(t)];
  const present = ana.program;
  const host = await listen(t, (_, answer) => answer.end());
  Object.assign(ana, { program: "cranny-0.3.0" }).write({ "leads.txt": "one\n" });
  await ana.json("init", "desk", "--member", "ana");
  await create(ana, store, "Newsroom");
  await ana.json("sync");
  await ana.json("page", `${host.origin}/Open.html`);
  await ana.json("share", `${ana.space}/leads.txt`, "--web", "--with-key");
  await ana.json("invite", ana.space);
  ana.program = present;
  await replaceKey(ana, store);
  const tab = await open(t, await ana.url());
  await tab.press("People");
  await tab.sees("It holds a store’s old key");
  await tab.press("Links");
  await tab.sees("It was made with a store’s old key");
});

test("ending a link in an outage shows, and leaves the other link to its file", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  const [{ link: fixed }] = await ana.json("share", `${ana.space}/leads.txt`);
  const [{ link: following }] = await ana.json("share", `${ana.space}/leads.txt`, "--follow");
  const tab = await open(t, await ana.url());
  await tab.press("Links");
  await tab.sees("Shows whatever");
  store.setFaults("--down");
  await tab.page.locator("li", { hasText: "Shows whatever" }).getByRole("button").click();
  await tab.press("Close");
  await tab.sees("Being ended");
  store.setFaults();
  await until("one is left", async () => (await tab.page.locator(".rows li").count()) === 1);
  await assert.rejects(ana.json("open", `${following}`, "ended"));
  await ana.json("open", `${fixed}`, "opened");
});

test("the removal of a store names the links that end with it", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  await ana.json("share", `${ana.space}/leads.txt`);
  Object.assign(ana.env, { CRANNY_STORE_TOKEN: STORE_TOKEN });
  await ana.json("store", "add", ana.space, (await startStore(t)).url, "--staleness", "0s");
  const tab = await open(t, await ana.url());
  await tab.press("Stores");
  await tab.page
    .locator("li", { hasText: new URL(store.url).host })
    .getByRole("button")
    .click();
  await tab.press("Remove…");
  await tab.sees("can never use");
  assert.match(await tab.front.innerText(), /end with that store.*leads\.txt/);
});
