// Cards, from making one to using it on a computer that was never set up.

import assert from "node:assert/strict";
import test from "node:test";
import { open } from "./browser.js";
import { admit, Computer, create, newsroom } from "./programs.js";

test("a card is made, held with check-ins, and used from a borrowed computer", async (t) => {
  const { ana } = await newsroom(t, { "leads.txt": "one\n" });
  const ben = await admit(t, ana, "ben", "laptop");
  const [desk, laptop] = [await open(t, await ana.url()), await open(t, await ben.url())];
  await laptop.press("Cards");
  await laptop.press("Make a card");
  const card = await laptop.code();
  await laptop.page.emulateMedia({ media: "print" });
  await laptop.sees(laptop.front.getByText("ben/laptop"));
  await laptop.page.emulateMedia({ media: "screen" });
  await laptop.enter({ "I have printed": true });
  await laptop.press("OK");
  await laptop.sees("This device’s card works");
  await laptop.inspect("cards");

  await desk.press("Cards");
  await desk.press("Hold a card…");
  await desk.enter({ Card: card, "Use it by itself after a silence of": "12 hours" });
  await desk.press("Hold it");
  await desk.enter({ "The owner has these words": true });
  const words = await desk.page.locator(".words").innerText();
  await desk.press("OK");
  await desk.sees("unless a check-in comes");
  await laptop.press("Check in…");
  await laptop.enter({ "Your five check-in words": words });
  await laptop.press("Continue");
  await laptop.finish("Checked in.");

  const borrowed = await open(t, await new Computer(t).url());
  await borrowed.press("Use a card…");
  await borrowed.enter({ Card: card, "When did it go missing?": "Just now" });
  await borrowed.press("Cut it off");
  await borrowed.sees(borrowed.front.getByText("ben/laptop"));
  await ben.json("sync");
  await borrowed.press("Revoke for good");
  await borrowed.sees(": cut off.");
  await borrowed.sees("Spaces that are not listed");
  assert.doesNotMatch(await borrowed.front.innerText(), /pending|not cut off yet/);
  await borrowed.inspect("card-used");
  await desk.press("A device was taken");
  await desk.sees(desk.page.locator("[aria-current=step]").getByText("Done"));
  assert.equal((await ana.json("devices")).find((it) => it.member === "ben")?.state, "revoked");
});

test("an admin that has just joined two spaces can replace its card with nothing running", async (t) => {
  const { ana, store } = await newsroom(t, { "leads.txt": "one\n" });
  await create(ana, store, "Archive");
  await ana.url();
  const ben = new Computer(t);
  await ben.json("init", "laptop", "--member", "ben");
  for (const space of ["Newsroom", "Archive"])
    await ben.json("join", `${(await ana.json("invite", space, "--admin"))[0].invite}`, space);
  await ben.json("card", "new");
  await assert.doesNotReject(ben.json("card", "new", "--timeout", "20s"));
});
