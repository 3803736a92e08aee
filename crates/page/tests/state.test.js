// The page shows what the command would, through outages, locks and restarts.

import assert from "node:assert/strict";
import fs from "node:fs";
import test from "node:test";
import { open } from "./browser.js";
import { Computer, newsroom, until } from "./programs.js";

test("work is unsaved while the store is out, and a mass deletion waits for an answer", async (t) => {
  const photos = Object.fromEntries(Array.from({ length: 60 }, (_, index) => [`photos/${index}`, `${index}`]));
  const { ana, store } = await newsroom(t, { ...photos, "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  /** @type {(state: string) => Promise<void>} */
  const bothSay = async (state) => {
    await tab.isIn(state);
    assert.equal((await ana.json("status"))[0].state, state);
  };
  await bothSay("in-sync");
  store.setFaults("--down");
  await bothSay("offline");
  ana.write({ "leads.txt": "two\n" });
  await bothSay("queued");
  await tab.sees("1 change is only on this device");
  await tab.inspect("queued");
  await tab.press("Stores");
  await tab.sees("Failing");
  await tab.sees(tab.page.getByRole("img", { name: /^Requests in a minute: at most [1-9]/ }));
  await tab.sees(/^\$0\.0+[1-9]\d? so far/);
  await tab.inspect("stores");
  await tab.press("Overview");
  store.setFaults();
  await bothSay("in-sync");
  await tab.sees("Saved just now");
  await tab.inspect("safe");

  fs.renameSync(`${ana.space}/photos`, `${ana.dir}/trash`);
  await bothSay("needs-attention");
  await tab.press("Review…");
  await tab.sees("60 deleted files");
  await tab.inspect("held");
  await tab.press("Bring them back");
  await tab.finish("Brought back 60 files");
  assert.equal(ana.read("photos/59"), "59");

  await tab.press("Settings");
  await tab.press("Set…");
  await tab.enter({ Sending: "500 kB a second" });
  await tab.press("Set them");
  await tab.finish("sent at up to 500.0 kB a second, and fetched at full speed");
  await tab.press("Pause");
  await tab.finish("is paused");
  await tab.press("Overview");
  await bothSay("stopped");
  await tab.press("Resume");
  await bothSay("in-sync");
});

test("a store that refuses its key gets a new one, and a second store is added", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  await tab.isIn("in-sync");
  store.setToken("the-next-token");
  await tab.press("Enter the new key…");
  await tab.enter({ Token: "the-next-token" });
  await tab.press("Use this key");
  await tab.finish("This device now uses its own key");
  await tab.isIn("in-sync");

  await tab.press("Stores");
  await tab.press("Add a store…");
  await tab.enter({ Store: "A folder on a disk or a network drive", "The store’s folder": "~/spare disk" });
  await tab.press("Add it");
  await tab.enter({ "I have printed the signpost": true });
  await tab.finish("is part of the space");
  assert.notDeepEqual(fs.readdirSync(`${ana.dir}/spare disk`), []);
});

test("a lock or a stop clears the page, which then carries on", async (t) => {
  const { ana } = await newsroom(t, { "source.txt": "her name\n" });
  const tab = await open(t, await ana.url());
  const passphrase = "correct horse battery staple anchor";
  await tab.press("This device");
  await tab.press("Set a passphrase…");
  for (const label of ["New passphrase (five or more random words)", "The same again"]) {
    await tab.enter({ [label]: passphrase });
    await tab.page.keyboard.press("Enter");
  }
  await tab.finish("The passphrase is set");
  await tab.press("Newsroom Safe");
  await tab.press("Files");

  /** @type {(secret: string) => Promise<void>} */
  const unlock = async (secret) => {
    await tab.enter({ Passphrase: secret });
    await tab.press("Unlock");
  };
  /** @type {Array<[() => Promise<unknown>, string]>} */
  const interruptions = [
    [() => ana.json("lock"), "Cranny is locked"],
    [() => ana.kill(), "Cranny is not running"],
  ];
  for (const [interrupt, words] of interruptions) {
    await tab.press("source.txt");
    await tab.sees("her name");
    const reloaded = tab.page.waitForEvent("load");
    await interrupt();
    if (words.includes("locked")) await reloaded;
    await tab.sees(words);
    assert.doesNotMatch(await tab.page.content(), /source|her name|Newsroom|Safe/);
    await ana.url();
    await reloaded;
    await unlock("wrong");
    await tab.sees("If it is forgotten");
    await tab.press("Close");
    await tab.inspect("locked");
    await unlock(passphrase);
  }
  await tab.sees("source.txt");
});

test("a slow setup leaves no dialog in front of the first screen", async (t) => {
  const computer = new Computer(t);
  const tab = await open(t, await computer.url());
  await tab.enter({ "Your name": "ana", "This device’s name": "laptop" });
  const [program] = computer.running();
  process.kill(program, "SIGSTOP");
  await tab.press("Continue");
  await tab.sees("Stop waiting");
  process.kill(program, "SIGCONT");
  await tab.sees(tab.front.getByText("Make a new space"));
});

test("a program that has frozen is not called safe", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  await tab.isIn("in-sync");
  const [program] = ana.running();
  process.kill(program, "SIGSTOP");
  await tab.sees("Cranny has not answered");
  assert.doesNotMatch(await tab.page.content(), /Safe/);
  process.kill(program, "SIGCONT");
  await tab.isIn("in-sync");
});

test("an invite is made with the keyboard alone, in a narrow window", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  /** @type {(name: string) => Promise<void>} */
  const choose = async (name) => {
    await until(`${name} has the keyboard`, async () => {
      await tab.page.keyboard.press("Tab");
      return (
        name ===
        (await tab.page.evaluate(() => document.activeElement?.ariaLabel ?? document.activeElement?.textContent))
      );
    });
    await tab.page.keyboard.press("Enter");
  };
  await tab.page.setViewportSize({ width: 360, height: 640 });
  for (const name of ["Menu", "Travel", "Menu", "NewsroomSafe", "People", "Invite…", "Make the invite", "OK"])
    await choose(name);
  assert.equal((await ana.json("invite", ana.space, "--list")).length, 1);
  await tab.sees(tab.page.locator(":focus", { hasText: /^Invite…$/ }));
  await choose("Cancel");
  await tab.finish("has ended");
  assert.deepEqual(await ana.json("invite", ana.space, "--list"), []);
});

test("an answer covers only the held changes that were shown", async (t) => {
  const files = Array.from({ length: 60 }, (_, index) => [`${index < 30 ? "junk" : "photos"}/${index}`, `${index}`]);
  const { ana } = await newsroom(t, { ...Object.fromEntries(files), "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  fs.renameSync(`${ana.space}/junk`, `${ana.dir}/junk`);
  await tab.press("Review…");
  await tab.sees("30 deleted files");
  fs.renameSync(`${ana.space}/photos`, `${ana.dir}/photos`);
  await tab.sees("60 changes are held back");
  await tab.press("I meant it, for everyone");
  await tab.sees(/look at them again|Deleted \d+ files|All your work is saved/);
  assert.equal((await ana.json("ls", ana.space)).length, 61);
  await tab.press("Close");
  await tab.sees("60 deleted files");
  await tab.press("I meant it, for everyone");
  await until("all are deleted", async () => (await ana.json("ls", ana.space)).length === 1);
});

test("a change is not called saved while a status waits for a silent store", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  await tab.isIn("in-sync");
  // No later status ever ends.
  await tab.page.evaluate(() => {
    const send = WebSocket.prototype.send;
    WebSocket.prototype.send = function (message) {
      if (!`${message}`.includes('"Status"')) send.call(this, message);
    };
  });
  store.setFaults('--trouble={"manner": "silent"}');
  ana.write({ "new.txt": "two\n" });
  await tab.isIn("queued");
  assert.doesNotMatch(await tab.front.innerText(), /All your work is saved|Safe/);
});
