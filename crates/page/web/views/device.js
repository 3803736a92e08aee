// This device: its lock, its passphrase, and its owner's other devices.

import { host } from "../host.js";
import { baseName, ROLES } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { aside, button, list, note, p, row, section } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { field, select } from "../parts/form.js";
import { task } from "../parts/task.js";
import { hasDirectories, live, spaces, thisDevice, watch } from "../service/live.js";
import { showReply } from "../words/replies.js";
import { linkChoice } from "./links.js";
import { enrolment } from "./org.js";
import { revokedTick } from "./travel.js";

/** @type {() => import("../lib/dom.js").Child} */
export const device = () => [
  aside(`${thisDevice()?.member}/${thisDevice()?.device} · Cranny ${live.about?.release}`),
  section(
    "If someone gets hold of it",
    null,
    watch(() => [live.about?.has_passphrase, thisDevice()], protection),
    watch(
      () => live.status.filter((it) => it === "MaySwap" || only([it], "SleepUnguarded").length > 0),
      (all) => all.map((it) => note("plain", p(showReply({ Status: it })))),
    ),
  ),
  host.settings(),
  enrolment(),
  section(
    "Your other devices",
    null,
    list(
      row(
        "laptop",
        "Pair a new device",
        "It gets your spaces, and either can cut the other off.",
        button("Pair…", pair),
      ),
    ),
  ),
];

/** @type {() => import("../lib/dom.js").Child} */
const protection = () => {
  const hasPassphrase = live.about?.has_passphrase;
  const { open_to_old_copies = [], has_abandoned_keys } = thisDevice() ?? {};
  const stillOpen = [...open_to_old_copies.map(baseName), ...(has_abandoned_keys ? ["a space that it has left"] : [])];
  const revoked = revokedTick();
  /** @type {(label: string, remove: boolean) => HTMLElement} */
  const change = (label, remove) =>
    button(label, () => task("Passphrase", { Passphrase: { remove, revoked: revoked.box.checked } }));
  const rows = list(
    hasPassphrase
      ? row(
          "key",
          "It has a passphrase",
          stillOpen.length > 0
            ? `What is read back from its disk can still open ${stillOpen.join(", ")} without that.`
            : `Its disk opens no space without that. ${hasDirectories() ? "Fetched files are not covered." : "It asks again whenever this page has been closed or asleep."}`,
          change("Change…", false),
          change("Remove…", true),
        )
      : row(
          "key",
          "It has no passphrase",
          "Whoever has its disk can open your spaces, until you revoke it.",
          change("Set a passphrase…", false),
        ),
    row(
      "lock",
      "Lock it",
      "Every key leaves memory, and nothing syncs until you unlock it.",
      hasPassphrase || hasDirectories()
        ? button("Lock now", () => task("Locking", "Lock"))
        : aside("It needs a passphrase."),
    ),
  );
  return [rows, has_abandoned_keys && revoked.element];
};

const pair = () => {
  const role = select({ "": "As this one, but no admin", ...ROLES }, "");
  const web = linkChoice(spaces());
  formDialog(
    "Pair a new device",
    [web.element, field("Its role", role, "Keep admin rights off a device that travels.")],
    "Show the code",
    () =>
      task("Pairing", {
        Pair: { code: null, into: null, names_only: false, role: role.value || null, web: web.value() },
      }),
  );
};
