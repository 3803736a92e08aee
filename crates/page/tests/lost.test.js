// The page revokes exactly whom the user picked, and claims no more than holds.

import assert from "node:assert/strict";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { open } from "./browser.js";
import { admit, create, letIn, newsroom, until } from "./programs.js";

/** @import { Tab } from "./browser.js" */
/** @import { Computer } from "./programs.js" */

/** Longer than the command stays in an outage. */
const LONG_OUTAGE_MS = 40_000;

/** @type {(tab: Tab) => Promise<void>} */
const cutOff = async (tab) => {
  await tab.enter({ "When did it go missing?": "Just now" });
  await tab.press("Cut it off");
  await tab.press("Revoke for good");
};

/** @type {(tab: Tab, stage: string) => Promise<void>} */
const reaches = (tab, stage) => tab.sees(tab.page.locator("dialog [aria-current=step]").getByText(stage));

/** @type {(computer: Computer, device: string) => Promise<unknown[]>} The ids of its entries that are in. */
const active = async (computer, device) =>
  (await computer.json("devices")).filter((it) => it.device === device && it.state === "active").map((it) => it.id);

/** @type {(scope: import("./programs.js").Scope) => Promise<Computer>} Her laptop has two entries in each of two spaces. */
const afterJourney = async (scope) => {
  const { ana, store } = await newsroom(scope, { "leads.txt": "one\n" });
  await create(ana, store, "Archive");
  const laptop = await admit(scope, ana, "ana", "laptop");
  await letIn(ana, laptop, "Archive");
  await laptop.json("travel", "--yes");
  for (const space of ["Newsroom", "Archive"]) await letIn(ana, laptop, space);
  return ana;
};

test("a laptop that has joined two spaces twice is one choice, and goes from both", async (t) => {
  const ana = await afterJourney(t);
  const tab = await open(t, await ana.url());
  await tab.press("A device was taken");
  await tab.sees("ana/laptop");
  assert.equal(await tab.page.getByRole("radio").count(), 1);
  await tab.enter({ "ana/laptop": true });
  await cutOff(tab);
  await reaches(tab, "Done");
  assert.deepEqual(await active(ana, "laptop"), []);
});

test("removing one entry of a device names it, and does not call the device shut out", async (t) => {
  const tab = await open(t, await (await afterJourney(t)).url());
  await tab.press("People");
  await tab.press("Remove: ana/laptop");
  await tab.press("Continue");
  await tab.press("Revoke for good");
  await reaches(tab, "Done");
  assert.doesNotMatch(await tab.front.innerText(), /No key that it ever held/);
  await tab.sees("It can still fetch from");
  await tab.inspect("one-entry");
});

test("a removal that outlasts a restart keeps the name of its device", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  await admit(t, ana, "ben", "laptop");
  const tab = await open(t, await ana.url());
  await tab.press("People");
  await tab.press("Remove: ben/laptop");
  await tab.press("Continue");
  await tab.sees("This cannot be undone");
  store.setFaults("--down");
  await tab.press("Revoke for good");
  await reaches(tab, "Pending");
  await ana.kill();
  await tab.sees("Cranny is not running");
  await ana.url();
  await tab.press("A device was taken");
  await tab.sees("Revoking ben/laptop: pending");
});

test("of three laptops with one name, only the chosen one is cut off", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  await create(ana, store, "Archive");
  await admit(t, ana, "ana", "laptop", "--mine");
  await ana.json("revoke", "laptop", "--yes");
  await letIn(ana, await admit(t, ana, "ana", "laptop", "--mine"), "Archive", "--mine");
  const spare = await admit(t, ana, "ana", "laptop", "--mine");
  const tab = await open(t, await ana.url());
  await tab.press("A device was taken");
  await tab.enter({ "2 spaces": true });
  await cutOff(tab);
  await reaches(tab, "Done");
  assert.deepEqual(await active(ana, "laptop"), [(await spare.json("devices")).find((it) => it.this_device)?.id]);
});

test("a revocation is followed through a long outage, which is then no longer shown", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  await admit(t, ana, "ben", "laptop");
  const tab = await open(t, await ana.url());
  await tab.press("A device was taken");
  await tab.enter({ "ben/laptop": true });
  store.setFaults("--down");
  await cutOff(tab);
  await reaches(tab, "Pending");
  await sleep(LONG_OUTAGE_MS);
  store.setFaults();
  await reaches(tab, "Done");
  assert.doesNotMatch(await tab.front.innerText(), /Held up|may still fetch/);
});

test("a name that turns out to match nobody after an outage is not left pending", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  await admit(t, ana, "ben", "laptop");
  await ana.kill();
  store.setFaults("--down");
  const tab = await open(t, await ana.url());
  await tab.press("A device was taken");
  await tab.enter({ "Which device?": "ben laptop" });
  await cutOff(tab);
  await reaches(tab, "Pending");
  await sleep(LONG_OUTAGE_MS);
  store.setFaults();
  await tab.sees(tab.front.getByText("Nothing was revoked"));
  assert.doesNotMatch(await tab.front.innerText(), /goes on by itself|Pending/);
});

test("exposure counts from the moment that the revocation was given", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n", "source.txt": "one\n" });
  const thief = await admit(t, ana, "ben", "laptop");
  const tab = await open(t, await ana.url());
  await tab.press("A device was taken");
  await tab.enter({ "ben/laptop": true });
  store.setFaults("--down");
  await cutOff(tab);
  await reaches(tab, "Pending");
  const [program] = ana.running();
  process.kill(program, "SIGSTOP");
  await sleep(2000);
  store.setFaults();
  thief.write({ "leads.txt": "forged\n", "source.txt": "forged\n" });
  await thief.json("sync");
  process.kill(program, "SIGCONT");
  await reaches(tab, "Done");
  await sleep(2000);
  await tab.press("See what was exposed");
  await tab.sees("It changed 2 files");
  await tab.press("Take these back…");
  await tab.press("Take them back");
  await tab.sees("Restored leads.txt");
  await until("the forgery is gone", () => ana.read("leads.txt") === "one\n");
});

test("the buttons of a held card act on that card alone", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  /** @type {unknown[]} */
  const laptops = [];
  for (const member of ["ben", "ben", "cleo"]) {
    const laptop = await admit(t, ana, member, "laptop");
    await ana.json("card", "hold", `${(await laptop.json("card", "new"))[0].card}`);
    laptops.push((await laptop.json("devices")).find((it) => it.this_device)?.id);
  }
  const tab = await open(t, await ana.url());
  await tab.press("Cards");
  await tab.press("Use it…");
  await cutOff(tab);
  // The card cannot tell the later namesake from the same laptop with a new home.
  await tab.sees("may be the same one set up anew");
  await tab.sees("Spaces that are not listed");
  await tab.press("Close");
  await tab.page.keyboard.press("Escape");
  await until("the first is out", async () => !(await active(ana, "laptop")).includes(laptops[0]));
  assert.deepEqual(new Set(await active(ana, "laptop")), new Set(laptops.slice(1)));

  const buttons = tab.page.getByRole("button", { name: "Let go" });
  await buttons.first().click();
  await tab.finish("Let go of the card");
  await until("its row has gone", async () => (await buttons.count()) < 3);
  await buttons.first().hover();
  await tab.page.mouse.down({ clickCount: 2 });
  await tab.page.mouse.up({ clickCount: 2 });
  await sleep(2000);
  assert.equal((await ana.json("card", "list")).length, 2);
});

test("the words of a check-in outlast a lock, and the names beside them do not", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const [{ card }] = await (await admit(t, ana, "ben", "laptop")).json("card", "new");
  const tab = await open(t, await ana.url());
  await tab.press("Cards");
  await tab.press("Hold a card…");
  await tab.enter({ Card: `${card}`, "Use it by itself after a silence of": "12 hours" });
  await tab.press("Hold it");
  const words = await tab.page.locator(".words").innerText();
  await ana.json("lock");
  await tab.sees("Cranny is locked");
  await tab.sees(words);
  assert.doesNotMatch(await tab.page.content(), /ben\/laptop/);
});

test("of two laptops with one name, the question names the chosen one, which is then no choice", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  await admit(t, ana, "ben", "laptop");
  await admit(t, ana, "ben", "laptop");
  const [lost, kept] = (await active(ana, "laptop")).map((id) => `${id}`.slice(0, 8));
  const tab = await open(t, await ana.url());
  await tab.press("A device was taken");
  await tab.enter({ [lost]: true, "When did it go missing?": "Just now" });
  await tab.press("Cut it off");
  await tab.sees("This cannot be undone");
  const question = await tab.front.innerText();
  assert.deepEqual([question.includes(lost), question.includes(kept)], [true, false]);
  await tab.press("Revoke for good");
  await tab.press("Stop waiting");
  await until("only the other is offered", async () => (await tab.page.getByRole("radio").count()) === 1);
  assert.equal(await tab.page.getByRole("radio").isChecked(), false);
  assert.equal(await tab.page.getByLabel("Which device?").inputValue(), "");
});

test("a revocation names the links that it ends", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  await admit(t, ana, "ana", "laptop", "--mine");
  await ana.json("share", `${ana.space}/leads.txt`);
  const tab = await open(t, await ana.url());
  await tab.press("A device was taken");
  await tab.enter({ "ana/laptop": true });
  await cutOff(tab);
  await reaches(tab, "Done");
  await tab.sees(tab.front.getByText(/these links end .*: leads\.txt/));
  await tab.press("OK");
  await tab.page.getByRole("link", { name: /^Newsroom/ }).click();
  await tab.press("Links");
  await tab.sees(/these links end .*: leads\.txt/);
});
