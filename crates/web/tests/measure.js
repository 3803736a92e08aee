// Times the device against MinIO on loopback. Usage: CRANNY_SITE=DIR node measure.js [DOCUMENTS]
//
// Nothing drives the browser, since Playwright would copy each upload. With DOCUMENTS, it times a join and a search.

import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { text } from "node:stream/consumers";
import { gzipSync } from "node:zlib";
import { settings } from "../../page/tests/browser.js";
import { listen, startMinio } from "../../page/tests/outside.js";
import { Computer, scratch } from "../../page/tests/programs.js";
import { driver, SPACE } from "./phone.js";

const documents = Number(process.argv[2] ?? 0);
const site = (name) => fs.readFileSync(path.join(process.env.CRANNY_SITE, name));

/** Runs in the tab. */
const measure = async ({ invite, folder, documents }) => {
  const say = (body) => fetch("/", { method: "POST", body });
  const ask = async (request, options) => {
    const { failure } = await calls[call(request, options)].ended;
    if (failure) throw new Error(failure.message);
  };
  const timed = async (what, work) => {
    const began = performance.now();
    await work();
    await say(`${what}: ${((performance.now() - began) / 1000).toFixed(2)} s`);
  };
  const weigh = async () => {
    const channel = new BroadcastChannel("memory");
    channel.postMessage(0);
    const { data } = await new Promise((hear) => channel.addEventListener("message", hear));
    await say(`memory: ${Math.round(data / 1e6)} MB`);
  };
  const transfer = async (name, size, parts) => {
    // A file on the disk, as a chosen one is.
    const handle = await (await navigator.storage.getDirectory()).getFileHandle("chosen", { create: true });
    const writer = await handle.createWritable();
    for (let part = 0; part < parts; part++) await writer.write(noise(size / parts));
    await writer.close();
    const [file, at] = [await handle.getFile(), `${folder}/${name}`];
    await timed(`${size / 1e6} MB up`, () => ask({ Upload: { files: [{ path: at, size }] } }, { files: [file] }));
    await timed(`${size / 1e6} MB down`, () => ask({ Download: { path: at } }, { isUnread: true }));
  };
  try {
    await timed("first start", start);
    await ask({ Init: { device: "phone", member: "ben" } });
    await timed("join", () => ask({ Join: { invite, folder } }));
    for (const _ of [1, 2, 3]) {
      stop();
      await new Promise((wake) => setTimeout(wake, 3000));
      await timed("later start, until listed", () => start().then(() => ask({ Children: { folder, limit: 200 } })));
    }
    if (documents) {
      await timed("search", () => ask({ Search: { folder, words: `notes ${documents - 1}`, limit: 99 } }));
      await timed("first status", () => ask({ Status: { look: false } }));
    } else {
      await ask({ MakeFolder: { path: `${folder}/films` } });
      await ask({ Download: { path: `${folder}/films` } });
      for (const round of [1, 2, 3]) await transfer(`films/${round}`, 1e8, 10);
      await transfer("films/long", 1e9, 100);
    }
    await weigh();
  } finally {
    await say("");
  }
};

const REPORT_MEMORY = `
  const channel = new BroadcastChannel("memory");
  channel.onmessage = async () => channel.postMessage((await init()).memory.buffer.byteLength);`;

const ends = [];
const scope = { after: (end) => ends.unshift(end) };
try {
  const wasm = site("cranny_web_bg.wasm");
  console.log(
    `WebAssembly: ${(wasm.length / 1e6).toFixed(1)} MB, ${(gzipSync(wasm, { level: 9 }).length / 1e6).toFixed(1)} MB gzipped`,
  );
  const [ana, store, profile] = [new Computer(scope), await startMinio(scope), scratch()];
  Object.assign(ana.env, store.env);
  for (let at = 0; at < documents; at++)
    ana.write({ [`desk ${at % 37}/story ${at % 199}/notes ${at}.txt`]: `document ${at}` });
  await ana.json("init", "desk", "--member", "ana");
  await ana.json("create", ana.space, "--store", store.url, "--staleness", "0s");
  await ana.json("sync");
  await ana.json("evict", ana.space);
  await ana.url();
  const [{ invite }] = await ana.json("invite", ana.space);
  const script = `(${driver})(); (${measure})(${JSON.stringify({ invite, folder: SPACE, documents })})`;
  const { origin, server } = await listen(scope, async (request, answer) => {
    const send = (type, body) =>
      answer.writeHead(200, { "content-type": type, "cache-control": "max-age=3600" }).end(body);
    if (request.method === "POST") {
      const line = await text(request);
      answer.end();
      return line ? console.log(line) : server.emit("measured");
    }
    if (request.url === "/worker.js") return send("text/javascript", site("worker.js") + REPORT_MEMORY);
    if (request.url.endsWith(".js")) return send("text/javascript", site(request.url));
    return request.url.endsWith(".wasm")
      ? send("application/wasm", wasm)
      : send("text/html", `<script>${script}</script>`);
  });
  const { executablePath, args } = settings();
  const browser = spawn(executablePath, [...args, "--headless", "--no-sandbox", `--user-data-dir=${profile}`, origin], {
    stdio: "ignore",
  });
  scope.after(async () => {
    browser.kill();
    await once(browser, "exit");
    fs.rmSync(profile, { recursive: true, maxRetries: 5 });
  });
  await once(server, "measured");
} finally {
  for (const end of ends) await end();
}
