// The site on its host: naming it, checking it, installing it and replacing it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import test from "node:test";
import { listen } from "../../../page/tests/outside.js";
import { admit, Computer, newsroom, until } from "../../../page/tests/programs.js";
import { assemble, BUILT, hosted, inviteLink, newBrowser, openTab, tempDir } from "./stage.js";

/** @type {Record<string, string>} */
const TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};

/**
 * A host that sends no header but the type, and has the site under a path.
 * @type {(scope: import("../../../page/tests/programs.js").Scope, dir: string) => Promise<{ url: string, dir: string }>}
 */
const plainHost = async (scope, dir) => {
  const { origin } = await listen(scope, ({ url = "" }, answer) => {
    const name = url.replace(/^\/cranny\//, "") || "index.html";
    answer.setHeader("content-type", TYPES[path.extname(name)] ?? "text/plain");
    fs.readFile(path.join(host.dir, name), (error, bytes) => answer.writeHead(error ? 404 : 200).end(bytes));
  });
  const host = { url: `${origin}/cranny/`, dir };
  return host;
};

test("an invite for a browser needs a site that stands, and stores that let it in", async (t) => {
  const { ana, store } = await newsroom(t, {});
  const site = "https://cranny.example/";
  await assert.rejects(inviteLink(ana), /names no site/);
  await ana.json("page", `${site}page.html`);
  await assert.rejects(inviteLink(ana), /names no site/);
  await assert.rejects(ana.json("page", `${new URL(store.url).origin}/`), /on a store's server/);

  const ben = await admit(t, ana, "ben", "laptop", "--admin");
  await ben.json("page", site);
  await until("the site is known", async () => (await ana.json("page"))[0].page === site);
  assert.match(await inviteLink(ana), /^https:\/\/cranny\.example\/#cranny-invite-\w+$/);
  await ana.json("store", "add", ana.space, `file://${tempDir(t)}`, "--content-only", "--staleness", "0s");
  const warned = execFileSync(
    "sh",
    ["-c", '"$@" 2>&1', "-", ana.program, "--home", ana.home, "invite", ana.space, "--web"],
    { env: ana.env },
  );
  assert.match(`${warned}`, /A browser CANNOT USE file:/);
  await ana.json("revoke", "laptop", "--since", "now", "--until", "cut-off");
  await assert.rejects(inviteLink(ana), /names no site/);

  // This proxy passes no CORS header on.
  const [cleo, closed] = [new Computer(t), await listen(t)];
  closed.server.on("request", async ({ url, method, headers: { authorization = "" } }, answer) => {
    const body = method === "PUT" ? Buffer.concat(await answer.req.toArray()) : null;
    const passed = await fetch(`${new URL(store.url).origin}${url}`, { method, body, headers: { authorization } });
    answer.writeHead(passed.status).end(Buffer.from(await passed.arrayBuffer()));
  });
  await cleo.json("init", "desk");
  await cleo.json("create", cleo.space, "--store", `${closed.origin}/other`, "--staleness", "0s");
  await cleo.json("page", site);
  await assert.rejects(inviteLink(cleo), /cannot use http.*No code was made.*cranny serve/s);
  await assert.rejects(cleo.json("--yes", "pair", "--web"), /cannot use http/);
  assert.deepEqual(await cleo.json("invite", cleo.space, "--list"), []);
});

test("the published hashes are the files', and a host's copy can be compared", async (t) => {
  const [own, ana] = [assemble(t), new Computer(t)];
  execFileSync("sha256sum", ["--check", "--quiet", "SHA256SUMS"], { cwd: own });
  const host = await plainHost(t, assemble(t));
  const check = () => ana.json("page", "--check", host.url, "--site", own);
  const files = fs.readdirSync(own, { recursive: true, withFileTypes: true }).filter((it) => it.isFile());
  assert.equal((await check())[0].files, files.length);
  fs.appendFileSync(`${host.dir}/service-worker.js`, " ");
  await assert.rejects(check(), /in 1 of \d+ files, such as service-worker\.js/);
});

test("the site installs, and is replaced all at once while a tab is open", async (t) => {
  const host = await plainHost(t, assemble(t));
  const [{ ana, store }, browser] = await Promise.all([hosted(t, { "leads.txt": "one" }, host.url), newBrowser(t)]);
  const phone = await openTab(browser, await inviteLink(ana), store.url);
  await phone.join();
  await phone.page.waitForFunction(() => navigator.serviceWorker.controller);
  const tools = await browser.newCDPSession(phone.page);
  assert.deepEqual((await tools.send("Page.getInstallabilityErrors")).installabilityErrors, []);

  const releases = async () => {
    await phone.lists("leads.txt");
    const script = await phone.page.locator("script").getAttribute("src");
    return [...new Set([script, phone.page.workers()[0].url()].map((it) => it?.match(/release-\w+/)?.[0]))];
  };
  const update = () =>
    phone.page.evaluate(async () => {
      const { installing } = await (await navigator.serviceWorker.ready).update();
      while (installing?.state === "installing")
        await new Promise((it) => installing.addEventListener("statechange", it));
      return installing?.state;
    });
  const [first] = await releases();
  const changed = tempDir(t);
  fs.cpSync(BUILT, changed, { recursive: true });
  fs.appendFileSync(`${changed}/main.js`, "// later\n");
  host.dir = assemble(t, changed);
  const second = `${fs.readdirSync(host.dir).find((it) => it.startsWith("release-"))}`;

  // The upload to the host is half done.
  const whole = fs.readFileSync(`${host.dir}/${second}/worker.js`);
  fs.writeFileSync(`${host.dir}/${second}/worker.js`, whole.subarray(0, 100));
  assert.equal(await update(), "redundant");
  await phone.page.reload();
  assert.deepEqual(await releases(), [first]);

  fs.writeFileSync(`${host.dir}/${second}/worker.js`, whole);
  await until("the release is fetched", async () => (await update()) !== "redundant");
  await phone.sees("A new version of Cranny is ready");
  await phone.inspect("update");
  await phone.sleep();
  await until("it has woken", () => phone.page.workers().length === 1);
  assert.deepEqual(await releases(), [first], "the host no longer has that release");
  await Promise.all([phone.page.waitForEvent("load"), phone.press("Update now")]);
  assert.deepEqual(await releases(), [second]);
});

test("the site does not run in a frame, or join with no storage, and has an iPhone install it first", async (t) => {
  const [host, browser] = await Promise.all([plainHost(t, assemble(t)), newBrowser(t)]);
  const other = await listen(t, (_, answer) =>
    answer.setHeader("content-type", "text/html").end(`<iframe src="${host.url}"></iframe>`),
  );
  const framing = await openTab(browser, other.origin);
  await framing.page.frameLocator("iframe").getByText("It needs a tab of its own").waitFor();

  const iphone = await openTab(browser, other.origin);
  await iphone.page.addInitScript(() =>
    Object.defineProperties(navigator, { standalone: { value: false }, maxTouchPoints: { value: 5 } }),
  );
  await iphone.page.goto(host.url);
  await iphone.sees("Add to Home Screen");

  const refusing = tempDir(t);
  fs.cpSync(BUILT, refusing, { recursive: true });
  const refusal = `navigator.storage.getDirectory = () => Promise.reject(new DOMException("", "SecurityError"));\n`;
  fs.writeFileSync(`${refusing}/worker.js`, refusal + fs.readFileSync(`${BUILT}/worker.js`));
  const secret = await openTab(browser, `${(await plainHost(t, assemble(t, refusing))).url}#cranny-invite-aaaa`);
  await secret.sees("This browser cannot keep a device");
  assert.equal(await secret.page.getByRole("button").count(), 0);
});
