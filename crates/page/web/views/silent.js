// Devices that have not been heard from for long. A browser that has lost its storage leaves such an entry behind.

import { h } from "../lib/dom.js";
import { count, deviceName, now } from "../lib/format.js";
import { aside, button, list, row } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { tick } from "../parts/form.js";
import { lastSeen } from "../words/people.js";
import { revoke } from "./revocation.js";

/** @import { people } from "#api" */

/** Safari clears a site's storage after a week without a visit. */
const SILENCE_S = 14 * 86400;

/** @type {(folder: string, devices: people.Listed[]) => HTMLElement | false} */
export const silentDevices = (folder, devices) => {
  const silent = devices
    .filter(({ device, stage, is_this_device }) => !stage && !is_this_device && isSilent(device))
    .map((it) => it.device);
  const offer = row(
    "clock",
    `${count(silent.length, "device has", "devices have")} been silent for two weeks`,
    "A browser that has lost its storage stays listed, and keeps old versions from being freed.",
    button("Remove some…", () => removeSome(folder, silent)),
  );
  return silent.length > 0 && h("div", { class: "for-admins" }, list(offer));
};

/** @type {(device: people.Device) => boolean} */
const isSilent = ({ active_at, enrolled_at }) => now() - (active_at ?? enrolled_at) > SILENCE_S;

/** @type {(folder: string, silent: people.Device[]) => void} */
const removeSome = (folder, silent) => {
  const ticks = silent.map((it) => tick([deviceName(it), h("small", { class: "muted" }, `last seen ${lastSeen(it)}`)]));
  const check = () => ticks[0].box.setCustomValidity(ticks.some((it) => it.box.checked) ? "" : "Choose at least one.");
  check();
  const fields = [
    aside("Each removal moves the space’s data, so remove them together."),
    h(
      "div",
      { class: "options", role: "group", "aria-label": "Silent devices", change: check },
      ticks.map((it) => it.element),
    ),
  ];
  formDialog("Remove silent devices", fields, "Continue", () => {
    const chosen = silent.filter((_, index) => ticks[index].box.checked);
    return revoke({ picked: chosen.map((it) => ({ name: deviceName(it), pick: { Entry: it.id } })), spaces: [folder] });
  });
};
