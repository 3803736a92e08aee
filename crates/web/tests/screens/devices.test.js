// Devices and people, from a phone: pairing, cutting off, letting in, locking and leaving.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { on } from "node:events";
import { createInterface } from "node:readline";
import test from "node:test";
import { admit, Computer } from "../../../page/tests/programs.js";
import { entryOf, hosted, inviteLink, newBrowser, openTab } from "./stage.js";

/** @import { Phone } from "./stage.js" */

const PASSPHRASE = "five random words are enough";

/** @type {(phone: Phone, stage: string) => Promise<void>} */
const reaches = (phone, stage) => phone.sees(phone.page.locator("dialog [aria-current=step]").getByText(stage));

test("a paired phone cuts off its owner's laptop, locks, and leaves before a border", async (t) => {
  const [{ ana, store }, browser] = await Promise.all([hosted(t, { "leads.txt": "one" }), newBrowser(t)]);
  const laptop = await admit(t, ana, "ben", "laptop");
  const pairing = spawn(laptop.program, ["--home", laptop.home, "--json", "--yes", "pair", "--web"], {
    env: laptop.env,
  });
  t.after(() => pairing.kill("SIGKILL"));
  const [line] = (await on(createInterface(pairing.stdout), "line").next()).value;
  const phone = await openTab(browser, JSON.parse(line).invite, store.url);

  await t.test("it pairs by a link", async () => {
    await phone.enter({ "Your name": "ben", "This device’s name": "phone" });
    await phone.presses("Pair", "Keep them here");
    await phone.finish("Paired with ben/laptop");
    await phone.lists("leads.txt");
  });

  await t.test("it is offered only what a writer may do", async () => {
    await phone.press("People");
    await phone.sees(phone.page.getByLabel("Remove: ben/laptop"));
    await phone.page.locator("body[data-role=Writer]").waitFor();
    assert.equal(await phone.page.getByRole("button", { name: /^Invite|^Role|Remove: ana/ }).count(), 0);
    await phone.inspect("people");
  });

  await t.test("it cuts the laptop off, with one press from any screen", async () => {
    await phone.press("A device was taken");
    await phone.enter({ "ben/laptop": true, "When did it go missing?": "Just now" });
    assert.equal(await phone.page.getByRole("radio").count(), 1);
    await phone.sees(/1 space · last wrote /);
    await phone.inspect("taken");
    await phone.presses("Cut it off", "Revoke for good");
    await reaches(phone, "Done");
    await phone.inspect("done");
    await assert.rejects(laptop.json("sync"), { code: 77 });
    await phone.press("See what was exposed");
    await phone.sees("Its disk could hold");
    await phone.presses("Dismiss", "OK");
  });

  await t.test("it locks, and then shows no name", async () => {
    await phone.presses("Menu", "This device", "Set a passphrase…");
    for (const label of ["New passphrase (five or more random words)", "The same again"]) {
      await phone.enter({ [label]: PASSPHRASE });
      await phone.press("Continue");
    }
    await phone.finish("The passphrase is set");
    await phone.inspect("device");
    await Promise.all([phone.page.waitForEvent("load"), phone.press("Lock now")]);
    await phone.sees("Cranny is locked");
    assert.doesNotMatch(await phone.page.content(), /Newsroom|leads/);
    await phone.enter({ Passphrase: PASSPHRASE });
    await phone.presses("Unlock", "Menu", "Travel");
  });

  await t.test("it leaves", async () => {
    await phone.inspect("travel");
    await phone.presses("Remove from this device…", "Remove them");
    await phone.sees("This has finished");
    await phone.sees("Cranny is locked");
    await phone.inspect("left");
    await Promise.all([phone.page.waitForEvent("load"), phone.press("Close")]);
    await phone.enter({ Passphrase: PASSPHRASE });
    await phone.press("Unlock");
    await phone.sees("No space is on this device");
    assert.doesNotMatch(await phone.page.content(), /Newsroom|leads/);
  });
});

test("an admin's phone, alone, lets people in and revokes them", async (t) => {
  const [{ ana, store }, ...browsers] = await Promise.all([
    hosted(t, { "leads.txt": "one" }),
    newBrowser(t),
    newBrowser(t),
  ]);
  // As for an installed app. A browser whose storage may be cleared moves no data.
  await browsers[0].addInitScript(() => Object.assign(navigator.storage ?? {}, { persist: async () => true }));
  const phone = await openTab(browsers[0], await inviteLink(ana, "--admin", "--mine"), store.url);
  await phone.join("Newsroom", "ana");
  await ana.json("sync");
  await ana.kill();

  await phone.presses("People", "Invite…");
  await phone.enter({ "It is for": "Cranny on Linux" });
  await phone.press("Make the invite");
  const cleo = new Computer(t);
  await cleo.json("init", "laptop", "--member", "cleo");
  await cleo.json("join", await phone.code(), cleo.space);
  await cleo.json("sync");
  assert.equal(cleo.read("leads.txt"), "one");

  await phone.presses("OK", "Invite…");
  await phone.enter({ Role: "Read-only" });
  await phone.press("Make the invite");
  await phone.sees(phone.page.locator(".qr path"));
  await phone.inspect("invite");
  const reader = await openTab(browsers[1], await phone.code(), store.url);
  await reader.join("Newsroom", "dan");
  await reader.page.locator("body[data-role=ReadOnly]").waitFor();
  await reader.press("More: leads.txt");
  assert.deepEqual(await reader.page.locator(".menu button:visible").allInnerTexts(), ["Download", "History"]);
  await reader.press("Dismiss");
  assert.equal(await reader.page.getByRole("button", { name: "Add" }).count(), 0);

  await phone.presses("OK", "Remove: cleo/laptop", "Continue", "Revoke for good");
  await reaches(phone, "Done");
  await assert.rejects(cleo.json("sync"), { code: 77 });
  assert.equal((await entryOf(ana, "laptop"))?.state, "revoked");
});
