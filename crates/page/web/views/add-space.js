// The four ways into a space.

import { h } from "../lib/dom.js";
import { duration } from "../lib/format.js";
import { go } from "../lib/route.js";
import { aside, button } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { folderField } from "../parts/folder-field.js";
import { codeInput, field, folded, input, select, tick } from "../parts/form.js";
import { icon } from "../parts/icons.js";
import { storeFields } from "../parts/store-fields.js";
import { task } from "../parts/task.js";
import { spaces } from "../service/live.js";

const NAMES_ONLY = "Keep only names here, and fetch files when I need them";

/** @type {() => HTMLElement[]} */
export const addSpace = () => [
  aside("A space is a folder that stays the same on each member’s devices. Only they can read it."),
  h(
    "div",
    { class: "choices" },
    choice("mail", "Join with an invite", "A colleague has sent you a code.", () => join()),
    choice("folder", "Make a new space", "Share a folder, through a store that you have.", create),
    choice("laptop", "Bring my spaces", "Pair with another device of your own.", pair),
    choice("key", "Recover with a kit", "Every device is lost, and you have the paper.", recover),
  ),
];

/** @type {(picture: import("../parts/icons.js").Icon, title: string, text: string, open: () => void) => HTMLElement} */
const choice = (picture, title, text, open) =>
  button([icon(picture), h("strong", {}, title), h("span", { class: "muted" }, text)], open);

/**
 * Runs a task, and then shows the space that it has brought.
 * @type {typeof task}
 */
const enter = async (...all) => {
  const before = spaces();
  const hasFinished = await task(...all);
  const space = spaces().findIndex((folder) => !before.includes(folder));
  if (space >= 0) go("overview", space);
  return hasFinished || space >= 0;
};

/** @type {(knownFolder?: string) => void} */
export const join = (knownFolder) => {
  const [invite, namesOnly] = [codeInput("cranny-invite-…"), tick(NAMES_ONLY)];
  const folder = folderField("Folder", "The space’s files will be here. It is made if it is missing.", knownFolder);
  formDialog("Join with an invite", [field("Invite", invite), folder.element, namesOnly.element], "Join", () =>
    enter("Joining", {
      Join: { invite: invite.value.trim(), folder: folder.value(), keep: namesOnly.box.checked ? { only: [] } : null },
    }),
  );
};

const create = () => {
  const folder = folderField(
    "Folder",
    "Everything in it is shared with whoever you invite. It is made if it is missing.",
  );
  const [store, days] = [storeFields(), select({ d7: "A week", d30: "30 days", d365: "A year" }, "d30")];
  const staleness = input({ type: "number", min: 0, max: 86400, required: false });
  const more = folded(
    "More",
    field("Keep old versions for", days),
    field(
      "The store’s answers may be this many seconds old",
      staleness,
      "Leave it empty, and Cranny finds a safe figure by trying.",
    ),
  );
  formDialog("Make a new space", [folder.element, store.element, more], "Make the space", () => {
    const settings = {
      staleness: staleness.value ? duration(staleness.valueAsNumber) : null,
      lease: null,
      history: duration(86400 * Number(days.value.slice(1))),
    };
    return enter(
      "Making the space",
      { Create: { folder: folder.value(), stores: [store.url()], kit_file: null, ...settings } },
      { env: store.env() },
    );
  });
};

const pair = () => {
  const [code, namesOnly] = [codeInput("cranny-pair-…"), tick(NAMES_ONLY)];
  const into = folderField("Folder", "Each space gets a folder in it.", "~/Cranny");
  const fields = [
    field("Code", code, "On your other device, choose “This device”, and then “Pair”."),
    into.element,
    namesOnly.element,
  ];
  formDialog("Bring my spaces", fields, "Pair", () =>
    enter("Pairing", {
      Pair: { code: code.value.trim(), into: into.value(), names_only: namesOnly.box.checked, role: null },
    }),
  );
};

const recover = () => {
  const [kit, usedBefore] = [codeInput("cranny-kit-…"), tick("This kit has been used before")];
  const folder = folderField("Folder", "The space’s files will be here.");
  const fields = [
    field("Recovery kit", kit, "Add any signposts after it. Gaps and capitals do not matter."),
    folder.element,
    usedBefore.element,
  ];
  formDialog("Recover with a kit", fields, "Recover", () =>
    enter(
      "Recovering",
      { Recover: { folder: folder.value(), kit_file: "-", keep: null, used_before: usedBefore.box.checked } },
      { file: kit.value },
    ),
  );
};
