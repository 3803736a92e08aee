// Lists show all that there is, and an action covers only what was shown.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { open } from "./browser.js";
import { admit, Computer, newsroom, startStore, until } from "./programs.js";

test("a restore replaces no version that has come since its row was drawn", async (t) => {
  const { ana } = await newsroom(t, { "plan.txt": "old\n", "leads.txt": "one\n" });
  ana.remove("plan.txt");
  ana.write({ "leads.txt": "two\n" });
  await ana.json("sync");
  const ben = await admit(t, ana, "ben", "laptop");
  const tab = await open(t, await ana.url());
  await tab.press("Deleted");
  const staleButton = await tab.page.getByRole("button", { name: "Restore: plan.txt" }).elementHandle();
  ben.write({ "plan.txt": "new\n" });
  await ben.json("sync");
  await staleButton?.evaluate((/** @type {HTMLElement} */ it) => it.click());
  await tab.sees(/look at it again|Restored/);
  await ben.json("sync");
  assert.equal(ben.read("plan.txt"), "new\n");
  await tab.press("Close");

  await tab.press("Files");
  await tab.press("History: leads.txt");
  await tab.sees("Current");
  ben.write({ "leads.txt": "three\n" });
  await ben.json("sync");
  await tab.press("Restore");
  await tab.sees("leads.txt has changed; look at it again");
  await tab.press("Close");
  await until("the new version shows", async () => (await tab.front.locator("li").count()) === 3);
  await tab.press("Restore");
  await until("it is restored", () => ana.read("leads.txt") === "two\n");
});

test("a link shows no file that has taken its row's name", async (t) => {
  const { ana } = await newsroom(t, { "plan.txt": "public\n", "leads.txt": "secret\n" });
  const ben = await admit(t, ana, "ben", "laptop");
  const tab = await open(t, await ana.url());
  await tab.press("Files");
  await tab.press("Share: plan.txt");
  fs.renameSync(`${ben.space}/leads.txt`, `${ben.space}/plan.txt`);
  await ben.json("sync");
  await until("the other file has the name", () => ana.read("plan.txt") === "secret\n");
  await tab.press("Make the link");
  await tab.sees(tab.page.getByText("has changed since it was listed").or(tab.page.locator(".code")));
  assert.equal(await tab.page.locator(".code").count(), 0);
});

test("a deleted file can be found after its name was used again", async (t) => {
  const { ana } = await newsroom(t, { "plan.txt": "the first plan\n" });
  ana.remove("plan.txt");
  await ana.json("sync");
  ana.write({ "plan.txt": "another\n" });
  await ana.json("sync");
  const tab = await open(t, await ana.url());
  await tab.press("Deleted");
  await tab.press("History: plan.txt");
  await tab.press("Restore");
  await until("it is back", () => ana.read("plan.txt") === "the first plan\n");
});

test("going back in time says what stays, and can take that away again", async (t) => {
  const { ana } = await newsroom(t, { "plan.txt": "old\n", "leads.txt": "one\n" });
  const pause = () =>
    sleep(2000)
      .then(Date.now)
      .finally(() => sleep(2000));
  const withPlan = await pause();
  ana.remove("plan.txt");
  await ana.json("sync");
  const withoutPlan = await pause();
  const tab = await open(t, await ana.url());
  /** @type {(moment: number) => Promise<void>} */
  const choose = async (moment) => {
    await tab.press("Go back…");
    assert.doesNotMatch(await tab.front.innerText(), /can itself be undone/);
    await tab.enter({ "Back to when?": "At a certain time" });
    // The field takes whole minutes, which would make this slow.
    await tab.front.locator("form").evaluate((it) => it.setAttribute("novalidate", ""));
    const local = new Date(moment - new Date().getTimezoneOffset() * 60_000);
    await tab.enter({ "Date and time": local.toISOString().slice(0, 19).replace(/:00$/, "") });
  };
  await tab.press("Settings");
  await choose(withPlan);
  await tab.press("Go back");
  await tab.finish("Restored plan.txt");
  await choose(withoutPlan);
  await tab.enter({ "Also delete": true });
  await tab.press("Go back");
  await tab.finish("Removed plan.txt");
  assert.deepEqual([ana.read("plan.txt"), ana.read("leads.txt")], [undefined, "one\n"]);
});

test("a search finds names however their accents are written", async (t) => {
  const { ana } = await newsroom(t, { "cafe\u0301.txt": "1", "İstanbul.txt": "2", "gone.txt": "3" });
  ana.remove("gone.txt");
  await ana.json("sync");
  const tab = await open(t, await ana.url());
  await tab.press("Files");
  for (const [typed, name] of [
    ["caf\u00e9", "cafe\u0301.txt"],
    ["istanbul", "İstanbul.txt"],
  ]) {
    await tab.enter({ "Search this space": typed });
    await until(
      `${name} is found`,
      async () => `${await tab.page.locator(".rows .name").allInnerTexts()}`.normalize() === name.normalize(),
    );
  }
  await tab.press("Deleted");
  await tab.enter({ "Search deleted files": "harbour" });
  await tab.sees("Nothing found");
});

test("a folder is in one order across its pages", async (t) => {
  const names = Array.from({ length: 230 }, (_, index) => `page ${index}`);
  const { ana } = await newsroom(t, Object.fromEntries([...names, "zebra/file"].map((it) => [it, it])));
  const tab = await open(t, await ana.url());
  const shown = () => tab.page.locator(".rows .name").allInnerTexts();
  await tab.press("Files");
  await tab.sees("Next page");
  const first = await shown();
  await tab.press("Next page");
  await tab.sees("Previous page");
  assert.deepEqual([...first, ...(await shown())], ["zebra", ...names]);
});

test("a comparison shows the new text once a side has changed", async (t) => {
  const { ana } = await newsroom(t, { "draft.md": "unknown\n" });
  const ben = await admit(t, ana, "ben", "laptop");
  await ana.kill();
  ana.write({ "draft.md": "four\n" });
  ben.write({ "draft.md": "six\n" });
  await ben.json("sync");
  await ana.json("sync");
  const tab = await open(t, await ana.url());
  await tab.press("Compare…");
  await tab.sees("four");
  ana.write({ "draft.md": "A late edit.\n" });
  await ana.json("sync");
  await tab.press("Keep this one");
  await tab.press("Close");
  await tab.sees("A late edit.");
});

test("a link is shown even if its dialog was dismissed while it was copied", async (t) => {
  const { ana, store } = await newsroom(t, { film: randomBytes(1 << 20).toString("base64") });
  const tab = await open(t, await ana.url());
  await tab.press("Files");
  await tab.press("Share: film");
  store.setFaults("--down");
  await tab.press("Make the link");
  await tab.press("Stop waiting");
  store.setFaults();
  await ana.json("open", await tab.code(), "opened");
  assert.equal(ana.read("../opened"), ana.read("film"));
});

test("an invite is for one owner, and can be found in the list", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  await admit(t, ana, "ben", "laptop");
  const tab = await open(t, await ana.url());
  await tab.press("People");
  await tab.press("Invite…");
  await tab.front.getByText("It is for a member’s new device").click();
  await tab.enter({ "It is for another device of my own": true, "That member’s name": "ben" });
  await tab.press("Make the invite");
  await tab.sees("No invite was made");
  await tab.press("Close");
  await tab.enter({ "That member’s name": "" });
  await tab.press("Make the invite");
  await tab.code();
  const [{ id }, ...others] = await ana.json("invite", ana.space, "--list");
  assert.deepEqual(others, []);
  await tab.sees(tab.front.getByText(`${id}`));
});

test("a long name may be in any script", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  await ana.url();
  const [computer, member, device] = [new Computer(t), "Ж".repeat(41), "語".repeat(64)];
  const tab = await open(t, await computer.url());
  await tab.enter({ "Your name": member, "This device’s name": device });
  await tab.press("Continue");
  await tab.sees("Make a new space");
  await computer.json("join", `${(await ana.json("invite", ana.space))[0].invite}`, computer.space);
  await computer.json("card", "new");
  assert.equal((await ana.json("devices")).find((it) => it.member === member)?.device, device);
});

/** @type {(folder: string, number: number) => Record<string, string>} */
const many = (folder, number) =>
  Object.fromEntries(Array.from({ length: number }, (_, index) => [`${folder}/${index}`, `${folder} ${index}`]));

test("a confirmation deletes no other files that are as many as those shown", async (t) => {
  const { ana } = await newsroom(t, { ...many("junk", 30), ...many("photos", 30), "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  fs.renameSync(`${ana.space}/junk`, `${ana.dir}/junk`);
  await tab.press("Review…");
  await tab.sees("30 deleted files");
  fs.renameSync(`${ana.space}/photos`, `${ana.dir}/photos`);
  fs.renameSync(`${ana.dir}/junk`, `${ana.space}/junk`);
  await until("only the photos are held", async () => {
    const [{ held_deletions, holds }] = await ana.json("deletions", ana.space);
    return held_deletions === 30 && !JSON.stringify(holds).includes("junk");
  });
  await tab.press("I meant it, for everyone");
  await tab.sees(/look at them again|Deleted \d+ files/);
  assert.equal((await ana.json("ls", ana.space)).length, 61);
});

test("bringing a burst back covers what passed before the brake closed", async (t) => {
  const photos = many("photos", 60);
  const { ana } = await newsroom(t, { ...photos, "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  await tab.isIn("in-sync");
  for (const name of Object.keys(photos)) {
    ana.remove(name);
    await sleep(333);
  }
  await tab.press("Review…");
  await tab.press("Bring them back");
  await tab.finish("Brought back");
  assert.equal((await ana.json("ls", ana.space)).length, 61);
});

test("freeing up a paused space is refused, and changes nothing", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const ben = await admit(t, ana, "ben", "laptop");
  await ana.json("pause", ana.space);
  const tab = await open(t, await ana.url());
  await tab.press("Settings");
  await tab.press("Free up");
  await tab.press("Close");
  ben.write({ "later.txt": "two\n" });
  await ben.json("sync");
  await ana.json("resume", ana.space);
  await ana.json("sync");
  assert.deepEqual([ana.read("leads.txt"), ana.read("later.txt")], ["one\n", "two\n"]);
});

test("updating a redundant link updates that link, and makes no other", async (t) => {
  const [ana, stores] = [new Computer(t), [await startStore(t), await startStore(t), await startStore(t)]];
  ana.write({ "story.txt": "The source is Ms Rao.\n" });
  await ana.json("init", "desk", "--member", "ana");
  await ana.json("create", ana.space, ...stores.flatMap((it) => ["--store", it.url]), "--staleness", "0s");
  await ana.json("sync");
  const [{ link }] = await ana.json("share", `${ana.space}/story.txt`, "--redundant");
  ana.write({ "story.txt": "The source is unnamed.\n" });
  await ana.json("sync");
  const tab = await open(t, await ana.url());
  await tab.press("Links");
  await tab.press("Update");
  await tab.code();
  await ana.json("open", `${link}`, "opened");
  assert.equal(ana.read("../opened"), "The source is unnamed.\n");
});

test("Update acts on its row's link, though this person has another to the file", async (t) => {
  const { ana } = await newsroom(t, { "story.txt": "The source is Ms Rao.\n" });
  const ben = await admit(t, ana, "ben", "laptop");
  await ben.json("sync");
  await ana.json("share", `${ana.space}/story.txt`);
  const [{ link }] = await ben.json("share", `${ben.space}/story.txt`);
  ana.write({ "story.txt": "The source is unnamed.\n" });
  await ana.json("sync");
  await ana.json("share", `${ana.space}/story.txt`);
  const tab = await open(t, await ana.url());
  await tab.press("Links");
  await tab.press("Update");
  await tab.code();
  await ana.json("open", `${link}`, "opened");
  assert.equal(ana.read("../opened"), "The source is unnamed.\n");
});

test("saying that they all belong covers no device that comes while that is on its way", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const ben = await admit(t, ana, "ben", "laptop", "--admin");
  await admit(t, ben, "carl", "laptop");
  const [tab, notices] = [
    await open(t, await ana.url()),
    async () => JSON.stringify((await ana.json("status"))[0].notices),
  ];
  await tab.press("Review…");
  await tab.page.evaluate(() => {
    const send = WebSocket.prototype.send;
    WebSocket.prototype.send = function (data) {
      if (`${data}`.includes('"checked":true')) addEventListener("go-on", () => send.call(this, data));
      else send.call(this, data);
    };
  });
  await tab.press("They all belong");
  await admit(t, ben, "dana", "laptop");
  await until("Ana has heard of Dana", async () => (await notices()).includes("dana"));
  await tab.page.evaluate(() => dispatchEvent(new Event("go-on")));
  await until("Carl belongs", async () => !(await notices()).includes("carl"));
  assert.match(await notices(), /dana/);
});
