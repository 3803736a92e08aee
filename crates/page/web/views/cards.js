// This device's card, the cards that it holds for others, and using any.

import { duration, safe, span } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { aside, badge, button, list, longList, row, section } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { codeInput, field, momentField, select } from "../parts/form.js";
import { query } from "../parts/query.js";
import { task } from "../parts/task.js";
import { live, watch, whileShown } from "../service/live.js";
import { healthWords } from "../words/cards.js";
import { showReply } from "../words/replies.js";

/** @import * as api from "#api" */

/** @type {() => HTMLElement[]} */
export const cards = () => {
  const held = query(
    () => "ListCards",
    (replies) => {
      const all = only(only(replies, "Cards"), "Held").flat();
      return all.length > 0
        ? longList(all, (it) =>
            heldRow(
              it,
              all.filter((other) => other.device === it.device),
            ),
          )
        : aside("Hold a colleague’s card, and you can cut their device off while they travel.");
    },
  );
  whileShown(held.element, held.freshen);
  return [
    aside(
      "A card cuts one device off from any computer, and opens no file. Leave yours with someone whom you can call.",
    ),
    section(
      "This device’s card",
      null,
      watch(
        () => live.status.length > 0 && live.cards,
        (replies) => replies && own(replies),
      ),
    ),
    section("Cards that you hold", button("Hold a card…", hold), held.element),
    section(
      "A card on paper",
      null,
      list(
        row(
          "card",
          "Someone has given you theirs",
          "Testing it changes nothing.",
          button("Test…", check),
          button("Use a card…", useCard),
        ),
      ),
    ),
  ];
};

/** @type {(replies: api.cards.Reply[]) => import("../lib/dom.js").Child} */
const own = (replies) => {
  const [health] = only(replies, "Own");
  const make = () => task("Making a card", { NewCard: { stores: [], revoked: false } });
  if (!health)
    return list(row("card", "This device has no card.", null, button("Make a card", make, { class: "primary" })));
  return [
    list(
      row(
        health === "Works" ? "card" : "alert",
        healthWords(health),
        null,
        button("Replace it…", () =>
          formDialog(
            "Replace this device’s card?",
            aside("The present one is then cancelled."),
            "Make a new card",
            make,
          ),
        ),
        button("Cancel it…", cancel),
      ),
      row(
        "clock",
        "Check in",
        "If its holder waits for word that all is well.",
        button("Check in…", () => task("Checking in", "CheckIn")),
      ),
    ),
    only(replies, "Uncovered").map((it) => showReply({ Cards: { Uncovered: it } })),
  ];
};

/** @type {(held: api.cards.Held, namesakes: api.cards.Held[]) => HTMLElement} */
const heldRow = ({ id, device, time_left, is_overdue }, namesakes) =>
  row(
    is_overdue ? "alert" : "card",
    [device, namesakes.length > 1 && badge(namesakes.at(-1)?.id === id ? "Given to you last" : "Given to you earlier")],
    is_overdue
      ? "It was used, after a missed check-in. Use it again to see the outcome."
      : time_left && `It is used in ${span(time_left.secs)}, unless a check-in comes.`,
    button("Let go", () => task("Letting go", { DropCards: { name: id } }), {
      "aria-label": `Let go: ${safe(device)}`,
    }),
    button("Use it…", () => use(`Use the card of ${device}`, null, () => ({ Held: id }))),
  );

/** @type {() => void} */
export const useCard = () => {
  const code = codeInput("cranny-card-…");
  use("Use a card", field("Card", code), () => ({ Code: code.value }));
};

/** @type {(title: string, fields: HTMLElement | null, which: () => api.cards.Which) => void} */
const use = (title, fields, which) => {
  const since = momentField(
    "When did it go missing?",
    "This cuts the device off from every space, and cannot be undone.",
  );
  formDialog(
    title,
    [fields, since.element],
    "Cut it off",
    () => task("Cutting it off", { UseCard: { which: which(), since: since.value(), asks_first: true } }),
    "danger",
  );
};

const cancel = () =>
  formDialog(
    "Cancel this device’s card?",
    aside("Whoever holds it can then no longer rely on it."),
    "Cancel the card",
    () => task("Cancelling the card", "CancelCard"),
    "danger",
  );

const check = () => {
  const code = codeInput("cranny-card-…");
  formDialog("Test a card", field("Card", code), "Test it", () =>
    task("Testing the card", { CheckCard: { card: code.value } }),
  );
};

const hold = () => {
  const [code, hours] = [
    codeInput("cranny-card-…"),
    select({ "": "Never", h12: "12 hours", h24: "A day", h72: "3 days" }, ""),
  ];
  const fields = [
    field("Card", code),
    field("Use it by itself after a silence of", hours, "Its owner must then check in at least that often."),
  ];
  formDialog("Hold a card", fields, "Hold it", () =>
    task("Holding the card", {
      HoldCard: {
        card: code.value,
        name: null,
        check_in: hours.value ? duration(3600 * Number(hours.value.slice(1))) : null,
      },
    }),
  );
};
