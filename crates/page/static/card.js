// A card, which cuts a lost device off.

import { cardOwner, checkCard, useCard } from "cranny-outside";
import { fill, h } from "../web/lib/dom.js";
import { only } from "../web/lib/variants.js";
import { actions, aside, button, p, spinner } from "../web/parts/blocks.js";
import { form, momentField } from "../web/parts/form.js";
import { cardUse } from "../web/words/card-use.js";
import { outlet, perform, screen } from "./screen.js";

/** @import { cards } from "#api" */
/** @import { Child } from "../web/lib/dom.js" */

/** @type {(text: string) => void} */
export const card = (text) => {
  const [results, state] = [outlet(), outlet()];
  const since = momentField(
    "When did it go missing?",
    "This cuts the device off from every space, and cannot be undone.",
  );
  /** @type {(meanwhile: string, work: (reply: (reply: cards.Reply) => void) => Promise<Child | void>) => void} */
  const run = (meanwhile, work) => {
    /** @type {cards.Reply[]} */
    const replies = [];
    /** @type {(reply: cards.Reply) => void} */
    const show = (reply) => {
      replies.push(reply);
      fill(results, ...inWords(replies));
    };
    fill(results);
    perform(state, spinner(meanwhile), async () => (await work(show)) ?? null);
  };
  // Whoever holds several cards must see whose this is.
  const ask = () =>
    run("Reading the card", async () => {
      const [when, device] = [JSON.stringify(since.value()), (await cardOwner(text)) ?? "its device"];
      const cutOff = () => run("Cutting it off. Keep this page open", (reply) => useCard(text, when, reply));
      return [
        p(h("strong", {}, `This is the card of ${device}.`), " Nothing has been done yet."),
        actions(button(`Cut ${device} off now`, cutOff, { class: "danger" })),
      ];
    });
  const controls = form(since.element, "Cut it off…", ask, "danger");
  const test = () => run("Testing the card", (reply) => checkCard(text, reply));
  controls.querySelector(".actions")?.append(button("Only test it", test));
  screen("Was this card’s device taken?", aside("The card opens no file."), controls, state, results);
};

/** @type {(replies: cards.Reply[]) => Child[]} */
const inWords = (replies) => {
  const spaces = new Map([
    ...only(replies, "Awaited").map((it) => /** @type {const} */ ([it.id, cardUse.Awaited(it)])),
    ...only(replies, "Outcome").map((it) => /** @type {const} */ ([it.id, cardUse.Outcome(it)])),
  ]);
  const nothing = /** @type {never} */ (undefined);
  return [
    ...only(replies, "For").map(cardUse.For),
    replies.includes("UsedBefore") && cardUse.UsedBefore(nothing),
    ...only(replies, "Covers").map(cardUse.Covers),
    ...only(replies, "Cutting").slice(-1).map(cardUse.Cutting),
    ...spaces.values(),
    replies.includes("Used") && cardUse.Used(nothing),
  ];
};
