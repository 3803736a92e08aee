// This device's requests to a space's stores, and what they cost.

import { h } from "../lib/dom.js";
import { count, moment } from "../lib/format.js";
import { aside, section } from "../parts/blocks.js";
import { plot } from "../parts/plot.js";
import { detailsOf, watch } from "../service/live.js";

/** @import { status } from "#api" */

const VERBS = /** @type {const} */ (["gets", "puts", "deletes"]);

const { format: figure } = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 2 });

/** @type {(amount: number) => string} */
const dollars = (amount) => `$${amount >= 0.1 ? amount.toFixed(2) : figure(amount)}`;

/** @type {<T>(all: T[], of: (one: T) => number) => number} */
const sum = (all, of) => all.reduce((total, one) => total + of(one), 0);

/** @type {(folder: string) => HTMLElement} */
export const usage = (folder) =>
  watch(
    () => detailsOf(folder)?.stores.flatMap((it) => it.usage ?? []) ?? [],
    (all) =>
      all.length > 0 &&
      section(
        "Requests and cost",
        null,
        h("div", { class: "plots" }, cards(all)),
        aside(
          "This device’s requests to these stores, for all its spaces, at $0.40 a million gets and $5 a million puts. Storage and downloads are not counted.",
        ),
      ),
  );

/** @type {(all: status.Usage[]) => HTMLElement[]} */
const cards = (all) => {
  const minutes = [
    ...Map.groupBy(
      all.flatMap((it) => it.minutes),
      (it) => it.at,
    ),
  ];
  const requests = minutes.map(([at, same]) => {
    const parts = VERBS.map((verb) => sum(same, (it) => it[verb]));
    return {
      parts,
      label: `${moment(at)}: ${VERBS.map((verb, index) => count(parts[index], verb.slice(0, -1))).join(", ")}`,
    };
  });
  let spent = 0;
  const costs = minutes.map(([at, same]) => {
    spent += sum(same, (it) => it.dollars);
    return { parts: [spent], label: `${moment(at)}: ${dollars(spent)} so far` };
  });
  const month =
    all.every((it) => it.dollars_a_month !== null) && `${dollars(sum(all, (it) => it.dollars_a_month ?? 0))} a month`;
  return [
    card(
      `${figure(sum(all, (it) => it.requests_a_second))} requests a second`,
      ["Each minute’s", VERBS.map((verb, series) => h("span", { class: `legend series-${series}` }, verb))],
      plot("Requests in a minute", requests, figure),
    ),
    card(
      month || `${dollars(spent)} so far`,
      month ? "At the pace of what was spent here" : "A month’s estimate needs ten minutes",
      plot("Spent so far", costs, dollars),
    ),
  ];
};

/** @type {(title: string, about: import("../lib/dom.js").Child, picture: HTMLElement) => HTMLElement} */
const card = (title, about, picture) =>
  h("div", { class: "card stack" }, h("div", {}, h("h3", {}, title), aside(about)), picture);
