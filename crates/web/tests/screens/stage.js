// The site as it is published, and a phone that opens it. CRANNY_SITE is what `crates/web/build` has built.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { createInterface } from "node:readline";
import { launchWithProfile, Tab } from "../../../page/tests/browser.js";
import { BIN, newsroom, scratch } from "../../../page/tests/programs.js";

/** @import { Computer, Scope, Store } from "../../../page/tests/programs.js" */
/** @typedef {Awaited<ReturnType<typeof launchWithProfile>>} Browser */

export const PHONE = { width: 390, height: 780 };
export const BUILT = `${process.env.CRANNY_SITE}`;

/** @type {(scope: Scope) => string} */
export const tempDir = (scope) => {
  const dir = scratch();
  scope.after(() => fs.rmSync(dir, { recursive: true, force: true, maxRetries: 5 }));
  return dir;
};

/** @type {(scope: Scope, built?: string) => string} */
export const assemble = (scope, built = BUILT) => {
  const [dir, script] = [tempDir(scope), path.join(import.meta.dirname, "../../assemble.js")];
  execFileSync(process.execPath, [script, built, path.join(BIN, "../share/cranny/page.html"), dir]);
  return dir;
};

/** @type {(scope: Scope, dir: string) => Promise<string>} Gives its address. */
export const serve = async (scope, dir) => {
  const words = ["--json", "page", "--serve", "0", "--site", dir];
  const server = spawn(path.join(BIN, "cranny"), words, { stdio: ["ignore", "pipe", "inherit"] });
  scope.after(() => server.kill("SIGKILL"));
  return JSON.parse((await once(createInterface(server.stdout), "line"))[0]).url;
};

/**
 * Ana's desk, which runs, in a space that names a site.
 * @type {(scope: Scope, files: Record<string, string>, site?: string) => Promise<{ ana: Computer, store: Store, site: string }>}
 */
export const hosted = async (scope, files, known) => {
  const [{ ana, store }, site] = await Promise.all([newsroom(scope, files), known ?? serve(scope, assemble(scope))]);
  await ana.json("page", site);
  await ana.url();
  return { ana, store, site };
};

/** @type {(ana: Computer, ...options: string[]) => Promise<string>} */
export const inviteLink = async (ana, ...options) =>
  `${(await ana.json("invite", ana.space, "--web", ...options))[0].invite}`;

/** @type {(scope: Scope) => Promise<Browser>} */
export const newBrowser = async (scope) => {
  const profile = scratch();
  const browser = await launchWithProfile(profile);
  scope.after(() => browser.close().finally(() => fs.rmSync(profile, { recursive: true, maxRetries: 5 })));
  return browser;
};

/** A tab of a phone's size. Its inspections also fail if it names a command. */
export class Phone extends Tab {
  /** @param {string} name */
  async inspect(name) {
    assert.doesNotMatch(await this.page.innerText("body"), /\bcranny [a-z]|\s--[a-z]|\/spaces\/|os error/);
    await super.inspect(name);
    await this.page.setViewportSize(PHONE);
    if (process.env.CRANNY_SHOTS) await this.page.screenshot({ path: `${process.env.CRANNY_SHOTS}/${name}-phone.png` });
  }

  /** @param {string[]} names */
  async presses(...names) {
    for (const name of names) await this.press(name);
  }

  /** @param {string} name The space's. */
  async join(name = "Newsroom", member = "ben") {
    await this.enter({ "Your name": member, "This device’s name": "phone", "A name for the space": name });
    await this.press("Join");
    await this.finish(`${name} has joined the space`);
  }

  /**
   * @param {string} way
   * @param {Parameters<import("../../../page/tests/browser.js").Chooser["setFiles"]>[0]} files
   */
  async upload(way, files) {
    await this.press("Add");
    const [chooser] = await Promise.all([this.page.waitForEvent("filechooser"), this.press(way)]);
    await chooser.setFiles(files);
  }

  /**
   * @param {string} name
   * @param {boolean} is Whether the listing is to have it.
   */
  async lists(name, is = true) {
    const entry = this.page.locator(".files .name").getByText(name, { exact: true });
    await this.explained(entry.waitFor({ state: is ? "visible" : "detached" }));
  }

  /** @returns {Promise<boolean>} Whether the page would have the browser ask before it closes. */
  warnsOfClosing() {
    return this.page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
  }

  /** Has the device's clocks part, as after a sleep. */
  async sleep() {
    const [worker] = this.page.workers();
    const ended = worker.waitForEvent("close");
    await worker.evaluate("{ const wall = Date.now; Date.now = () => wall() + 9000; }");
    await ended;
  }
}

/** @type {(browser: Browser, url: string, ...stores: string[]) => Promise<Phone>} */
export const openTab = async (browser, url, ...stores) => {
  const origins = [url, ...stores].map((it) => new URL(it).origin);
  const tab = new Phone(await browser.newPage(), origins);
  await tab.page.setViewportSize(PHONE);
  await tab.page.goto(url);
  return tab;
};

/** @type {(name: string, content: string | Buffer) => { name: string, mimeType: string, buffer: Buffer }} */
export const file = (name, content) => ({ name, mimeType: "application/octet-stream", buffer: Buffer.from(content) });

/** @type {(computer: Computer, device: string) => Promise<Record<string, unknown> | undefined>} Its latest entry. */
export const entryOf = async (computer, device) =>
  (await computer.json("devices")).findLast((it) => it.device === device);
