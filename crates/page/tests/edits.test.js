// What the local page shares with the browser's device, where the bytes cross its socket.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { open } from "./browser.js";
import { download } from "./outside.js";
import { admit, newsroom, until } from "./programs.js";

test("a dropped file is saved, reaches the folder, and can be downloaded", async (t) => {
  const [{ ana }, text] = [await newsroom(t, { "leads.txt": "one\n" }), randomBytes(1.25e6).toString("hex")];
  const tab = await open(t, await ana.url());
  await tab.press("Files");
  await tab.sees("leads.txt");
  await tab.page.locator(".files").evaluate((it, text) => {
    const dataTransfer = new DataTransfer();
    dataTransfer.items.add(new File([text], "film.txt"));
    it.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
  }, text);
  await tab.sees("Saved film.txt");
  await until("it is in the folder", () => ana.read("film.txt") === text);
  await tab.press("More: film.txt");
  assert.equal(fs.readFileSync((await download(tab, "Download")).file, "utf8"), text);
});

test("a page that is opened in an outage lists the devices that it knows, and says so", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  await admit(t, ana, "ben", "laptop");
  const tab = await open(t, await ana.url());
  store.setFaults("--down");
  await tab.press("A device was taken");
  await until("its news is old", async () => {
    await tab.page.reload();
    await tab.sees(/ben\/laptop|is not known|unavailable/);
    return (await tab.page.getByText(/may be out of date|unavailable/).count()) > 0;
  });
  await tab.sees("this list may be out of date");
  await tab.sees("ben/laptop");
  await tab.page.goto(`${tab.page.url().split("#")[0]}#people`);
  await tab.sees(tab.page.getByLabel("Remove: ben/laptop"));
});

test("the page parts no folder from its ignore rules", async (t) => {
  const { ana } = await newsroom(t, { "Leak/.crannyignore": "*.wav\n", "Leak/notes.txt": "one" });
  const tab = await open(t, await ana.url());
  await tab.press("Files");
  await tab.press("Add");
  const from = `${ana.dir}/Harbour`;
  fs.cpSync(`${ana.space}/Leak`, from, { recursive: true });
  fs.writeFileSync(`${from}/source.wav`, "a voice");
  const [chooser] = await Promise.all([tab.page.waitForEvent("filechooser"), tab.press("Upload a folder")]);
  await chooser.setFiles(from);
  await tab.sees(/Skipped|Saved \d|Not saved:/);
  assert.match(await tab.page.locator(".tray").innerText(), /cannot follow the rules/);
  await tab.press("Give up");

  await tab.press("More: Leak");
  await tab.press("Rename");
  await tab.enter({ "New name": "Quay" });
  await tab.press("Rename");
  await tab.sees(/Moved|rules of its own/);
  assert.doesNotMatch(await ana.command("ls", ana.space), /Harbour|Quay/);
});
