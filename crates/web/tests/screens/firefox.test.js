// The screens in Firefox.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { openFirefox } from "../../../page/tests/firefox.js";
import { until } from "../../../page/tests/programs.js";
import { hosted, inviteLink } from "./stage.js";

test("Firefox joins, saves, downloads and is revoked", async (t) => {
  const film = randomBytes(5 << 20).toString("hex");
  const [{ ana, site }, tab] = await Promise.all([hosted(t, { "leads.txt": "one", film }), openFirefox(t)]);
  await tab.visit(await inviteLink(ana));
  await tab.use("Your name", "ben");
  await tab.use("Join");
  await tab.sees("Shared has joined the space");
  await tab.visit(site);

  for (const name of ["leads.txt", "Edit"]) await tab.use(name);
  await tab.use("Text", "two");
  await tab.use("Save");
  await tab.sees("Saved leads.txt");
  await until("the save arrives", () => ana.read("leads.txt") === "two");
  await tab.sees("Safe");
  await tab.visit(site);

  for (const name of ["More: film", "Download"]) await tab.use(name);
  await tab.sees("Downloaded film");
  const saved = `${tab.downloads}/film`;
  await until("the download is whole", () => fs.existsSync(saved) && fs.readFileSync(saved, "utf8") === film);

  await ana.json("revoke", "browser", "--since", "now");
  await tab.sees("Revoked");
  await tab.visit(site);
  await tab.sees("Revoked");
  assert.doesNotMatch(await tab.text(), /leads/);
});
