// The `chromium` on the PATH, which can reach nothing but loopback. With CRANNY_SHOTS set to a folder, each
// inspection leaves pictures there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { PATIENCE_MS } from "./programs.js";

/** @import { Locator, Page } from "playwright-core" */
/** @typedef {import("playwright-core").FileChooser} Chooser */

const QUIET = [
  "--disable-background-networking",
  "--disable-breakpad",
  "--disable-component-update",
  "--disable-domain-reliability",
  "--disable-gpu",
  "--disable-quic",
  "--disable-sync",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  "--metrics-recording-only",
  "--no-first-run",
  "--no-pings",
  "--no-proxy-server",
];

export const settings = () => ({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  args: QUIET,
});

/**
 * A browser that keeps its storage in a folder.
 * @type {(profile: string) => Promise<import("playwright-core").BrowserContext>}
 */
export const launchWithProfile = (profile) => chromium.launchPersistentContext(profile, settings());

/**
 * A tab whose inspections fail once it has thrown, broken its policy or asked any origin but its own and these stores.
 * @type {(scope: import("./programs.js").Scope, url: string, ...stores: string[]) => Promise<Tab>}
 */
export const open = async (scope, url, ...stores) => {
  const browser = await chromium.launch(settings());
  scope.after(() => browser.close());
  const tab = new Tab(await browser.newPage({ viewport: { width: 1200, height: 780 }, locale: "en-GB" }), [
    new URL(url).origin,
    ...stores,
  ]);
  await tab.page.goto(url);
  return tab;
};

export class Tab {
  /** @type {string[]} */
  faults = [];

  /**
   * @param {Page} page
   * @param {string[]} origins
   */
  constructor(page, origins) {
    this.page = page;
    this.origins = origins;
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.faults.push(`${error.stack}`));
    page.on("console", (it) => it.text().includes("Content Security Policy") && this.faults.push(it.text()));
    page.on("request", (it) => origins.includes(new URL(it.url()).origin) || this.faults.push(it.url()));
    /** What the user can act on: the dialog in front, or else the page. */
    this.front = page.locator("dialog:last-of-type, body:not(:has(dialog))");
  }

  /** @param {string} name A button's or a link's. */
  async press(name) {
    const [button, link] = /** @type {const} */ (["button", "link"]).map((role) =>
      this.front.getByRole(role, { name, exact: true }),
    );
    await this.explained(
      button
        .or(link)
        .or(this.front.locator("button strong", { hasText: name }))
        .first()
        .click(),
    );
  }

  /** @param {Record<string, string | true>} values By their labels. `true` ticks a box. */
  async enter(values) {
    for (const [label, value] of Object.entries(values)) {
      const field = this.front.getByLabel(label, { exact: value !== true });
      if (value === true) await this.explained(field.check());
      else if (await this.explained(field.evaluate((it) => it.matches("select"))))
        await field.selectOption({ label: value });
      else await field.fill(value);
    }
  }

  /** @param {string | RegExp | Locator} what */
  async sees(what) {
    const found = typeof what === "string" || what instanceof RegExp ? this.page.getByText(what) : what;
    await this.explained(found.filter({ visible: true }).first().waitFor());
  }

  /**
   * Sees a task's last words. One that was slow has a dialog to close, and one that was quick a toast.
   * @param {string} text
   */
  async finish(text) {
    await this.sees(text);
    if ((await this.page.locator("dialog").getByText(text).count()) > 0) await this.press("OK");
  }

  /** @param {string} state As `cranny status --json` spells it. */
  async isIn(state) {
    await this.sees(this.page.locator(`[data-state="${state}"]`));
  }

  /** @returns {Promise<string>} The code that is on show. */
  code() {
    return this.explained(this.front.locator(".code").innerText());
  }

  /**
   * Checks what is on the screen for accessibility and overflow: light and dark, wide and narrow.
   * @param {string} name
   */
  async inspect(name) {
    await this.page.evaluate(`globalThis.axe || (() => {${axe.source}\n})(); 0`);
    for (const [colorScheme, width] of /** @type {const} */ ([
      ["dark", 360],
      ["light", 1200],
    ])) {
      await this.page.emulateMedia({ colorScheme });
      await this.page.setViewportSize({ width, height: 780 });
      if (process.env.CRANNY_SHOTS)
        await this.page.screenshot({ path: `${process.env.CRANNY_SHOTS}/${name}-${colorScheme}.png` });
      assert.deepEqual([...this.faults, ...(await this.page.evaluate(flaws))], [], `${name}, ${colorScheme}`);
    }
  }

  /**
   * @template T
   * @param {Promise<T>} step
   * @returns {Promise<T>}
   */
  explained(step) {
    return step.catch(async (cause) => {
      throw new Error([cause.message, ...this.faults, "The page says:", await this.page.innerText("body")].join("\n"));
    });
  }
}

/** Runs in the page, which has its own `axe`. */
const flaws = async () => [
  ...(await axe.run()).violations.flatMap((it) => it.nodes.map((node) => `${it.id}: ${node.html}`)),
  ...Array.from(document.querySelectorAll("html, dialog")).flatMap((it) =>
    it.scrollWidth > it.clientWidth ? [`${it.tagName} overflows`] : [],
  ),
];
