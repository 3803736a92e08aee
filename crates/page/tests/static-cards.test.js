// Cards that are used on the static page, with no device running.

import assert from "node:assert/strict";
import http from "node:http";
import test from "node:test";
import { asRoot, hosted, listen, startMinio, startServe, startWebDav, visit } from "./outside.js";
import { admit, until } from "./programs.js";

/** @type {(phone: import("./browser.js").Tab) => Promise<void>} */
const begin = async (phone) => {
  await phone.enter({ "When did it go missing?": "Just now" });
  await phone.press("Cut it off…");
  await phone.explained(phone.front.getByRole("button", { name: /^Cut .* off now$/ }).click());
};

/** @type {(phone: import("./browser.js").Tab) => Promise<string>} */
const cutOff = async (phone) => {
  await begin(phone);
  await phone.sees("Spaces that are not listed");
  return phone.front.innerText();
};

for (const [name, start] of Object.entries({ MinIO: startMinio, "cranny serve": startServe, WebDAV: startWebDav })) {
  test(`a phone cuts a laptop off from ${name}, and an admin finishes`, async (t) => {
    const { ana, phone } = await hosted(t, await start(t), { "leads.txt": "one" });
    const ben = await admit(t, ana, "ben", "laptop");
    const [{ card, page }] = await ben.json("card", "new");
    await ana.kill();
    await visit(phone, `${page}#${`${card}`.toUpperCase()}`);
    await phone.press("Only test it");
    await phone.sees("This is the card of ben/laptop.");
    await phone.sees("Newsroom is covered.");
    await ben.json("sync");

    assert.match(await cutOff(phone), /Newsroom: cut off\.\s+A request is left for 1 admin/);
    await assert.rejects(ben.json("sync"), { code: 77 });
    await phone.inspect("card-on-phone");
    await ana.url();
    await until("it is done", async () => (await ana.json("devices")).some((it) => it.state === "revoked"));
  });
}

test("a bucket that keeps versions is never called cut off, even if its CORS rule hides them", async (t) => {
  const minio = await startMinio(t, "s3:GetObjectVersion");
  let exposed = "etag";
  const { origin } = await listen(t, (request, answer) => {
    const onward = http.request(`${minio.origin}${request.url}`, { method: request.method, headers: request.headers });
    request.pipe(onward).on("error", () => answer.destroy());
    onward.on("response", (it) =>
      it.pipe(answer.writeHead(it.statusCode ?? 502, { ...it.headers, "access-control-expose-headers": exposed })),
    );
  });
  const store = { ...minio, origin, url: minio.url.replace(minio.origin, origin) };
  const { ana, phone, page } = await hosted(t, store, { "leads.txt": "one" });
  const [{ presigns, cors_links, cors_cards }] = await ana.json("store", "check", store.url);
  assert.deepEqual([presigns, cors_links, cors_cards], [true, true, false]);
  const rule = JSON.parse(`${(await ana.command("store", "check", store.url)).match(/\[\{.*AllowedOrigins.*/)}`);
  const [{ card }] = await ana.json("card", "new");
  const versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
  await asRoot("s3", "-X", "PUT", "--data", versioning, `${minio.origin}/desk?versioning=`);

  await visit(phone, `${page}#${card}`);
  assert.match(await cutOff(phone), /Newsroom: pending.*its CORS rule hides/s);
  exposed = rule[0].ExposeHeaders.join();
  assert.equal((await ana.json("store", "check", store.url))[0].cors_cards, true);
  assert.match(await cutOff(phone), /Newsroom: pending.*can bring deleted keys back/s);
});

test("a card opens no page that one of its spaces does not name", async (t) => {
  const store = await startServe(t);
  const { ana, page } = await hosted(t, store, { "leads.txt": "one" });
  await ana.json("create", "Other", "--store", `${store.origin}/other`, "--staleness", "0s");
  assert.equal((await ana.json("card", "new"))[0].page, null);
  await ana.json("page", page);
  assert.equal((await ana.json("card", "new"))[0].page, page);
});

test("a card outlasts a store that is busy", async (t) => {
  const store = await startServe(t);
  const { ana, phone, page } = await hosted(t, store, { "leads.txt": "one" });
  const [{ card }] = await ana.json("card", "new");
  await visit(phone, `${page}#${card}`);
  const busy = { status: 503, headers: { "access-control-allow-origin": "*" } };
  let asked = 0;
  await phone.page.route(`${store.origin}/**`, (route) => (asked++ < 2 ? route.fulfill(busy) : route.continue()));
  const crash = new Promise((resolve) => phone.page.once("pageerror", (error) => resolve(error.message)));
  assert.match(await Promise.race([cutOff(phone), crash]), /Newsroom: cut off\./);
});

test("a card that reaches no store says first that the device is not cut off", async (t) => {
  const store = await startServe(t);
  const { ana, phone, page } = await hosted(t, store, { "leads.txt": "one" });
  const [{ card }] = await ana.json("card", "new");
  await visit(phone, `${page}#${card}`);
  await phone.enter({ "When did it go missing?": "Just now" });
  // The connection goes between the two steps, and is still gone at the next try.
  await phone.press("Cut it off…");
  await phone.sees("This is the card of ana/desk");
  await phone.page.route(`${store.origin}/**`, (route) => route.abort());
  for (const button of ["Cut ana/desk off now", "Cut it off…"]) {
    await phone.press(button);
    await phone.sees("Using the card again is harmless");
    const said = (await phone.page.getByRole("status").allInnerTexts()).join("").trim();
    assert.match(said, /^The device is NOT cut off: /);
    assert.doesNotMatch(said, /revocation is done/);
  }
  await phone.inspect("card-offline");
  await ana.json("sync");
});

test("a card names its device before it acts, lists a silent space at once, and is then known to be used", async (t) => {
  const [store, other] = [await startServe(t), await startServe(t)];
  const { ana, phone, page } = await hosted(t, store, { "leads.txt": "one" });
  phone.origins.push(other.origin);
  const [{ card }] = await ana.json("card", "new");
  await ana.json("create", "Archive", "--store", other.url, "--staleness", "0s");
  await visit(phone, `${page}#${card}`);
  await phone.press("Only test it");
  await phone.sees("Archive is covered");
  assert.doesNotMatch(await phone.front.innerText(), /has been used/);

  await phone.enter({ "When did it go missing?": "Just now" });
  await phone.press("Cut it off…");
  await phone.sees("This is the card of ana/desk. Nothing has been done yet.");
  await phone.inspect("card-named");
  await ana.json("sync");

  let answer = () => {};
  const silence = new Promise((resolve) => {
    answer = () => resolve(null);
  });
  await phone.page.route(`${other.origin}/**`, (route) => silence.then(() => route.continue()));
  await phone.press("Cut ana/desk off now");
  await phone.sees("Newsroom: cut off.");
  assert.match(await phone.front.innerText(), /Cutting ana\/desk off from 2 spaces.*Archive: not cut off yet/s);
  await phone.inspect("card-waiting");
  answer();
  await phone.sees("Spaces that are not listed");
  assert.match(await phone.front.innerText(), /Archive: cut off/);
  assert.doesNotMatch(await phone.front.innerText(), /not cut off yet/);

  await phone.press("Only test it");
  await phone.sees("This card has been used");
});
