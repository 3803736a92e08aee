// A member's life, with no command but `cranny ui`. Other commands only check what the page has done.

import assert from "node:assert/strict";
import fs from "node:fs";
import test from "node:test";
import { open } from "./browser.js";
import { admit, Computer, newsroom, STORE_TOKEN, startStore, until } from "./programs.js";

/** @type {(scope: import("./programs.js").Scope, member: string, device: string) => Promise<[Computer, import("./browser.js").Tab]>} */
const setUp = async (scope, member, device) => {
  const computer = new Computer(scope);
  const tab = await open(scope, await computer.url());
  await tab.enter({ "Your name": member, "This device’s name": device });
  await tab.inspect("welcome");
  await tab.press("Continue");
  return [computer, tab];
};

test("a space is made, joined, and recovered with its kit", async (t) => {
  const store = await startStore(t);
  const [ana, desk] = await setUp(t, "ana", "desk");
  ana.write({ "leads.txt": "the harbour\n" });
  await desk.sees("Make a new space");
  await desk.inspect("add");
  await desk.press("Make a new space");
  await desk.press("Browse…");
  await desk.press("Newsroom");
  await desk.press("Choose this folder");
  await desk.enter({ Store: "A Cranny server", Address: store.url, Token: "mistyped" });
  await desk.front.getByText("More").click();
  await desk.enter({ "The store’s answers may be this many seconds old": "0" });
  await desk.inspect("create");
  await desk.press("Make the space");
  await desk.sees("No space was created");
  await desk.press("Close");
  await desk.enter({ Token: STORE_TOKEN });
  await desk.press("Make the space");
  const kit = await desk.code();
  await desk.sees(desk.page.locator(".qr path"));
  await desk.inspect("kit");
  await desk.press("Stop waiting");
  for (const _ of [1, 2, 3]) await desk.page.keyboard.press("Escape");
  await ana.json("lock");
  await desk.sees("Cranny is locked");
  assert.equal(await desk.code(), kit, "the kit stays until the user has it");
  await desk.enter({ "I have printed": true });
  await Promise.all([desk.page.waitForEvent("load"), desk.press("Close")]);
  await desk.press("Unlock");
  await desk.press("Newsroom Safe · 1 thing needs you");
  await desk.press("Test my copy…");
  await desk.enter({ "Recovery kit": kit });
  await desk.press("Test it");
  await desk.finish("The kit works");
  await desk.press("Newsroom Safe");
  await desk.isIn("in-sync");

  await desk.press("People");
  await desk.press("Invite…");
  await desk.press("Make the invite");
  const invite = await desk.code();
  await desk.inspect("invite");
  await desk.press("OK");
  await desk.sees("Writer, from ana/desk");
  const [ben, laptop] = await setUp(t, "ben", "laptop");
  await laptop.press("Join with an invite");
  await laptop.enter({ Invite: invite, Folder: "~/Newsroom" });
  await laptop.press("Join");
  await laptop.finish("has joined the space");
  await laptop.isIn("in-sync");
  await until("Ben has the file", () => ben.read("leads.txt") === "the harbour\n");

  await desk.press("Role: ben/laptop");
  await desk.enter({ Role: "Read-only" });
  await desk.press("Change the role");
  await desk.finish("ben/laptop is now read-only");
  assert.equal((await ana.json("devices")).find((it) => it.member === "ben")?.role, "read-only");
  await desk.sees("Read-only ·");
  await desk.inspect("people");

  const [spare, tab] = await setUp(t, "ana", "spare");
  await tab.press("Recover with a kit");
  await tab.enter({ "Recovery kit": kit, Folder: "Newsroom" });
  await tab.press("Recover");
  await tab.press("Download everything");
  await tab.press("It stays");
  await tab.sees("is restored, and this device is an admin");
  assert.equal(spare.read("leads.txt"), "the harbour\n");
  await desk.press("Overview");
  await desk.press("Review…");
  await desk.sees(desk.front.getByText("The recovery kit was used"));
  await desk.press("They all belong");
  await until("the notice has gone", async () => `${(await ana.json("status"))[0].notices}` === "");
});

test("a laptop is paired, and emptied for a journey", async (t) => {
  const { ana } = await newsroom(t, { "source.txt": "a name\n" });
  const desk = await open(t, await ana.url());
  await desk.press("This device");
  await desk.inspect("device");
  await desk.press("Pair…");
  await desk.press("Show the code");
  const [computer, laptop] = await setUp(t, "ana", "laptop");
  await laptop.press("Bring my spaces");
  await laptop.enter({ Code: await desk.code(), Folder: "~" });
  await laptop.press("Pair");
  await desk.sees(await laptop.page.locator(".words").innerText());
  await desk.press("It is mine, and the words match");
  await laptop.press("Give it my spaces");
  await laptop.finish("Paired with ana/desk");
  await until("the laptop has the file", () => computer.read("source.txt"));

  await laptop.press("Travel");
  await laptop.inspect("travel");
  await laptop.press("Remove from this device…");
  await laptop.press("Cancel");
  await laptop.press("Remove from this device…");
  assert.ok(computer.read("source.txt"));
  await laptop.press("Remove them");
  await laptop.finish("its names and its keys");
  await laptop.sees("No space is on this device");
  assert.ok(!fs.existsSync(computer.space));
});

test("a taken laptop goes from pending to done, and its changes are taken back", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "honest\n", "source.txt": "a name\n" });
  const lost = await admit(t, ana, "ana", "laptop", "--mine");
  lost.write({ "leads.txt": "forged\n" });
  const [desk, thief] = [await open(t, await ana.url()), await open(t, await lost.url())];
  await until("the forgery arrives", () => ana.read("leads.txt") === "forged\n");
  const state = async () => (await ana.json("devices")).find((it) => it.device === "laptop")?.state;

  await desk.press("A device was taken");
  await desk.enter({ "ana/laptop": true, "When did it go missing?": "An hour ago" });
  await desk.inspect("taken");
  await desk.press("Cut it off");
  await desk.sees("This cannot be undone");
  await desk.inspect("confirm");
  await desk.page.keyboard.press("Enter");
  assert.equal(await state(), "active", "a stray key answers nothing");

  store.setFaults("--down");
  await desk.press("Revoke for good");
  const stage = desk.front.locator("[aria-current=step]");
  await desk.sees(stage.getByText("Pending"));
  await desk.inspect("pending");
  await ana.kill();
  await desk.sees("Cranny is not running");
  await ana.url();
  await desk.sees("Revoking ana/laptop: pending");
  store.setFaults();
  await desk.sees(stage.getByText("Done"));
  assert.equal(await state(), "revoked");
  await desk.inspect("done");

  await desk.press("See what was exposed");
  await desk.sees("source.txt");
  await desk.enter({ "What did it change since it went missing?": "An hour ago" });
  await desk.press("Show its changes");
  await desk.sees("Edited leads.txt");
  await desk.inspect("exposure");
  await desk.press("Take these back…");
  await desk.press("Take them back");
  await until("the forgery is gone", () => ana.read("leads.txt") === "honest\n");
  await thief.isIn("revoked");
  await thief.sees("Join again…");
  await thief.inspect("revoked");
});
