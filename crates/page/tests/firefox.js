// The `firefox-esr` on the PATH, which resolves no name. Playwright cannot drive it, so this speaks WebDriver BiDi.

import { spawn } from "node:child_process";
import { on, once } from "node:events";
import fs from "node:fs";
import { createInterface } from "node:readline";
import { WebSocket } from "ws";
import { scratch, until } from "./programs.js";

const QUIET = {
  "app.normandy.enabled": false,
  "app.shield.optoutstudies.enabled": false,
  "app.update.enabled": false,
  "browser.region.update.enabled": false,
  "browser.safebrowsing.malware.enabled": false,
  "browser.safebrowsing.phishing.enabled": false,
  "datareporting.healthreport.uploadEnabled": false,
  "datareporting.policy.dataSubmissionEnabled": false,
  "dom.push.connection.enabled": false,
  "extensions.update.enabled": false,
  "media.gmp-manager.updateEnabled": false,
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
  "network.dns.disabled": true,
  "network.proxy.type": 0,
  "network.trr.mode": 5,
  "nimbus.rollouts.enabled": false,
  "services.settings.server": "data:,#remote-settings-dummy/v1",
  "toolkit.telemetry.enabled": false,
};

/** @type {(scope: import("./programs.js").Scope) => Promise<{ socket: WebSocket, downloads: string }>} */
const launch = async (scope) => {
  const dir = scratch();
  const settings = { ...QUIET, "browser.download.dir": `${dir}/downloads`, "browser.download.folderList": 2 };
  const lines = Object.entries(settings).map((it) => `user_pref(${JSON.stringify(it).slice(1, -1)});\n`);
  fs.writeFileSync(`${dir}/user.js`, lines.join(""));
  fs.mkdirSync(`${dir}/downloads`);
  const program = spawn("firefox-esr", ["--headless", "--profile", dir, "--remote-debugging-port", "0"], {
    env: { HOME: dir, PATH: process.env.PATH, MOZ_REMOTE_SETTINGS_DEVTOOLS: "1" },
    stdio: ["ignore", "ignore", "pipe"],
  });
  const exit = once(program, "exit");
  scope.after(async () => {
    program.kill("SIGKILL");
    await exit;
    fs.rmSync(dir, { recursive: true, maxRetries: 10 });
  });
  for await (const [line] of on(createInterface(program.stderr), "line", { close: ["close"] })) {
    const address = line.match(/ws:\S+/)?.[0];
    if (!address) continue;
    const socket = new WebSocket(`${address}/session`);
    await once(socket, "open");
    return { socket, downloads: `${dir}/downloads` };
  }
  throw new Error("Firefox did not start");
};

/**
 * A tab in a new profile.
 * @param {import("./programs.js").Scope} scope
 */
export const openFirefox = async (scope) => {
  const { socket, downloads } = await launch(scope);
  /** @type {Array<(answer: { result?: never, message: string }) => void>} */
  const waiting = [];
  socket.on("message", (data) => waiting[JSON.parse(`${data}`).id]?.(JSON.parse(`${data}`)));
  /** @type {<T>(method: string, params: object) => Promise<T>} */
  const ask = (method, params) =>
    new Promise((resolve, reject) => {
      const id = waiting.push(({ result, message }) => (result ? resolve(result) : reject(new Error(message)))) - 1;
      socket.send(JSON.stringify({ id, method, params }));
    });
  await ask("session.new", { capabilities: {} });
  /** @type {{ context: string }} */
  const { context } = await ask("browsingContext.create", { type: "tab" });

  /** @type {(code: (...words: string[]) => unknown, ...words: string[]) => Promise<unknown>} It runs in the page. */
  const run = async (code, ...words) => {
    const expression = `(${code})(...${JSON.stringify(words)})`;
    /** @type {{ result?: { value: unknown } }} */
    const { result } = await ask("script.evaluate", {
      expression,
      target: { context },
      awaitPromise: true,
      userActivation: true,
    });
    return result?.value;
  };
  const text = async () => `${await run(() => document.body.textContent)}`;
  /** @type {(what: string, holds: () => unknown) => Promise<void>} */
  const eventually = (what, holds) =>
    until(what, holds).catch(async (cause) =>
      Promise.reject(new Error(`${cause.message}. The page says:\n${await text()}`)),
    );
  return {
    downloads,
    text,
    /** @type {(url: string) => Promise<void>} */
    visit: (url) => ask("browsingContext.navigate", { context, url, wait: "complete" }),
    /** @type {(words: string) => Promise<void>} */
    sees: (words) => eventually(`it shows ${words}`, async () => (await text()).includes(words)),
    /** @type {(name: string, value?: string) => Promise<void>} Presses a control, or types in it. */
    use: (name, ...value) => eventually(`it has ${name}`, () => run(operate, name, ...value.map(String))),
  };
};

/** @type {(name: string, value?: string) => boolean} */
const operate = (name, value) => {
  const front = [...document.querySelectorAll("dialog")].at(-1) ?? document;
  const found = [...front.querySelectorAll("a, button:enabled, label, textarea")].find(
    (it) => (it.ariaLabel ?? it.textContent) === name,
  );
  const control = found instanceof HTMLLabelElement ? found.control : found;
  if (!(control instanceof HTMLElement)) return false;
  if (value === undefined) control.click();
  else Object.assign(control, { value }).dispatchEvent(new Event("input"));
  return true;
};
