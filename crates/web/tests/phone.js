// Drives the device's worker in the `chromium` on the PATH, with no screens. CRANNY_SITE is what `crates/web/build` has built.

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { launchWithProfile } from "../../page/tests/browser.js";
import { listen } from "../../page/tests/outside.js";
import { scratch, until } from "../../page/tests/programs.js";

export const SPACE = "/spaces/Newsroom";

/** Serves the built files, and an empty page in place of the screens. */
export const host = (scope) =>
  listen(scope, ({ url }, answer) => {
    if (url === "/") return answer.setHeader("content-type", "text/html").end("<title>Cranny</title>");
    answer.setHeader("content-type", url.endsWith(".wasm") ? "application/wasm" : "text/javascript");
    fs.readFile(path.join(process.env.CRANNY_SITE, url), (error, bytes) =>
      answer.writeHead(error ? 404 : 200).end(bytes),
    );
  });

/** Whether any file of a profile holds a text. */
export const holds = (profile, text) =>
  fs
    .readdirSync(profile, { recursive: true, withFileTypes: true })
    .some((it) => it.isFile() && read(path.join(it.parentPath, it.name)).includes(text));

/** A running browser removes files of its own. */
const read = (file) => (fs.existsSync(file) ? fs.readFileSync(file) : "");

/** Runs in the tab. A file is a text, or a number of bytes that do not compress. */
export const driver = () => {
  let worker;
  const lines = new Map();
  Object.assign(self, { ends: [], calls: [] });
  self.start = () =>
    new Promise((ready, fail) => {
      worker = new Worker("/worker.js", { type: "module" });
      worker.onmessage = ({ data }) => {
        if (Array.isArray(data)) return lines.get(data[0])?.(data[1]);
        if (data.isReady) return ready();
        stop(data.halted);
        fail(new Error(data.halted));
      };
    });
  self.stop = (why) => {
    worker.terminate();
    ends.push(why);
    for (const hear of lines.values()) hear({ End: { Err: { kind: "BrokenOff", message: why } } });
  };
  self.post = (frame) => worker.postMessage(frame);
  self.noise = (size) => {
    const part = (at) => new Uint8Array(Math.min(65536, size - at * 65536));
    return new Blob(Array.from({ length: Math.ceil(size / 65536) }, (_, at) => crypto.getRandomValues(part(at))));
  };
  const make = (file) => (typeof file === "number" ? noise(file) : file.size ? file : new Blob([file]));
  self.call = (request, { files = [], env = {}, secret, isUnread } = {}) => {
    const [number, parts] = [calls.length + 1, []];
    const state = { replies: [], progress: [], files: files.map(make), received: 0 };
    calls.push(state);
    state.hangUp = () => lines.delete(number) && post([number, "HangUp"]);
    state.ended = new Promise((end) =>
      lines.set(number, ({ Reply, Progress, Ask, End }) => {
        if (Reply?.Edits?.Bytes) {
          state.received += Reply.Edits.Bytes.length;
          if (!isUnread) parts.push(Reply.Edits.Bytes);
        } else if (Reply) state.replies.push(Reply);
        if (Progress) state.progress.push(Progress);
        if (Ask) post([number, { Answer: Ask.Secret ? { Text: secret } : "Yes" }]);
        if (!End) return;
        state.hangUp();
        state.bytes = new Blob(parts);
        end({ replies: state.replies, failure: End.Err ?? null });
      }),
    );
    post([number, { Call: { request, env, files: state.files, can_ask: true } }]);
    return number - 1;
  };
};

/** A browser with one tab, whose worker has started. */
export class Phone {
  /** The names of the requests that have ended well. */
  served = new Set();

  static async open(scope) {
    const [phone, { origin }] = [new Phone(), await host(scope)];
    phone.profile = scratch();
    phone.browser = await launchWithProfile(phone.profile);
    scope.after(async () => {
      await phone.browser.close();
      fs.rmSync(phone.profile, { recursive: true });
    });
    phone.page = await phone.browser.newPage();
    await phone.page.goto(origin);
    await phone.page.evaluate(driver);
    await phone.start();
    return phone;
  }

  /** One that a computer has let into its space. That is left running. */
  static async admitted(scope, inviter, ...options) {
    const phone = await Phone.open(scope);
    await inviter.url();
    await phone.ask({ Init: { device: "phone", member: "ben" } });
    const [{ invite }] = await inviter.json("invite", inviter.space, ...options);
    await phone.ask({ Join: { invite, folder: SPACE, keep: null } });
    return phone;
  }

  /** The last worker may hold the storage for a moment longer. */
  async start() {
    const start = () =>
      self.start().then(
        () => true,
        ({ message }) => (ends.pop().startsWith("no storage") ? false : Promise.reject(message)),
      );
    await until("its worker has started", () => this.page.evaluate(start));
  }

  async restart() {
    await this.page.evaluate(() => stop("restarted"));
    await this.start();
  }

  /** Why each worker has ended. */
  ends() {
    return this.page.evaluate(() => ends);
  }

  /** Waits until the worker has ended itself to drop its keys, and starts another. */
  async afterPurge(count) {
    await until("its worker has ended", async () => (await this.ends()).length >= count);
    assert.equal((await this.ends()).at(-1), "it has dropped its keys");
    await this.start();
  }

  inWorker(script, value) {
    return this.page.workers().at(-1).evaluate(script, value);
  }

  /** Begins a call, and gives ways to follow it. */
  async begin(request, options) {
    const at = await this.page.evaluate(([request, options]) => call(request, options), [request, options]);
    const get = (name) => this.page.evaluate(([at, name]) => calls[at][name], [at, name]);
    const ended = async () => {
      const outcome = await get("ended");
      if (!outcome.failure) this.served.add(typeof request === "string" ? request : Object.keys(request)[0]);
      return outcome;
    };
    return { at, get, ended, hangUp: () => this.page.evaluate((at) => calls[at].hangUp(), at) };
  }

  async call(request, options) {
    return (await this.begin(request, options)).ended();
  }

  /** The replies of a request that has to end well. */
  async ask(request, options) {
    const { replies, failure } = await this.call(request, options);
    assert.equal(failure, null, `${JSON.stringify(request)} ended with ${JSON.stringify(failure)}`);
    return replies;
  }

  /** The same, for what each reply of one kind holds. */
  async only(area, kind, request, options) {
    return (await this.ask(request, options)).map((it) => it[area]?.[kind]).filter((it) => it !== undefined);
  }

  beginUpload(name, file, over = null) {
    const size = typeof file === "number" ? file : Buffer.byteLength(file);
    return this.begin({ Upload: { files: [{ path: `${SPACE}/${name}`, size, over }] } }, { files: [file] });
  }

  /** Gives the `Saved` reply. */
  async upload(name, file, over) {
    const { replies, failure } = await (await this.beginUpload(name, file, over)).ended();
    assert.equal(failure, null, JSON.stringify(failure));
    return replies[0].Edits.Saved;
  }

  async text(name) {
    const download = await this.begin({ Download: { path: `${SPACE}/${name}` } });
    assert.equal((await download.ended()).failure, null);
    return this.page.evaluate((at) => calls[at].bytes.text(), download.at);
  }

  async seen(name) {
    const [{ version }] = await this.only("Browse", "Previewed", { Preview: { file: `${SPACE}/${name}` } });
    return { path: `${SPACE}/${name}`, version };
  }

  async status() {
    return (await this.only("Status", "Status", { Status: { look: false } }))[0];
  }
}
