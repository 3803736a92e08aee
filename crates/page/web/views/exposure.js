// What a lost device held, and what it changed.

import { h } from "../lib/dom.js";
import { baseName, count, moment, size } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { actions, aside, bullets, button, p, stack } from "../parts/blocks.js";
import { dialog } from "../parts/dialog.js";
import { folded, form, momentField, pinned, tick } from "../parts/form.js";
import { query } from "../parts/query.js";
import { task } from "../parts/task.js";
import { OPTIONS } from "../words/advice.js";
import { changeWords } from "../words/files.js";
import { showReply } from "../words/replies.js";

/** @import { When, past } from "#api" */
/** @typedef {{ id: string, folder: string }} Entry One of a device's, in one space. */

/** @type {(entries: Entry[], since: When | null) => void} */
export const exposure = (entries, firstSince) => {
  let since = firstSince;
  const reports = entries.map(({ id, folder }) => {
    const report = query(
      () => ({ Exposure: { lost: { device: id, spaces: [folder], trust_its_clock: false }, since } }),
      (replies) =>
        replies.map(
          (reply) =>
            only(only([reply], "Past"), "Exposed").map((it) => stack(held(it), changed(id, it, report.reload)))[0] ??
            showReply(reply),
        ),
    );
    return report;
  });
  const when = momentField("What did it change since it went missing?", "Those changes can then be taken back.");
  const ask = () => {
    since = pinned(when.value());
    for (const report of reports) report.reload();
  };
  dialog("What was exposed", [reports.map((it) => it.element), form(when.element, "Show its changes", ask)], "wide");
};

/** @type {(it: past.Exposed) => import("../lib/dom.js").Child} */
const held = (it) => {
  const bytes = it.could_hold.reduce((sum, [, bytes]) => sum + bytes, 0);
  return [
    h("h3", {}, `${it.device} in ${baseName(it.folder)}`),
    p(
      "Its disk could hold ",
      h("strong", {}, `${count(it.could_hold.length, "file")} (${size(bytes)})`),
      `. It had the names of ${count(it.within_reach, "file")}, and its keys opened them all.`,
    ),
    bullets(it.could_hold.map(([path]) => path)),
    it.could_hold_unnamed > 0 &&
      p(
        `It could also hold ${count(it.could_hold_unnamed, "other file")}, since deleted or perhaps moved. No earlier name is kept.`,
      ),
    it.has_mounted &&
      p(
        "It had mounted the space, so any other file could be in its encrypted cache. That stays shut unless somebody used the device, unlocked, before it was cut off.",
      ),
    it.had_vault_key && p("It was a keeper, so the whole vault was within its reach."),
    it.lent &&
      !it.had_vault_key &&
      folded(
        `From the vault it had ${count(it.lent.length, "loan")}, and ${it.has_all_loans ? "could open nothing else" : "perhaps more"}`,
        bullets(it.lent.map(loanWords)),
      ),
    !it.lent && it.has_lenders && aside("Only a keeper can tell which older files it was lent."),
    it.enrolled.map((name) => p(`It let in ${name}, which counts here too.`)),
  ];
};

/** @type {(loan: past.Loan) => string} */
const loanWords = ({ path, at, is_fetched }) =>
  `${path}, ${moment(at)} (${is_fetched ? "fetched" : "perhaps fetched"})`;

/** @type {(device: string, it: past.Exposed, reload: () => unknown) => import("../lib/dom.js").Child} */
const changed = (device, { folder, since, changed, was_admin }, reload) => {
  if (since === null) return null;
  const [hasStanding, hasDoubts] = ["Standing", "InDoubt"].map((fate) => changed.some((it) => it.fate === fate));
  const unsigned = changed.filter((it) => it.fate === "Unsigned");
  const own = changed.filter((it) => it.fate !== "Unsigned");
  const distrust = tick(`${OPTIONS["--distrust-its-clock"]}, since a thief can set its clock back`);
  const undo = () => {
    const lost = { device, spaces: [folder], trust_its_clock: false };
    task("Taking its changes back", {
      Undo: { lost, since: { At: since }, distrust_its_clock: distrust.box.checked },
    }).then(reload);
  };
  return [
    p(`It changed ${count(own.length, "file")} since ${moment(since)}.`),
    bullets(own.map(changeWords)),
    unsigned.length > 0 && [
      p(`It may also have changed ${count(unsigned.length, "file")}.`),
      bullets(unsigned.map(changeWords)),
    ],
    was_admin &&
      aside(
        "As an admin it could also put changes in colleagues' names. Only a device that was in the space by then, and read them from it directly, names those. So look on every admin.",
      ),
    hasDoubts && distrust.element,
    (hasStanding || hasDoubts) && actions(button("Take these back…", undo, { class: "danger" })),
  ];
};
