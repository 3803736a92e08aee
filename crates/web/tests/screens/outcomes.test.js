// An action's last words say what became of it, also when that is not what was asked.

import assert from "node:assert/strict";
import test from "node:test";
import { until } from "../../../page/tests/programs.js";
import { file, hosted, inviteLink, newBrowser, openTab } from "./stage.js";

/** @type {(scope: import("node:test").TestContext, files: Record<string, string>) => Promise<{ ana: import("../../../page/tests/programs.js").Computer, phone: import("./stage.js").Phone }>} */
const joined = async (scope, files) => {
  const [{ ana, store }, browser] = await Promise.all([hosted(scope, files), newBrowser(scope)]);
  const phone = await openTab(browser, await inviteLink(ana), store.url);
  await phone.join();
  return { ana, phone };
};

test("the second of two files with one name is not dropped", async (t) => {
  const { ana, phone } = await joined(t, { "leads.txt": "one" });
  await phone.upload("Upload files", [file("IMG.jpg", "first"), file("IMG.jpg", "second")]);
  await phone.sees("it was named twice");
  assert.match(await phone.page.locator(".tray").innerText(), /Not saved: IMG\.jpg/);
  await until("the first arrives", () => ana.read("IMG.jpg") === "first");
  await phone.presses("Try again", "Replace");
  await phone.sees("Saved IMG.jpg");
  await until("the second arrives", () => ana.read("IMG.jpg") === "second");
});

test("a folder that a colleague's edit keeps is not called deleted", async (t) => {
  const { ana, phone } = await joined(t, { "Leak/a.txt": "old" });
  await phone.presses("More: Leak", "Delete");
  await phone.sees("Delete them");
  ana.write({ "Leak/a.txt": "Ana's" });
  await ana.json("sync");
  ana.write({ "later.txt": "" });
  await phone.lists("later.txt");
  await phone.press("Delete them");
  await phone.sees(/Deleted 1 file|Still there: Leak\/a\.txt/);
  assert.doesNotMatch(await phone.page.innerText("body"), /Deleted 1 file/);
  await phone.inspect("still-there");
  await phone.presses("OK", "More: Leak", "Delete", "Delete them");
  await phone.finish("Deleted 1 file");
  await until("it has gone", () => ana.read("Leak/a.txt") === undefined);
});

test("an upload that makes a conflict says so, and a later edit blames nobody", async (t) => {
  const { ana, phone } = await joined(t, { "leads.txt": "one" });
  await phone.upload("Upload files", file("leads.txt", "Ben's own"));
  await phone.sees("Keep what is there");
  ana.write({ "leads.txt": "Ana's" });
  await phone.sees(phone.page.locator(".files").getByText("5 B"));
  await phone.press("Replace");
  await phone.sees(/^Saved .*leads\.txt/);
  assert.match(await phone.page.locator(".tray").innerText(), /Saved with a conflict: leads\.txt/);
  await phone.inspect("saved-with-conflict");

  await phone.presses("Dismiss", "leads.txt", "Edit");
  await phone.enter({ Text: "Later" });
  await phone.press("Save");
  await phone.sees(phone.front.getByText("Both versions are kept"));
  assert.doesNotMatch(await phone.front.innerText(), /Someone else/);
});

test("litter is skipped with its reason, and a refused name keeps its spelling", async (t) => {
  const { ana, phone } = await joined(t, { f1: "one", f2: "two" });
  await phone.upload("Upload files", [file(".DS_Store", "litter"), file("tip.txt", "At noon")]);
  await phone.sees("Skipped .DS_Store");
  await phone.sees("such names are ignored");
  await until("the other arrives", () => ana.read("tip.txt") === "At noon");
  await phone.presses("Dismiss", "More: f1", "Rename");
  await phone.enter({ "New name": "f2" });
  await phone.press("Rename");
  await phone.sees(/The name f2 is taken/);
});

test("a refused long name leaves the tray's buttons in sight", async (t) => {
  const { phone } = await joined(t, { "leads.txt": "one" });
  await phone.upload("Upload files", file("long ".repeat(60), "text"));
  await phone.sees("Try again");
  assert.doesNotMatch(await phone.page.locator(".tray").innerText(), /(long ){12}/);
});

test("a revocation is named on the lock screen, and a draft is saved after joining again", async (t) => {
  const PASSPHRASE = "five random words are enough";
  const { ana, phone } = await joined(t, { "leads.txt": "a\r\nb\nc\rd\n" });
  await phone.presses("Menu", "This device", "Set a passphrase…");
  for (const label of ["New passphrase (five or more random words)", "The same again"]) {
    await phone.enter({ [label]: PASSPHRASE });
    await phone.press("Continue");
  }
  await phone.finish("The passphrase is set");
  await phone.page.goBack();
  await phone.presses("leads.txt", "Edit");
  await phone.enter({ Text: "a\nnew\nb\nc\nd\n" });
  await ana.json("revoke", "ben/phone");
  await phone.sees("Cranny is locked");
  await phone.sees("This device has been revoked from a space");
  await phone.inspect("locked-by-revocation");
  await phone.enter({ Passphrase: PASSPHRASE });
  await phone.press("Unlock");
  await phone.sees("Go on editing");

  await phone.page.goto(await inviteLink(ana));
  await phone.enter({ "A name for the space": "Again" });
  await phone.press("Join");
  await phone.finish("Again has joined the space");
  await phone.press("Go on editing");
  await phone.enter({ "Save it in": "Again" });
  await phone.inspect("draft-after-joining");
  await phone.press("Save");
  await until("it arrives", () => ana.read("leads.txt") === "a\r\nnew\r\nb\nc\rd\n");
});

test("an edit whose editor is closed while it is being saved does not stay to be edited in vain", async (t) => {
  const { ana, phone } = await joined(t, { "leads.txt": "one" });
  await phone.presses("leads.txt", "Edit");
  await phone.enter({ Text: "two" });
  await phone.front.locator("form").evaluate((/** @type {HTMLFormElement} */ form) => {
    form.requestSubmit();
    form.closest("dialog")?.close();
  });
  await phone.finish("Saved leads.txt");
  await until("it arrives", () => ana.read("leads.txt") === "two");
  assert.doesNotMatch(await phone.page.innerText("body"), /Go on editing/);
  await until("nothing is left to warn of", async () => !(await phone.warnsOfClosing()));
});
