// The ways into a space. A browser takes no kit, and makes none: its host could copy that, and a kit cannot be revoked.

import { host } from "../host.js";
import { h } from "../lib/dom.js";
import { baseName, duration, join as joinPaths } from "../lib/format.js";
import { arrival, go } from "../lib/route.js";
import { aside, button } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { folderField } from "../parts/folder-field.js";
import { codeInput, field, folded, input, NAME, select, tick } from "../parts/form.js";
import { icon } from "../parts/icons.js";
import { storeFields } from "../parts/store-fields.js";
import { task } from "../parts/task.js";
import { hasDirectories, live, spaces } from "../service/live.js";

const NAMES_ONLY = "Keep only names here, and fetch files when I need them";

/** @type {() => HTMLElement[]} */
export const addSpace = () => [
  aside("A space is a folder that stays the same on each member’s devices. Only they can read it."),
  h(
    "div",
    { class: "choices" },
    choice("mail", "Join with an invite", "A colleague has sent you a code or a link.", () => join()),
    hasDirectories() && choice("folder", "Make a new space", "Share a folder, through a store that you have.", create),
    choice("laptop", "Bring my spaces", "Pair with another device of your own.", () => pair()),
    hasDirectories() && choice("key", "Recover with a kit", "Every device is lost, and you have the paper.", recover),
    hasDirectories() &&
      choice("shield", "Join as a keeper", "This computer stays on, and looks after a space.", joinAsKeeper),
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
  if (space >= 0) go(hasDirectories() ? "overview" : "files", space);
  return hasFinished || space >= 0;
};

/** @type {(knownFolder?: string) => { element: HTMLElement, value: () => string }} */
export const spaceNameField = (knownFolder) => {
  const isFree = (/** @type {string} */ name) => !spaces().some((it) => baseName(it) === name);
  const usual = ["Shared", ...spaces().map((_, index) => `Shared ${index + 2}`)].find(isFree);
  const name = input({ ...NAME, value: knownFolder ? baseName(knownFolder) : usual });
  return {
    element: field("A name for the space", name, "Only this device uses it."),
    value: () => joinPaths(live.about?.user_home ?? "", name.value.trim()),
  };
};

/** @type {(invite: string, folder: string) => Promise<boolean>} */
const joinByName = (invite, folder) => enter("Joining", { Join: { invite, folder, keep: null } });

/** @type {(code: string) => Promise<boolean>} */
const pairByName = (code) =>
  enter("Pairing", { Pair: { code, into: null, names_only: false, role: null, web: false } });

/** @type {(code: string) => boolean} */
export const isInvite = (code) => /^cranny\W*invite/i.test(code);

/**
 * Uses the code of a link, once the user has pressed the button. After a failure it is offered again.
 * @type {(code: string, folder: string) => Promise<unknown>}
 */
export const arrive = async (code, folder) =>
  isInvite(code) ? (await joinByName(code, folder)) || join(folder, code) : (await pairByName(code)) || pair(code);

/** Offers the code of a link to a device that is set up. */
export const offerArrival = () => {
  const { code } = arrival;
  arrival.code = "";
  if (code) isInvite(code) ? join(undefined, code) : pair(code);
};

/** @type {(knownFolder?: string, code?: string) => void} */
export const join = (knownFolder, code = "") => {
  const [invite, namesOnly] = [codeInput("cranny-invite-…"), tick(NAMES_ONLY)];
  invite.value = code;
  if (!hasDirectories()) {
    const name = spaceNameField(knownFolder);
    const fields = [host.beforeJoining(), field("Invite", invite), name.element];
    return formDialog("Join with an invite", fields, "Join", () => joinByName(invite.value.trim(), name.value()));
  }
  const folder = folderField("Folder", "The space’s files will be here. It is made if it is missing.", knownFolder);
  formDialog("Join with an invite", [field("Invite", invite), folder.element, namesOnly.element], "Join", () =>
    enter("Joining", {
      Join: { invite: invite.value.trim(), folder: folder.value(), keep: namesOnly.box.checked ? { only: [] } : null },
    }),
  );
};

const joinAsKeeper = () => {
  const [invite, kit] = [codeInput("cranny-invite-…"), codeInput("cranny-kit-…")];
  const folder = folderField("Folder", "It stays empty, and is made if it is missing.");
  const fields = [
    field("Invite", invite, "It must be for an admin."),
    field("Recovery kit", kit, "Put it away again afterwards."),
    folder.element,
  ];
  formDialog("Join as a keeper", fields, "Join", () =>
    enter(
      "Joining as a keeper",
      { Keeper: { invite: invite.value.trim(), folder: folder.value(), kit_file: "-", after: duration(120) } },
      { file: kit.value },
    ),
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

/** @type {(known?: string) => void} */
const pair = (known = "") => {
  const [code, namesOnly] = [codeInput("cranny-pair-…"), tick(NAMES_ONLY)];
  const into = folderField("Folder", "Each space gets a folder in it.", "~/Cranny");
  const asked = field("Code", code, "On your other device, choose “This device”, and then “Pair”.");
  code.value = known;
  if (!hasDirectories())
    return formDialog("Bring my spaces", [host.beforeJoining(), asked], "Pair", () => pairByName(code.value.trim()));
  formDialog("Bring my spaces", [asked, into.element, namesOnly.element], "Pair", () =>
    enter("Pairing", {
      Pair: { code: code.value.trim(), into: into.value(), names_only: namesOnly.box.checked, role: null, web: false },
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
