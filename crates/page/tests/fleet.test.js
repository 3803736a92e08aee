// An organisation, from enrolling to offboarding.

import assert from "node:assert/strict";
import test from "node:test";
import { open } from "./browser.js";
import { admit, Computer, newsroom } from "./programs.js";

test("an operator sees the fleet and offboards a person, whose senior admin waits for a word", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  const [ben, dan] = [await admit(t, ana, "ben", "desk", "--admin"), await admit(t, ana, "dan", "laptop")];
  const operator = new Computer(t);
  await operator.json("init", "node", "--member", "olga");
  await operator.json("org", "create", "Office", "--store", store.url, "--staleness", "0s");
  const codes = await operator.json("org", "add", "ben", "dan", "eve");
  await ben.json("org", "join", `${codes[0].code}`);
  await dan.json("org", "join", `${codes[1].code}`);

  const [office, desk] = [await open(t, await operator.url()), await open(t, await ana.url())];
  await office.press("Fleet");
  await office.press("Add a person…");
  await office.enter({ Name: "ana" });
  await office.press("Make their code");
  const code = await office.code();
  await office.press("OK");
  await desk.press("This device");
  await desk.press("Enrol…");
  await desk.enter({ "Your code": code });
  await desk.press("Enrol it");
  await desk.finish("This device is enrolled as ana’s.");
  await desk.sees("It is enrolled as ana’s");
  await desk.press("Cranny");
  await desk.press("Settings");
  await desk.press("Attach");
  await desk.finish("The operator knows it only as");
  await desk.sees("It is attached, as");
  await desk.inspect("attached");
  for (const it of [ben, dan]) await it.json("sync");

  await office.press("Read the reports again");
  await office.sees("Of 1 attached space.");
  await office.inspect("fleet");
  await office.enter({ Show: "Not enrolled" });
  await office.sees("1 of 4");
  await office.enter({ Show: "All" });
  assert.doesNotMatch(await office.front.innerText(), /Newsroom|leads/);

  await office.press("Revoke: dan/laptop");
  await office.enter({ "When did it go missing?": "Just now", "Remove dan, with every device": true });
  await office.press("Continue");
  await office.press("Revoke for good");
  await office.sees("Done in 1 attached space.");
  await office.inspect("fleet-revoked");
  await office.press("OK");
  assert.equal((await ana.json("devices")).find((it) => it.member === "dan")?.state, "revoked");

  const second = await open(t, await ben.url());
  await office.press("Revoke: ana/desk");
  await office.enter({ "When did it go missing?": "Just now" });
  await office.press("Continue");
  await office.press("Revoke for good");
  await office.sees("It waits under “Needs you” on ben/desk.");
  await second.sees("Your organisation asks to revoke ana/desk");
  await second.inspect("held-order");
  await second.press("Revoke…");
  await second.sees(second.front.getByRole("button", { name: "Revoke for good" }));
});
