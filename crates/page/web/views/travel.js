// Crossing a border with nothing on the device.

import { h } from "../lib/dom.js";
import { baseName } from "../lib/format.js";
import { aside, badge, empty, warning } from "../parts/blocks.js";
import { shortPath } from "../parts/folder-field.js";
import { folded, form, tick } from "../parts/form.js";
import { task } from "../parts/task.js";
import { spaces, thisDevice, watch } from "../service/live.js";

/**
 * The service's refusals name these by their options.
 * @type {(label: string, option: string) => ReturnType<typeof tick>}
 */
const override = (label, option) => tick([`${label} `, h("code", {}, option)]);

/** @type {() => ReturnType<typeof tick>} */
export const revokedTick = () =>
  override("This device has been revoked from each space that it left earlier", "--revoked");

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

/** @type {(all: string[]) => HTMLElement | HTMLElement[]} */
const journeyForm = (all) => {
  if (all.length === 0)
    return empty("suitcase", "No space is on this device", "To get yours back, choose “Add a space”.");
  const chosen = all.map((folder) => ({
    folder,
    ...tick(
      [
        baseName(folder),
        !spaces().includes(folder) && badge("Files are left", "warn"),
        h("small", { class: "muted" }, shortPath(folder)),
      ],
      { checked: true },
    ),
  }));
  const overrides = [
    override("No store can be reached. I will revoke this device from another", "--offline"),
    override("Also delete the files that were never synced", "--delete-unsynced"),
    override("Go ahead despite any risk, even with no way back but the recovery kit", "--force"),
    revokedTick(),
  ];
  const submit = async () => {
    const picked = chosen.filter((it) => it.box.checked).map((it) => it.folder);
    if (picked.length === 0) return;
    const [offline, delete_unsynced, force, revoked] = overrides.map((it) => it.box.checked);
    // Naming none also clears what is left of earlier spaces.
    const folders = picked.length === chosen.length ? [] : picked;
    const hasLeft = await task("Removing spaces", { Travel: { folders, offline, delete_unsynced, force, revoked } });
    // This page's memory has names too.
    if (hasLeft) location.reload();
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
    h("div", { class: "card" }, form(fields, "Remove from this device…", submit, "danger")),
  ];
};
