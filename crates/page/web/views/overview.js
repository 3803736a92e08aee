// Whether the work in a space is safe.

import { h } from "../lib/dom.js";
import { ago, count, ROLES, sentence } from "../lib/format.js";
import { href, route } from "../lib/route.js";
import { only } from "../lib/variants.js";
import { aside, button, list, p, prose, row, section, stack } from "../parts/blocks.js";
import { icon } from "../parts/icons.js";
import { task } from "../parts/task.js";
import { detailsOf, hasDirectories, live, reportOf, watch } from "../service/live.js";
import { nextStep, showFailure } from "../words/failure.js";
import { OCCASIONS, offerWords } from "../words/keeper.js";
import { activityWords, movingWords } from "../words/progress.js";
import { showReply } from "../words/replies.js";
import { verdict } from "../words/verdict.js";
import { join } from "./add-space.js";
import { attention } from "./attention.js";
import { becomeKeeper } from "./settings.js";
import { logIn } from "./stores.js";

/** @import { Activity, events, status } from "#api" */

const RECENT_MAX = 6;

/** @type {Record<events.FileEvent, [string, import("../parts/icons.js").Icon]>} */
const EVENTS = {
  Queued: ["Queued", "clock"],
  Saved: ["Saved", "up"],
  Deleted: ["Deleted", "close"],
  Fetched: ["Fetched", "down"],
  Merged: ["Merged", "check"],
  Removed: ["Removed", "close"],
  Conflict: ["In conflict", "alert"],
  Skipped: ["Skipped", "alert"],
};

/** @type {(folder: string) => HTMLElement[]} */
export const overview = (folder) => [
  watch(
    () => [
      verdict(reportOf(folder)),
      reportOf(folder)?.trouble,
      detailsOf(folder)?.transfer,
      detailsOf(folder)?.moving,
    ],
    () => banner(folder, reportOf(folder)),
  ),
  watch(
    () => ({
      failure: live.failure,
      all: live.status.filter((it) => it === "NotRunning" || only([it], "Remembered").length > 0),
    }),
    ({ failure, all }) => [failure && showFailure(failure), all.map((it) => showReply({ Status: it }))],
  ),
  watch(
    () => live.cards,
    (all) => all.map((it) => showReply({ Cards: it })),
  ),
  attention(folder),
  watch(
    () => figures(detailsOf(folder)),
    (all) => all.map(tile),
    h("div", { class: "tiles" }),
  ),
  watch(
    () => ({ offer: detailsOf(folder)?.vault.offer, mayKeep: hasDirectories() }),
    ({ offer, mayKeep }) =>
      offer &&
      list(
        row(
          "shield",
          OCCASIONS[offer.occasion],
          offerWords(offer),
          mayKeep && button("Make this computer a keeper…", () => becomeKeeper(folder), { class: "for-admins" }),
        ),
      ),
  ),
  watch(
    () =>
      live.happenings
        .filter((it) => it.folder === folder)
        .slice(0, RECENT_MAX)
        .map((it) => ({ ...it, when: ago(it.time) })),
    (all) =>
      hasDirectories() &&
      section(
        "Recent activity",
        null,
        all.length > 0
          ? list(
              all.map(({ event, path, when }) =>
                row(EVENTS[event][1], path, null, aside(`${EVENTS[event][0]} ${when}`)),
              ),
            )
          : aside("Files show here as they are saved and fetched."),
      ),
  ),
];

/** @type {(folder: string, report: status.Report | undefined) => HTMLElement} */
const banner = (folder, report) => {
  const [it, trouble, open] = [verdict(report), report?.trouble, report?.open];
  return h(
    "section",
    { class: `verdict ${it.tone}`, "data-state": report?.state },
    h("span", { class: "seal" }, icon(it.icon)),
    stack(
      h("div", { role: "status" }, h("h2", {}, it.name), p(it.text)),
      trouble &&
        aside(
          trouble.cure === "Resume"
            ? "You have paused it."
            : prose(`${sentence(trouble.message)} ${nextStep(trouble)}`),
        ),
      !trouble && open?.transfer && transfer(open.transfer),
      open?.moving && aside(sentence(movingWords(open.moving))),
    ),
    report && remedy(folder, report),
  );
};

/** @type {(activity: Activity) => HTMLElement[]} */
const transfer = (activity) => [
  ...only([activity], "Transferring").map((it) =>
    h("progress", { value: it.bytes_done, max: it.bytes_total || 1, "aria-label": "Transfer" }),
  ),
  aside(activityWords(activity)),
];

/** @type {(folder: string, report: status.Report) => HTMLElement | false} */
const remedy = (folder, { state, trouble }) => {
  const cure = trouble?.cure;
  if (cure === "Resume") return button("Resume", () => task("Resuming", { Pause: { folder, is_paused: false } }));
  if (cure === "JoinAgain") return button("Join again…", () => join(folder));
  for (const url of only(cure ? [cure] : [], "Login")) return button("Enter the new key…", () => logIn(url));
  if (state === "unchecked") return button("Check now", () => task("Checking", { Status: { folder, look: true } }));
  return hasDirectories() && button("Sync now", () => task("Syncing", { SyncOnce: { folder, verify: false } }));
};

/** @type {(it: status.Details | undefined) => string[][]} */
const figures = (it) => {
  if (!it) return [];
  const kept = it.fetching > 0 ? `here, ${it.fetching.toLocaleString()} to fetch` : "on this device";
  const failing = it.stores.filter((store) => store.trouble).length;
  return [
    ...(hasDirectories() ? [["files", count(it.files, "file"), kept]] : []),
    ["people", count(it.devices, "device"), `This one: ${ROLES[it.role]}`],
    ["stores", count(it.stores.length, "store"), failing > 0 ? `${failing} failing` : "none failing"],
  ];
};

/** @type {(figure: string[]) => HTMLElement} */
const tile = ([view, figure, text]) =>
  h("a", { href: href(view, route().space) }, h("strong", {}, figure), h("span", { class: "muted" }, text));
