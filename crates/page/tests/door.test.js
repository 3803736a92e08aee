// Who can use the page, and what it does with other people's text.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import test from "node:test";
import { open } from "./browser.js";
import { admit, Computer, newsroom, until } from "./programs.js";

const UPGRADE = [
  "Connection: Upgrade",
  "Upgrade: websocket",
  "Sec-WebSocket-Version: 13",
  "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
];

/** @type {(url: string, headers: string[], uid?: number) => string} */
const statusOf = (url, headers, uid) => {
  const curl = [
    "-q",
    "-s",
    "--noproxy",
    "*",
    "-m",
    "3",
    "-o",
    "/dev/null",
    "-w",
    "%{http_code}",
    ...headers.flatMap((it) => ["-H", it]),
    url,
  ];
  return execFileSync("sh", ["-c", 'curl "$@" || true', "-", ...curl], { encoding: "utf8", uid, cwd: "/" });
};

test("another host, origin or user is refused", async (t) => {
  const { origin, port } = new URL(await new Computer(t).url());
  assert.equal(statusOf(origin, []), "200");
  assert.equal(statusOf(origin, [`Host: rebound.example:${port}`]), "403");
  const own = [...UPGRADE, `Origin: ${origin}`];
  assert.equal(statusOf(`${origin}/service`, own), "101");
  for (const other of [[], ["Origin: null"], ["Origin: https://site.example"], ["Origin: http://127.0.0.1"]]) {
    assert.equal(statusOf(`${origin}/service`, [...UPGRADE, ...other]), "403");
  }
  const listening = `:${Number(port).toString(16).toUpperCase().padStart(4, "0")} 00000000:0000 0A`;
  assert.ok(fs.readFileSync("/proc/net/tcp", "utf8").includes(`0100007F${listening}`), "it listens on loopback");
  await t.test("as another user", { skip: process.getuid?.() !== 0 }, () => {
    assert.equal(statusOf(`${origin}/service`, own, 65534), "403");
  });
});

test("nothing is served without the token, which --off or a taken port ends", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const url = new URL(await ana.url());
  assert.equal(fs.statSync(`${ana.home}/page`).mode & 0o077, 0);
  const tab = await open(t, `${url.origin}/#token=0000`);
  await tab.sees("This address does not open Cranny");
  const heard = await tab.page.evaluate(async () => {
    const [socket, all] = [new WebSocket(`ws://${location.host}/service`), /** @type {string[]} */ ([])];
    socket.onmessage = ({ data }) => all.push(data) > 1 && socket.close();
    socket.onopen = () => {
      for (const frame of ["challenge", "00", '[1,{"Call":{"request":"About","env":{},"can_ask":false}}]'])
        socket.send(frame);
    };
    await new Promise((closed) => socket.addEventListener("close", closed));
    return all;
  });
  assert.deepEqual(
    heard.filter((frame) => !frame.includes('"proof"')),
    [],
  );

  await tab.page.goto(url.href);
  await tab.isIn("in-sync");
  assert.doesNotMatch(tab.page.url(), /token/);
  await ana.json("ui", "--off");
  await tab.sees("Cranny is not running");
  await tab.page.close();
  const second = new URL(await ana.url());
  assert.notEqual(second.hash, url.hash);

  await ana.kill();
  const squatter = net.createServer();
  t.after(() => squatter.close());
  await until("the port is taken", () =>
    once(squatter.listen(Number(second.port), "127.0.0.1"), "listening").catch(() => false),
  );
  assert.notEqual(new URL(await ana.url()).hash, second.hash);
});

test("names and contents are shown as text", async (t) => {
  const markup = "<img src=x onerror=alert(1)>";
  const { ana } = await newsroom(t, { [`${markup}.html`]: `<b>${markup}</b>`, "report\u202efdp.exe": "x" });
  await admit(t, ana, "<b>ben", markup);
  const tab = await open(t, await ana.url());
  await tab.press("People");
  await tab.sees("<b>ben");
  await tab.sees(markup);
  await tab.press("Files");
  await tab.sees("report\\u{202e}fdp.exe");
  await tab.press(`${markup}.html`);
  await tab.sees(`<b>${markup}</b>`);
  await tab.inspect("markup");
  await assert.rejects(
    tab.page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b>")),
    /TrustedHTML/,
  );
});

test("`cranny ui` starts one program, and hands its address to the browser", async (t) => {
  const computer = new Computer(t);
  computer.write({ "../.bin/xdg-open": '#!/bin/sh\necho "$1" >"$HOME/opened"\n' });
  fs.chmodSync(`${computer.dir}/.bin/xdg-open`, 0o755);
  const printed = await computer.command("ui");
  await until("the browser is opened", () => computer.read("../opened")?.endsWith("\n"));
  const opened = `${computer.read("../opened")}`.trim();
  const led = await fetch(opened, { redirect: "manual" });
  assert.equal(`${led.headers.get("location")}\n`, printed);
  assert.equal((await fetch(`${opened}0`, { redirect: "manual" })).status, 403);
  assert.equal(`${await computer.url()}\n`, printed);
  assert.equal(computer.running().length, 1);
});
