// Browsing, fetching, history, links and conflicts.

import assert from "node:assert/strict";
import fs from "node:fs";
import test from "node:test";
import { stretches } from "../web/lib/difference.js";
import { open } from "./browser.js";
import { admit, newsroom, until } from "./programs.js";

test("files are paged, found, freed, fetched, restored and shared", async (t) => {
  const scans = Array.from({ length: 230 }, (_, index) => [`scans/page ${index}.txt`, `${index}`]);
  const { ana } = await newsroom(t, {
    ...Object.fromEntries(scans),
    "harbour/Draft.md": "first\n",
    "harbour/old.txt": "kept\n",
    "todo.txt": "call\n",
  });
  ana.write({ "harbour/Draft.md": "second\n" });
  ana.remove("harbour/old.txt");
  await ana.json("sync");
  const tab = await open(t, await ana.url());
  const names = () => tab.page.locator(".rows .name").allInnerTexts();

  await tab.press("Files");
  await tab.sees("todo.txt");
  assert.deepEqual(await names(), ["harbour", "scans", "todo.txt"]);
  await tab.inspect("files");
  await tab.press("scans");
  await tab.sees("Next page");
  const first = await names();
  assert.ok(!tab.page.url().includes("scans"), "the browser's history gets no name");
  await tab.press("Next page");
  await tab.sees("Previous page");
  assert.deepEqual([...first, ...(await names())].sort(), scans.map(([path]) => path.slice(6)).sort());

  await tab.press("Files");
  await tab.sees("todo.txt");
  await tab.page.keyboard.type("/draft HARB");
  await until("only the draft is found", async () => `${await names()}` === "harbour/Draft.md");
  await tab.press("Free up: harbour/Draft.md");
  await tab.finish("Removed 1 file");
  assert.equal(ana.read("harbour/Draft.md"), undefined);
  await tab.press("Fetch: harbour/Draft.md");
  await tab.finish("Fetched harbour/Draft.md");
  assert.equal(ana.read("harbour/Draft.md"), "second\n");

  await tab.press("History: harbour/Draft.md");
  await tab.front.getByRole("button", { name: "View" }).last().click();
  await tab.sees(tab.front.getByText("first"));
  await tab.press("Dismiss");
  await tab.inspect("history");
  await tab.press("Restore");
  await tab.finish("Restored harbour/Draft.md");
  assert.equal(ana.read("harbour/Draft.md"), "first\n");
  await tab.press("Dismiss");

  await tab.press("Share: harbour/Draft.md");
  await tab.press("Make the link");
  const link = await tab.code();
  await tab.press("OK");
  await ana.json("open", link, "opened");
  assert.equal(ana.read("../opened"), "first\n");
  await tab.press("Links");
  await tab.press("End the link");
  await tab.finish("That link to harbour/Draft.md has ended");
  await assert.rejects(ana.json("open", link, "again"));

  const deleted = async () => (await ana.json("ls", "--deleted", ana.space)).map((it) => `${it.path} ${it.deleted_by}`);
  assert.deepEqual(await deleted(), ["harbour/old.txt ana/desk"]);
  assert.deepEqual(await ana.json("ls", "--deleted", `${ana.space}/scans`), []);
  await tab.press("Deleted");
  await tab.press("Restore: harbour/old.txt");
  await tab.finish("Restored harbour/old.txt");
  await tab.sees("No deleted files");
  assert.equal(ana.read("harbour/old.txt"), "kept\n");
  assert.deepEqual(await deleted(), []);
  await tab.press("Settings");
  await tab.inspect("settings");
  await tab.press("Check");
  await tab.sees("0 bad copies");
});

test("either side of a conflict can be kept, unless it has changed since it was shown", async (t) => {
  /** @type {(line: string) => Record<string, string>} */
  const drafts = (line) => {
    const text = `# The harbour contract\n\n${line}\n\nThe council has not replied.\n`;
    return { "draft.md": text, "notes.md": text };
  };
  const { ana } = await newsroom(t, drafts("The sum is unknown."));
  const ben = await admit(t, ana, "ben", "laptop");
  await ana.kill();
  ana.write(drafts("It cost four million."));
  ben.write(drafts("Two sources say six."));
  await ben.json("sync");
  await ana.json("sync");
  const tab = await open(t, await ana.url());
  await tab.sees("Safe · 2 things need you");
  await tab.inspect("attention");

  await tab.press("Compare…");
  await tab.sees("It cost four million.");
  await tab.inspect("conflict");
  ana.write({ "draft.md": `${ana.read("draft.md")}A late edit.\n` });
  await tab.front.getByRole("button", { name: "Keep this one" }).last().click();
  await tab.sees("has changed; look at it again");
  await tab.press("Close");
  await tab.press("Dismiss");
  await ana.json("sync");
  await tab.page.reload();

  for (const [side, name] of ["draft.md", "notes.md"].entries()) {
    await tab.page
      .locator("li", { hasText: `Two versions of ${name}` })
      .getByRole("button")
      .click();
    const [kept, dropped] = await Promise.all(
      [side, 1 - side].map((it) => tab.front.locator("mark").nth(it).innerText()),
    );
    await tab.front.getByRole("button", { name: "Keep this one" }).nth(side).click();
    await tab.finish(`The conflict in ${name} is settled`);
    await ben.json("sync");
    for (const computer of [ana, ben])
      assert.ok(computer.read(name)?.includes(kept) && !computer.read(name)?.includes(dropped));
  }
  for (const { space } of [ana, ben])
    assert.deepEqual(
      fs.readdirSync(space).filter((it) => it[0] !== "."),
      ["draft.md", "notes.md"],
    );
  assert.match(`${ana.read("draft.md")}`, /A late edit/);
  await tab.press("Newsroom Safe");
});

test("a difference holds both texts whole, and marks as little as it can", () => {
  for (const [left, right, shared] of [
    ["abcde", "axcye", "ace"],
    ["", "ab", ""],
    ["aab", "ab", "ab"],
    ["xabc", "abcy", "abc"],
  ]) {
    const all = stretches([...left], [...right]);
    assert.deepEqual([all.flatMap((it) => it.left).join(""), all.flatMap((it) => it.right).join("")], [left, right]);
    assert.equal(all.flatMap((it) => (it.isSame ? it.left : [])).join(""), shared);
  }
});

test("Share offers only the terms that its link gets", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const tab = await open(t, await ana.url());
  const offered = () =>
    Promise.all(["It lasts", "Show later edits too"].map((it) => tab.front.getByLabel(it).isVisible()));
  await tab.press("Files");
  await tab.press("Share: leads.txt");
  assert.deepEqual(await offered(), [false, true]);
  await tab.sees("lasts until you end it");
  await tab.press("Dismiss");

  await ana.json("page", "http://127.0.0.1:9/cranny.html");
  await tab.press("Links");
  await tab.sees("Links and cards open on");
  await tab.press("Files");
  await tab.press("Share: leads.txt");
  assert.deepEqual(await offered(), [true, false]);
  await tab.enter({ "It opens in": "The Cranny program" });
  assert.deepEqual(await offered(), [false, true]);
});

test("each side of a conflict is dated by its edit, however late that was synced", async (t) => {
  const { ana } = await newsroom(t, { "story.docx": "\0one" });
  const ben = await admit(t, ana, "ben", "laptop");
  ben.write({ "story.docx": "\0ben's" });
  const edited = new Date("2021-03-04T12:00");
  fs.utimesSync(`${ben.space}/story.docx`, edited, edited);
  ana.write({ "story.docx": "\0ana's" });
  for (const one of [ana, ben, ana]) await one.json("sync");
  const tab = await open(t, await ana.url());
  await tab.press("Compare…");
  await tab.sees(tab.front.locator(".sides .heading", { hasText: "ben/laptop" }));
  assert.match(await tab.front.locator(".sides .heading", { hasText: "ben/laptop" }).innerText(), /4 Mar 2021/);
});

test("a deleted file leaves the results of a search, and is not called saved", async (t) => {
  const { ana } = await newsroom(t, { "harbour.txt": "one\n", "mayor.txt": "two\n" });
  const tab = await open(t, await ana.url());
  await tab.press("Files");
  await tab.sees("mayor.txt");
  await tab.enter({ "Search this space": "harbour" });
  await tab.explained(tab.page.getByText("mayor.txt").waitFor({ state: "detached" }));
  ana.remove("harbour.txt");
  await tab.sees("Nothing found");
  await tab.press("Overview");
  await tab.sees("harbour.txt");
  assert.match(await tab.front.innerText(), /harbour\.txt\s+Deleted just now/);
});
