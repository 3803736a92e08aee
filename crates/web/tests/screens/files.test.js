// A reporter's work on her phone, from the link to the last file. Commands only act for her colleague, and check.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { download } from "../../../page/tests/outside.js";
import { until } from "../../../page/tests/programs.js";
import { BUILT, entryOf, file, hosted, inviteLink, newBrowser, openTab, PHONE, tempDir } from "./stage.js";

const FILES = {
  "Harbour story/draft.md": "# The harbour\r\nWho paid?\r\n",
  "Harbour story/sources/mayor.txt": "Meet at noon.",
  "Interviews/empty.txt": "",
  "Style guide.txt": "Short words.\n",
};

test("a phone joins by a link, and works with files", async (t) => {
  const [{ ana, store, site }, browser] = await Promise.all([hosted(t, FILES), newBrowser(t)]);
  const [picture, film] = [fs.readFileSync(`${BUILT}/icon.png`), randomBytes(9 << 20)];
  /** @type {Array<{ method: string, hasToken: boolean }>} */
  const asked = [];
  browser.on("request", (it) => {
    if (it.url().startsWith(store.url)) asked.push({ method: it.method(), hasToken: "authorization" in it.headers() });
  });
  const phone = await openTab(browser, await inviteLink(ana), store.url);
  /** @type {(name: string, text: string | undefined) => Promise<void>} */
  const arrives = (name, text) => until(`${name} is as it should be`, () => ana.read(name) === text);

  await t.test("nothing joins before a press", async () => {
    await phone.sees("You are invited");
    await phone.inspect("invited");
    assert.deepEqual([asked, phone.page.url()], [[], site]);
    await phone.join();
    assert.equal((await entryOf(ana, "phone"))?.role, "writer");
    await phone.lists("Style guide.txt");
    await phone.sees("Safe");
    await phone.inspect("files");
  });

  await t.test("she browses, reloads, searches and reads", async () => {
    await phone.presses("Harbour story", "sources");
    await phone.lists("mayor.txt");
    await phone.page.reload();
    await phone.lists("mayor.txt");
    assert.doesNotMatch(
      await phone.page.evaluate(() => JSON.stringify([location.href, history.state])),
      /Harb|sources/,
    );
    await phone.press("Files");
    await phone.enter({ "Search this space": "MAYOR" });
    await phone.press("Harbour story/sources/mayor.txt");
    await phone.sees("Meet at noon.");
    await phone.inspect("text");
    await phone.press("Dismiss");
    await phone.enter({ "Search this space": "" });
  });

  await t.test("she uploads files, a photo and a folder", async () => {
    await phone.press("Add");
    await phone.inspect("add");
    await phone.press("Dismiss");
    await phone.upload("Upload files", [file("film.bin", film), file("logo.png", picture)]);
    await phone.sees("Saved 2 files");
    await phone.upload("Take a photo", file("image.png", picture));
    await phone.sees(/^Saved Photo \d{4}-\d\d-\d\d [\d.]{8}\.png/);
    const folder = `${tempDir(t)}/Leak`;
    fs.mkdirSync(`${folder}/deep`, { recursive: true });
    for (const name of ["a.txt", "b.txt", "deep/c.txt"]) fs.writeFileSync(`${folder}/${name}`, name);
    await phone.upload("Upload a folder", folder);
    await phone.sees("Saved 3 files");
    await arrives("Leak/deep/c.txt", "deep/c.txt");
    await until("the film arrives", () => ana.read("film.bin"));
    assert.ok(fs.readFileSync(`${ana.space}/film.bin`).equals(film));
    await phone.press("logo.png");
    await phone.sees(phone.page.getByRole("img", { name: "logo.png" }));
    await phone.inspect("picture");
    await phone.press("Dismiss");
  });

  await t.test("the alarm and the tabs stay in sight, and a finger fits every button", async () => {
    await phone.page.setViewportSize({ width: 320, height: 400 });
    await phone.page.evaluate(() => scrollTo(0, document.body.scrollHeight));
    /** @type {(selector: string) => Promise<DOMRect[]>} */
    const boxes = (selector) =>
      phone.page.locator(selector).evaluateAll((all) => all.map((it) => it.getBoundingClientRect().toJSON()));
    const fixed = await boxes(".taken:visible, .tabs a");
    assert.deepEqual(
      fixed.map((it) => it.top >= 0 && it.bottom <= 400 && it.right <= 320),
      Array(7).fill(true),
    );
    assert.deepEqual(
      [...fixed, ...(await boxes("button:visible:not(.name, .skip)"))].filter((it) => it.height < 44),
      [],
    );
    await phone.page.setViewportSize(PHONE);
  });

  await t.test("an upload replaces a file only when she says so", async () => {
    await phone.upload("Upload files", file("Style guide.txt", "Long words."));
    await phone.press("Keep what is there");
    await phone.sees("Skipped Style guide.txt");
    await phone.press("Dismiss");
    await phone.upload("Upload files", file("Style guide.txt", "Plain words."));
    await phone.press("Replace");
    await arrives("Style guide.txt", "Plain words.");
    await phone.presses("More: Style guide.txt", "History");
    await phone.sees("Current");
    assert.equal(await phone.front.getByRole("listitem").count(), 2);
    await phone.inspect("history");
    await phone.press("Restore");
    await phone.finish("Restored Style guide.txt");
    await phone.press("Dismiss");
    await arrives("Style guide.txt", FILES["Style guide.txt"]);
  });

  await t.test("she downloads a file and a folder", async () => {
    await phone.press("More: film.bin");
    await phone.inspect("menu");
    const saved = await download(phone, "Download");
    assert.deepEqual([saved.name, fs.readFileSync(saved.file).equals(film)], ["film.bin", true]);
    await phone.press("More: Harbour story");
    const zip = await download(phone, "Download");
    const read =
      "import sys, zipfile; z = zipfile.ZipFile(sys.argv[1]); print(*sorted(z.read(n) for n in z.namelist()))";
    assert.equal(zip.name, "Harbour story.zip");
    assert.match(`${execFileSync("python3", ["-c", read, zip.file])}`, /Who paid.*Meet at noon/);
  });

  await t.test("a download that she cancels is not left as a whole file", async () => {
    store.setFaults("--byte-limit=300000");
    await phone.press("More: film.bin");
    const [begun] = await Promise.all([phone.page.waitForEvent("download"), phone.press("Download")]);
    await phone.press("Cancel");
    assert.notEqual(await begun.failure(), null);
    store.setFaults();
  });

  await t.test("she edits a text, and settles a conflict with a colleague's edit", async () => {
    const draft = "Harbour story/draft.md";
    await phone.presses("Harbour story", "draft.md", "Edit");
    await phone.enter({ Text: "# The harbour\nThe mayor paid.\n" });
    await phone.inspect("editor");
    await phone.press("Save");
    await phone.finish(`Saved ${draft}`);
    await arrives(draft, "# The harbour\r\nThe mayor paid.\r\n");

    await phone.presses("draft.md", "Edit");
    await phone.enter({ Text: "Ben's" });
    ana.write({ [draft]: "Ana's" });
    await phone.sees(phone.page.locator(".files").getByText("5 B"));
    await phone.press("Save");
    await phone.finish("Both versions are kept");
    await phone.presses("Overview", "Compare…");
    await phone.sees("Ana's");
    await phone.inspect("conflict");
    await phone.front.locator(".heading", { hasText: "ben/phone" }).getByRole("button").click();
    await phone.finish("is settled");
    await until("one version is left", () => fs.readdirSync(`${ana.space}/Harbour story`).length === 2);
    await arrives(draft, "Ben's");
    await phone.inspect("overview");
  });

  await t.test("she makes, renames, moves, deletes and restores", async () => {
    await phone.presses("Files", "Add", "New folder");
    await phone.enter({ Name: "Notes" });
    await phone.press("Make the folder");
    await phone.finish("Made Notes");
    await phone.presses("Add", "New text file");
    await phone.enter({ Text: "Call back." });
    await phone.press("Save");
    await phone.finish("Saved Note.txt");
    await phone.presses("More: Note.txt", "Rename");
    await phone.enter({ "New name": "Calls.txt" });
    await phone.press("Rename");
    await phone.finish("Moved Note.txt to Calls.txt");
    await phone.presses("More: Calls.txt", "Move", "Notes");
    await phone.sees("Newsroom/Notes");
    await phone.inspect("move");
    await phone.press("Move it here");
    await phone.finish("to Notes/Calls.txt");
    await arrives("Notes/Calls.txt", "Call back.");

    await phone.presses("More: Leak", "Delete", "Delete them");
    await phone.finish("Deleted 3 files");
    await arrives("Leak/a.txt", undefined);
    await phone.presses("Deleted", "Restore all: Leak");
    await phone.finish("Restored 3 of 3 files");
    await arrives("Leak/deep/c.txt", "deep/c.txt");
    await phone.presses("Files", "More: logo.png", "Delete", "Delete");
    await phone.finish("Deleted 1 file");
    await phone.lists("logo.png", false);
  });

  await t.test("she shares a link, which opens on the same site", async () => {
    await phone.presses("More: Style guide.txt", "Share", "Make the link");
    const outsider = await openTab(await newBrowser(t), await phone.code(), store.url);
    await outsider.press("Open");
    assert.equal(fs.readFileSync((await download(outsider, "Download")).file, "utf8"), FILES["Style guide.txt"]);
    await phone.presses("OK", "Links", "End the link");
    await phone.finish("has ended");
  });

  await t.test("its gets are signed, so that the browser asks no leave for each", () => {
    const gets = asked.filter((it) => it.method === "GET");
    assert.ok(gets.filter((it) => it.hasToken).length < gets.length / 4, JSON.stringify(gets.map((it) => it.hasToken)));
  });
});
