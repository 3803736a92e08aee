// Crossing a border with nothing on the device.

import { h } from "../lib/dom.js";
import { baseName } from "../lib/format.js";
import { aside, badge, empty, warning } from "../parts/blocks.js";
import { shortPath } from "../parts/folder-field.js";
import { folded, form, tick } from "../parts/form.js";
import { task } from "../parts/task.js";
import { hasDirectories, isBackUnlocked, linkBreaks, spaces, thisDevice, watch } from "../service/live.js";
import { OPTIONS } from "../words/advice.js";

/** The program does not start afresh while another space is mounted, so the page waits no longer than this for it. */
const RESTART_MS_MAX = 20_000;

/** @type {() => ReturnType<typeof tick>} */
export const revokedTick = () => tick(`${OPTIONS["--revoked"]} from each space that it left earlier`);

/** @type {() => HTMLElement} */
export const travel = () =>
  watch(
    () => ({
      all: [...new Set([...spaces(), ...(thisDevice()?.leftovers ?? [])])],
      hasKeysLeft: thisDevice()?.has_abandoned_keys,
    }),
    ({ all, hasKeysLeft }) => [
      hasKeysLeft &&
        warning("Older backups of this device may still open a space that it has left, until it is revoked there."),
      all.length === 0 && hasKeysLeft ? keysForm() : journeyForm(all),
    ],
  );

const keysForm = () => {
  const revoked = revokedTick();
  revoked.box.required = true;
  const Travel = { folders: [], offline: false, delete_unsynced: false, force: false, revoked: true };
  return form(revoked.element, "Note that", () => task("Noting that", { Travel }));
};

/** @type {(all: string[]) => HTMLElement | Array<HTMLElement | false>} */
const journeyForm = (all) => {
  if (all.length === 0)
    return empty("suitcase", "No space is on this device", "To get yours back, choose “Add a space”.");
  const chosen = all.map((folder) => ({
    folder,
    ...tick(
      [
        baseName(folder),
        !spaces().includes(folder) && badge("Files are left", "warn"),
        hasDirectories() && h("small", { class: "muted" }, shortPath(folder)),
      ],
      { checked: true },
    ),
  }));
  const overrides = [
    tick(`${OPTIONS["--offline"]}. I will revoke this device from another`),
    tick(OPTIONS["--delete-unsynced"]),
    tick(`${OPTIONS["--force"]}, even with no way back but the recovery kit`),
    revokedTick(),
  ];
  const submit = async () => {
    const picked = chosen.filter((it) => it.box.checked).map((it) => it.folder);
    if (picked.length === 0) return;
    const [offline, delete_unsynced, force, revoked] = overrides.map((it) => it.box.checked);
    // Naming none also clears what is left of earlier spaces.
    const folders = picked.length === chosen.length ? [] : picked;
    const restart = hasDirectories() && picked.some((it) => spaces().includes(it)) ? linkBreaks() : null;
    const hasLeft = await task("Removing spaces", { Travel: { folders, offline, delete_unsynced, force, revoked } });
    if (!hasLeft) return;
    // This page's memory has names too. A load that the program's restart cuts short would leave it blank.
    await Promise.race([restart, new Promise((wake) => setTimeout(wake, RESTART_MS_MAX))]);
    await isBackUnlocked();
    location.reload();
  };
  const change = () =>
    chosen[0].box.setCustomValidity(chosen.some((it) => it.box.checked) ? "" : "Choose at least one space.");
  const fields = [
    h(
      "div",
      { class: "options", role: "group", "aria-label": "Spaces to remove", change },
      chosen.map((it) => it.element),
    ),
    folded(
      "If Cranny refuses",
      warning("Each of these gives up a safeguard."),
      overrides.map((it) => it.element),
    ),
  ];
  return [
    aside(
      "Before a border, remove spaces from this device: their files, their names and their keys. Cranny first checks that everything is stored, and that you can get back in.",
    ),
    !hasDirectories() && aside("This does not remove what you have downloaded, or the browser’s history of this site."),
    h("div", { class: "card" }, form(fields, "Remove from this device…", submit, "danger")),
  ];
};
