// An operator's view of every device and every attached space.

import { fill, h } from "../lib/dom.js";
import { ago, count, safe, span } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { actions, aside, badge, button, empty, list, longList, p, row, section, stack } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { field, input, momentField, NAME, searchBox, select, tick } from "../parts/form.js";
import { query } from "../parts/query.js";
import { STAGES } from "../parts/stages.js";
import { task } from "../parts/task.js";
import { OPTIONS } from "../words/advice.js";
import { summaryWords, waitWords } from "../words/org.js";

/** @import { org, Reply, When } from "#api" */
/** @import { Tone } from "../parts/blocks.js" */

/** @type {Array<[name: string, tone: Tone, holds: (it: org.Device) => boolean | undefined]>} */
const FLAWS = [
  ["Not enrolled", "warn", (it) => it.name === null],
  ["Stale", "bad", (it) => it.name !== null && (it.report?.is_stale ?? true)],
  ["Failing", "bad", (it) => it.report?.is_failing],
  ["Unsaved work", "bad", (it) => Boolean(it.report?.unsaved_s)],
  ["Outdated", "warn", (it) => it.report?.is_outdated],
  ["No card", "plain", (it) => it.report?.has_card === false],
  ["No passphrase", "plain", (it) => it.report?.has_passphrase === false],
];

/** @type {() => import("../lib/dom.js").Child} */
export const fleet = () => {
  /** @type {org.Device[]} */
  let devices = [];
  const rows = stack();
  const draw = () => {
    const flaw = FLAWS.find(([name]) => name === filter.value)?.[2];
    const isShown = (/** @type {org.Device} */ it) =>
      fullName(it).toLowerCase().includes(search.value.toLowerCase()) && (!flaw || (!it.is_ordered_out && flaw(it)));
    const shown = devices.filter(isShown);
    fill(
      rows,
      aside(`${shown.length.toLocaleString()} of ${devices.length.toLocaleString()}`),
      shown.length > 0 && longList(shown, (it) => deviceRow(it, all.reload)),
    );
  };
  const search = searchBox("Find a person", draw);
  const filter = select({ "": "All", ...Object.fromEntries(FLAWS.map(([name]) => [name, name])) }, "");
  filter.onchange = draw;
  const all = query(
    () => ({ Fleet: { devices: true, spaces: true } }),
    (replies) => {
      devices = only(only(replies, "Org"), "Devices").flat();
      draw();
      return [
        spaces(only(only(replies, "Org"), "Spaces").flat()),
        section("Devices", search, field("Show", filter), rows),
      ];
    },
  );
  return [
    aside("A running device reports hourly. No report holds a file, a title or a folder’s name."),
    actions(
      button("Add a person…", () => addPerson(all.reload)),
      button("Read the reports again", all.reload),
    ),
    all.element,
  ];
};

/** @type {(it: org.Device) => string} */
const fullName = ({ person, name }) => (name === null ? person : `${person}/${name}`);

/** @type {(all: org.Space[]) => HTMLElement} */
const spaces = (all) => {
  const unattended = all.filter((it) => !it.reporters.some(([, runs]) => runs));
  /** @type {(it: org.Space) => HTMLElement} */
  const draw = ({ space, devices, reporters }) =>
    row(
      "folder",
      space,
      devices === null
        ? "No admin whose word counts has reported."
        : `${count(devices, "device")}. Its admins: ${reporters.map(([name]) => name).join(", ")}.`,
    );
  const unnamed = all.filter((it) => it.unnamed).length;
  return section(
    "Spaces with no running admin",
    null,
    unattended.length > 0
      ? [p("An order waits in these until an admin’s device runs."), longList(unattended, draw, 6)]
      : empty("check", "None", `Of ${count(all.length, "attached space")}.`),
    unnamed > 0 && aside(`Members have yet to enrol in ${count(unnamed, "space")}. No order reaches those people.`),
  );
};

/** @type {(it: org.Device, reload: () => unknown) => HTMLElement} */
const deviceRow = (it, reload) => {
  const { report, is_ordered_out } = it;
  const flaws = FLAWS.filter(([, , holds]) => holds(it)).map(([name, tone]) => badge(name, tone));
  const unsaved = report?.unsaved_s ? ` · unsaved for ${span(report.unsaved_s)}` : "";
  const label = is_ordered_out ? "Follow" : "Revoke";
  return row(
    "laptop",
    [fullName(it), ...(is_ordered_out ? [badge("Ordered out")] : flaws)],
    report && `Cranny ${report.release} · ${ago(report.at)}${report.is_running ? "" : " · not running"}${unsaved}`,
    button(`${label}…`, () => revoke(it, reload), { class: "quiet", "aria-label": `${label}: ${safe(fullName(it))}` }),
  );
};

/** @type {(reload: () => unknown) => void} */
const addPerson = (reload) => {
  const [name, again] = [input(NAME), tick(OPTIONS["--again"])];
  formDialog("Add a person", [field("Name", name), again.element], "Make their code", () =>
    task("Their code", { AddPeople: { names: [name.value.trim()], again: again.box.checked } }).finally(reload),
  );
};

/** @type {(it: org.Device, reload: () => unknown) => void} */
const revoke = (it, reload) => {
  const whole = tick(`Remove ${it.person}, with every device`, { checked: it.tag === null, disabled: it.tag === null });
  const when = momentField("When did it go missing?", "For a person who is leaving, choose “Just now”.");
  formDialog(
    `Revoke ${fullName(it)}`,
    [when.element, whole.element],
    "Continue",
    () => order(it.person, whole.box.checked ? null : it.tag, when.value()).finally(reload),
    "danger",
  );
};

/** @type {(person: string, device: string | null, since: When) => Promise<boolean>} */
const order = (person, device, since) => {
  /** @type {Map<string, org.InSpace>} */
  const each = new Map();
  const [summary, rows] = [stack(), stack()];
  /** @type {(it: org.InSpace) => HTMLElement} */
  const draw = (it) => row("folder", [it.space, badge(STAGES[it.stage].name, STAGES[it.stage].tone)], waitWords(it));
  /** @type {(reply: Reply) => boolean} */
  const takes = (reply) => {
    for (const it of only(only([reply], "Org"), "InSpace"))
      fill(rows, list([...each.set(it.space, it).values()].map(draw)));
    for (const it of only(only([reply], "Org"), "Summary")) fill(summary, summaryWords(it));
    return false;
  };
  const head = h("div", { class: "stack", "aria-live": "polite" }, summary, rows);
  return task("Revoking", { OrderOut: { person, device, since, until: "Done", without: [] } }, { head, takes });
};
