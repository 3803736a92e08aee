// What a member does seldom, or only when something takes long.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { open } from "./browser.js";
import { admit, Computer, create, newsroom, startStore, until } from "./programs.js";

test("a slow upload shows its progress, and is safe only at its end", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  await tab.isIn("in-sync");
  await ana.json("limit", ana.space, "--up", "100kB");
  ana.write({ film: randomBytes(30 << 20).toString("base64") });
  const bar = tab.page.locator('[data-state="queued"]').getByRole("progressbar", { name: "Transfer" });
  const part = () => bar.evaluate((/** @type {HTMLProgressElement} */ it) => it.position);
  await until("the bar moves", async () => (await part()) > 0);
  await tab.inspect("progress");
  assert.ok((await part()) < 0.9, "what is only read does not count as sent");
  await ana.json("limit", ana.space, "--up", "off");
  await tab.isIn("in-sync");
  assert.equal((await ana.json("ls", ana.space)).length, 2);
});

test("a removal names the invite that it waits for, and can go on without it", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const ben = await admit(t, ana, "ben", "laptop");
  await ben.json("invite", ben.space, "--mine");
  const state = async () => (await ana.json("devices")).find((it) => it.member === "ben")?.state;
  const tab = await open(t, await ana.url());
  await tab.press("People");
  await tab.press("Remove: ben/laptop");
  await tab.press("Continue");
  await tab.press("Revoke for good");
  await tab.press("See what it waits for");
  await tab.press("Go on without…");
  await tab.inspect("witness");
  assert.notEqual(await state(), "revoked");
  await tab.press("Go on without it");
  await tab.sees(tab.front.locator("[aria-current=step]").getByText("Done"));
  assert.equal(await state(), "revoked");
});

test("the kit is tested, a store is left, a moved folder is found, and syncing stops", async (t) => {
  const [ana, store] = [new Computer(t), await startStore(t)];
  ana.write({ "leads.txt": "one\n" });
  fs.mkdirSync(`${ana.dir}/disk`);
  await ana.json("init", "desk", "--member", "ana");
  const stores = ["--store", store.url, "--store", `file://${ana.dir}/disk`];
  const [{ recovery_kit }] = await ana.json("create", ana.space, ...stores, "--staleness", "0s");
  const tab = await open(t, await ana.url());
  await tab.isIn("in-sync");

  await tab.press("Stores");
  await tab.page.locator("li", { hasText: "/disk" }).getByRole("button", { name: "Manage…" }).click();
  await tab.press("Remove…");
  await tab.press("Move everything off it");
  await tab.enter({ "I have printed the signpost": true });
  await tab.finish("holds none of the space’s documents now");
  await tab.press("Dismiss");

  await tab.press("Settings");
  await tab.press("Test…");
  await tab.enter({ "Recovery kit": `${recovery_kit}` });
  await tab.press("Test it");
  await tab.finish("kit works");

  fs.renameSync(ana.space, `${ana.dir}/Moved`);
  await tab.press("Find it…");
  await tab.enter({ Folder: "~/Moved" });
  await tab.press("Sync this folder");
  await tab.press("Share all of it");
  await tab.finish("is in step again");
  await tab.press("Moved Safe");

  await admit(t, Object.assign(ana, { space: `${ana.dir}/Moved` }), "ben", "laptop", "--admin");
  await tab.press("Settings");
  await tab.press("Stop…");
  await tab.press("Stop syncing");
  await tab.finish("is an ordinary folder now");
  await tab.sees("Make a new space");
  assert.equal(ana.read("leads.txt"), "one\n");
});

test("a keeper is offered to a space of 16 devices, and a computer joins as one", async (t) => {
  const [ana, server, store] = [new Computer(t), new Computer(t), await startStore(t)];
  await ana.json("init", "desk", "--member", "ana");
  const kit = await create(ana, store, ana.space);
  const overview = await open(t, await ana.url());
  await Promise.all(Array.from({ length: 15 }, (_, number) => admit(t, ana, `member${number}`, "laptop")));
  const offer = overview.page.getByText("losing one moves everything");
  await overview.sees(offer);
  await overview.inspect("keeper-offer");

  await server.json("init", "server", "--member", "ana");
  const [{ invite }] = await ana.json("invite", ana.space, "--admin");
  const tab = await open(t, await server.url());
  await tab.page.getByRole("button", { name: "Join as a keeper" }).click();
  await tab.enter({ Invite: `${invite}`, "Recovery kit": kit, Folder: server.space });
  await tab.press("Join");
  await tab.press("Make it a keeper");
  await until("it lends", async () => `${(await ana.json("status"))[0]?.lenders}` === "ana/server");
  await until("the offer goes", async () => (await offer.count()) === 0);
});
