// What keeps a browser's device safe, as far as that is up to its screens and its site.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { download } from "../../../page/tests/outside.js";
import { until } from "../../../page/tests/programs.js";
import { entryOf, file, hosted, inviteLink, newBrowser, openTab } from "./stage.js";

const SCRIPT = `<script>localStorage.ran = 1</script><img src=x onerror="localStorage.ran = 1">`;
const MARKUP = {
  "page.html": SCRIPT,
  "drawing.svg": `<svg xmlns="http://www.w3.org/2000/svg"><script>localStorage.ran = 1</script></svg>`,
  "disguised.png": SCRIPT,
};

test("a phone's screens keep the rules", async (t) => {
  const [{ ana, store, site }, browser] = await Promise.all([hosted(t, MARKUP), newBrowser(t)]);
  await browser.addInitScript(() => {
    if (!navigator.storage) return;
    const [persist, address] = [navigator.storage.persist.bind(navigator.storage), URL.createObjectURL];
    const seen = { persists: 0, types: /** @type {string[]} */ ([]) };
    Object.assign(self, { seen });
    navigator.storage.persist = () => (++seen.persists > 1 ? Promise.resolve(true) : persist().then(() => false));
    URL.createObjectURL = (blob) => (seen.types.push(Reflect.get(blob, "type")) ? address(blob) : "");
  });
  const phone = await openTab(browser, await inviteLink(ana, "--mine"), store.url);
  await phone.join("Newsroom", "ana");

  await t.test("an admin's own browser is only a writer, and is offered no kit", async () => {
    assert.equal((await entryOf(ana, "phone"))?.role, "writer");
    await phone.presses("Menu", "Add a space");
    assert.deepEqual(await phone.page.locator(".choices strong").allInnerTexts(), [
      "Join with an invite",
      "Bring my spaces",
    ]);
  });

  await t.test("it asks the browser to keep its storage, and shows the answer", async () => {
    await phone.presses("Menu", "This device");
    await phone.sees("The browser may clear this device");
    assert.equal(await phone.page.evaluate("seen.persists"), 1);
    await phone.press("Ask it not to");
    await phone.sees("The browser will keep this device");
    await phone.page.goto(`${site}#files`);
  });

  await t.test("a colleague's markup is shown as text, or downloaded", async () => {
    for (const name of /** @type {const} */ (["page.html", "drawing.svg"])) {
      await phone.press(name);
      await phone.sees(MARKUP[name]);
      const [answer, saved] = await Promise.all([
        phone.page.waitForResponse(/\/download\//),
        download(phone, "Download"),
      ]);
      assert.equal(fs.readFileSync(saved.file, "utf8"), MARKUP[name]);
      assert.equal(answer.headers()["content-type"], "application/octet-stream");
      assert.match(answer.headers()["content-disposition"], /^attachment/);
    }
    await phone.press("disguised.png");
    await phone.sees("cannot show it as a picture");
    await phone.press("Dismiss");
    assert.deepEqual(await phone.page.evaluate("[localStorage.ran, seen.types]"), [undefined, ["image/png"]]);
    await phone.inspect("markup");
  });

  await t.test("an upload is not called saved, and the tab warns of closing, until the stores have it", async () => {
    assert.equal(await phone.warnsOfClosing(), false);
    store.setFaults("--capacity=0");
    await phone.upload("Upload files", file("scoop.txt", "only here"));
    await phone.sees("Not saved: scoop.txt");
    assert.equal(await phone.warnsOfClosing(), true);
    assert.equal(await phone.page.getByText("Safe", { exact: true }).count(), 0);
    await phone.inspect("not-saved");
    store.setFaults();
    await phone.press("Try again");
    await phone.sees("Saved scoop.txt");
    await until("it arrives", () => ana.read("scoop.txt") === "only here");
    await until("nothing is left to warn of", async () => !(await phone.warnsOfClosing()));
  });

  await t.test("an upload shows its progress, goes on after a sleep, and can be cancelled", async () => {
    store.setFaults("--byte-limit=2000000");
    await phone.upload("Upload files", file("film.bin", randomBytes(45e6)));
    await phone.sees(/of 45\.0 MB/);
    assert.equal(await phone.warnsOfClosing(), true);
    await phone.page.screenshot({ path: process.env.CRANNY_SHOTS && `${process.env.CRANNY_SHOTS}/progress-phone.png` });
    await phone.sleep();
    await until("it has woken", () => phone.page.workers().length === 1);
    await phone.page.workers()[0].evaluate("0");
    await phone.sees(/^(0 B|[\d.]+ MB) of 45\.0 MB/);
    await phone.press("Cancel");
    await phone.sees("Cancelled saving film.bin");
    store.setFaults();
    await phone.press("Dismiss");
    await phone.sees("Safe");
    assert.doesNotMatch(await ana.command("ls", ana.space), /film/);
  });

  await t.test("an edit outlasts a sleep, a dismissal and another tab's turn", async () => {
    await phone.presses("scoop.txt", "Edit");
    await phone.enter({ Text: "typed on the train" });
    await phone.sleep();
    await until("it has woken", () => phone.page.workers().length === 1);
    assert.equal(await phone.front.getByLabel("Text").inputValue(), "typed on the train");
    await phone.press("Dismiss");
    await phone.sees("Your edit of scoop.txt is not saved");
    assert.equal(await phone.warnsOfClosing(), true);

    const second = await openTab(browser, site, store.url);
    await second.sees("Cranny is open in another tab");
    await second.inspect("elsewhere");
    assert.deepEqual(second.page.workers(), []);
    await second.press("Use it here");
    await second.lists("scoop.txt");
    await phone.sees("Cranny is open in another tab");
    assert.deepEqual(phone.page.workers(), []);
    assert.doesNotMatch(await phone.page.content(), /scoop/);
    // With nothing unsaved, the tab that gives way forgets its names.
    await Promise.all([second.page.waitForEvent("load"), phone.press("Use it here")]);
    await phone.presses("Go on editing", "Save");
    await phone.sees("Saved scoop.txt");
    await phone.sees("Safe");
    await until("nothing is left to warn of", async () => !(await phone.warnsOfClosing()));
    await until("it arrives", () => ana.read("scoop.txt") === "typed on the train");
    await second.page.close();
  });

  await t.test("the content policy refuses markup, and other sites' scripts", async () => {
    const tries = ["document.body.innerHTML = '<b>'", "new Worker('/x.js')", "trustedTypes.createPolicy('other', {})"];
    for (const code of tries) await assert.rejects(phone.page.evaluate(code), /Trusted|disallowed/);
    phone.faults.length = 0;
  });

  await t.test("once its storage is cleared it says so, and an admin removes such entries together", async () => {
    await phone.page.goto("about:blank");
    const tools = await browser.newCDPSession(phone.page);
    await tools.send("Storage.clearDataForOrigin", { origin: new URL(site).origin, storageTypes: "all" });
    await phone.page.goto(site);
    await phone.sees("the browser has cleared it");
    await phone.page.goto(await inviteLink(ana, "--admin", "--mine"));
    await phone.join("Newsroom", "ana");
    await phone.lists("scoop.txt");
    await phone.page.evaluate("{ const wall = Date.now; Date.now = () => wall() + 15 * 86400e3; }");
    await phone.presses("People", "Remove some…");
    await phone.enter({ "ana/phone": true });
    await phone.inspect("silent");
    await phone.presses("Continue", "Revoke for good");
    await phone.sees(phone.page.locator("dialog [aria-current=step]").getByText(/Cut off|Done/));
    const phones = (await ana.json("devices")).filter((it) => it.device === "phone");
    assert.deepEqual(
      phones.filter((it) => it.state === "active").map((it) => it.role),
      ["admin"],
    );
  });
});
