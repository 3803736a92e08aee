// Links that open on the static page.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { open } from "./browser.js";
import { download, hosted, startMinio, startServe, startWebDav, visit } from "./outside.js";
import { admit, until } from "./programs.js";

/** @import { Computer } from "./programs.js" */
/** @import { Tab } from "./browser.js" */

/** @type {(sharer: Computer, path: string, ...options: string[]) => Promise<string>} */
const share = async (sharer, path, ...options) =>
  `${(await sharer.json("share", `${sharer.space}/${path}`, "--web", ...options))[0].link}`;

/** @type {(phone: Tab, link: string) => Promise<void>} */
const follow = async (phone, link) => {
  await visit(phone, link);
  await phone.press("Open");
};

/** @type {(phone: Tab, button?: string) => Promise<string>} */
const text = async (phone, button = "Download") => fs.readFileSync((await download(phone, button)).file, "utf8");

for (const [name, start] of Object.entries({ MinIO: startMinio, "cranny serve": startServe })) {
  test(`a file and a folder open from ${name}, and the link allows nothing else`, async (t) => {
    const [store, film] = [await start(t), randomBytes(9 << 20).toString("hex")];
    const files = {
      "evidence/<img src=x> 10:30.html": "<script>alert(1)</script>",
      "evidence/empty": "",
      "evidence/film.txt": film,
      "evidence/später/zeuge.txt": "after the film",
    };
    const { ana, phone } = await hosted(t, store, { ...files, "evidence-private.txt": "a source" });
    /** @type {string[]} */
    const asked = [];
    phone.page.on("request", (it) => it.url().startsWith(store.origin) && asked.push(it.url()));
    const link = await share(ana, "evidence/film.txt");
    await visit(phone, link);
    await phone.sees("Someone has shared");
    await phone.inspect("link");
    assert.deepEqual([asked.length, new URL(phone.page.url()).hash], [0, ""]);

    // The connection breaks in the second part, and the download goes on from there.
    await phone.press("Open");
    await phone.sees("18.9 MB");
    await phone.page.route(`${store.origin}/**`, (route) => (asked.length > 3 ? route.abort() : route.continue()));
    await phone.press("Download");
    await phone.sees("8.4 MB of 18.9 MB");
    await phone.inspect("link-progress");
    await phone.sees("Check the connection");
    await phone.page.unrouteAll();
    const before = asked.length;
    const saved = await download(phone, "Download");
    assert.deepEqual(
      [saved.name, fs.readFileSync(saved.file, "utf8") === film, asked.length - before],
      ["film.txt", true, 2],
    );

    const code = link.split("#cranny-web-")[1].toUpperCase();
    const inLink = execFileSync("base32", ["-d"], { input: code.padEnd(Math.ceil(code.length / 8) * 8, "=") });
    assert.deepEqual([inLink.includes(store.origin), inLink.includes(store.secret)], [true, false]);
    assert.ok(asked.every((url) => !url.toUpperCase().includes(code.slice(8, 40))));
    const [pass, head] = asked.map((url) => new URL(url));
    const tries = [
      fetch(`${head.origin}${head.pathname}${pass.search}`),
      ...["PUT", "DELETE"].map((method) => fetch(pass, { method })),
    ];
    for (const { status } of await Promise.all(tries)) assert.ok([401, 403].includes(status), `${status}`);
    assert.equal((await fetch(pass)).status, 200);

    const folder = await share(ana, "evidence");
    ana.write({ "evidence/later.txt": "not shared" });
    await ana.json("sync");
    await follow(phone, folder);
    await phone.sees("4 files");
    await phone.inspect("link-folder");
    assert.equal(await text(phone, "Download: später/zeuge.txt"), "after the film");
    assert.equal(await text(phone, "Download: empty"), "");
    const zip = await download(phone, "Download all as a ZIP file");
    execFileSync("python3", ["-m", "zipfile", "-e", zip.file, `${ana.dir}/out`]);
    assert.equal(fs.readdirSync(`${ana.dir}/out`, { recursive: true }).length, 6);
    for (const [path, content] of Object.entries(files))
      assert.ok(fs.readFileSync(`${ana.dir}/out/${path.replace(":", "%3A")}`, "utf8") === content, path);
    await ana.json("open", folder, "again.zip");
    assert.ok(fs.readFileSync(`${ana.dir}/again.zip`).equals(fs.readFileSync(zip.file)));
    await assert.rejects(ana.json("unshare", `${ana.space}/evidence/empty`), /link to the folder evidence may show it/);
  });

  test(`a link on ${name} opens in its second week, and not once it has expired or ended`, async (t) => {
    const { ana, phone } = await hosted(t, await start(t), { "a.txt": "A", "b/b.txt": "B", "c.txt": "C" });
    ana.launcher = ["faketime", "--exclude-monotonic", "-f", "-8d"];
    const old = await share(ana, "a.txt", "--expires", "21d");
    await assert.rejects(share(ana, "a.txt"), /would have expired already/);
    ana.launcher = [];
    // The phone's clock is wrong, so only the store knows the time.
    await phone.page.clock.setFixedTime(Date.now() - 30 * 86_400_000);
    await follow(phone, old);
    assert.equal(await text(phone), "A");

    const [folder, ben] = [await share(ana, "b"), await admit(t, ana, "ben", "laptop")];
    const bens = await share(ben, "c.txt");
    await follow(phone, bens);
    assert.equal(await text(phone), "C");
    await Promise.all([
      ana.json("unshare", `${ana.space}/b`),
      ana.json("revoke", "ben/laptop", "--since", "now", "--yes"),
    ]);
    for (const ended of [folder, bens]) {
      await follow(phone, ended);
      await phone.sees("This link has ended.");
      assert.doesNotMatch(await phone.front.innerText(), /lasts until/);
    }

    await ana.kill();
    const [brief] = await ana.json("share", `${ana.space}/c.txt`, "--web", "--expires", "8s");
    await until("it has expired", () => Date.now() / 1000 > Number(brief.expires) + 1);
    await follow(phone, `${brief.link}`);
    await phone.sees("This link has expired, or");
    await ana.json("sync");
    const [{ links }] = await ana.json("status");
    assert.deepEqual(
      /** @type {{ path: string }[]} */ (links).map((it) => it.path),
      ["a.txt"],
    );
  });
}

test("a link holds a store's key only if it is told to, and shows no file that its sharer has not seen", async (t) => {
  const store = await startWebDav(t);
  const { ana, phone } = await hosted(t, store, { "harbour/notes.txt": "tides" });
  await assert.rejects(share(ana, "harbour"), /--with-key/);
  const ben = await admit(t, ana, "ben", "laptop");
  await ana.kill();
  ben.write({ "harbour/source.txt": "a name" });
  await ben.json("sync");
  await assert.rejects(share(ana, "harbour", "--with-key"), /source.txt has only just arrived/);
  ana.remove("harbour/source.txt");
  const [{ link, files, credentials_for }] = await ana.json("share", `${ana.space}/harbour`, "--web", "--with-key");
  assert.deepEqual([files, credentials_for], [1, [store.url]]);
  await follow(phone, `${link}`);
  assert.equal(await text(phone, "Download: notes.txt"), "tides");
});

test("the local page names the static one, and shares a folder that a saved copy opens", async (t) => {
  const store = await startServe(t);
  const { ana, page } = await hosted(t, store, { "harbour/notes.txt": "tides" });
  await assert.rejects(ana.json("page", `${store.origin}/page.html`), /on a store's server/);
  await assert.rejects(ana.json("page", "http://page.test/"), /Without HTTPS/);
  const desk = await open(t, await ana.url());
  await desk.press("Links");
  await desk.press("Name the page…");
  await desk.enter({ "Its address": `${page}?new` });
  await desk.press("Use this page");
  await desk.finish("Links open on");
  await desk.sees(`Links and cards open on ${page}?new`);
  await desk.press("Files");
  await desk.press("Share: harbour");
  await desk.enter({ "It lasts": "30 days" });
  await desk.inspect("share-folder");
  await desk.press("Make the link");
  const link = await desk.code();
  assert.ok(link.startsWith(`${page}?new#`));
  await desk.press("OK");
  await desk.press("Links");
  await desk.sees("Opens in a browser until");
  await desk.inspect("links");

  const copy = await open(t, `file://${ana.dir}/page.html`, store.origin);
  await copy.enter({ "Link or card": link.slice(0, -20) });
  await copy.press("Continue");
  await copy.sees("a character is wrong or missing");
  await copy.enter({ "Link or card": link });
  await copy.press("Continue");
  await copy.press("Open");
  assert.equal(await text(copy, "Download: notes.txt"), "tides");
});

test("a link shows no file that was ignored and then deleted", async (t) => {
  const { ana } = await hosted(t, await startServe(t), { "harbour/notes.txt": "tides", "harbour/source.txt": "Eve" });
  ana.write({ ".crannyignore": "source.txt\n" });
  await ana.json("sync");
  ana.remove("harbour/source.txt");
  for (const path of ["harbour", "harbour/source.txt"])
    await assert.rejects(share(ana, path), /ignores harbour\/source.txt/);
});

test("unshare is not done while a renamed folder has a link under its old name", async (t) => {
  const { ana } = await hosted(t, await startServe(t), { "harbour/notes.txt": "tides" });
  await share(ana, "harbour");
  fs.renameSync(`${ana.space}/harbour`, `${ana.space}/port`);
  await ana.json("sync");
  await share(ana, "port");
  await assert.rejects(ana.json("unshare", `${ana.space}/port`), /link to the folder harbour may show it/);
  await ana.json("unshare", `${ana.space}/harbour`);
  assert.deepEqual((await ana.json("status"))[0].links, []);
});

test("no two files get one name in a ZIP file", async (t) => {
  const { ana } = await hosted(t, await startServe(t), { "f/a:b": "1", "f/a%3Ab": "2", "f/a%253Ab": "3" });
  await ana.json("open", await share(ana, "f"), "f.zip");
  execFileSync("python3", ["-m", "zipfile", "-e", `${ana.dir}/f.zip`, ana.dir]);
  assert.equal(fs.readdirSync(`${ana.dir}/f`).length, 3);
});

test("a download leaves the list where it is and can be cancelled, and a reload says why it forgets", async (t) => {
  const store = await startServe(t);
  const files = Object.fromEntries(
    Array.from({ length: 40 }, (_, number) => [`many/${10 + number}.txt`, "0123456789"]),
  );
  const { ana, phone } = await hosted(t, store, files);
  await follow(phone, await share(ana, "many"));
  await phone.sees("40 files, 400 B");
  await phone.page.route(`${store.origin}/**`, () => {});
  await phone.press("Download: 49.txt");
  await phone.sees("Fetching 49.txt");
  assert.ok((await phone.page.evaluate(() => scrollY)) > 1000);
  await phone.press("Cancel");
  await phone.page.unrouteAll({ behavior: "ignoreErrors" });
  assert.equal(await text(phone, "Download: 48.txt"), "0123456789");
  await phone.page.reload();
  await phone.sees("a reload forgets it");
});
