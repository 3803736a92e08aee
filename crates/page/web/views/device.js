// This device: its lock, its passphrase, and its owner's other devices.

import { ROLES } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { aside, button, list, note, p, row, section } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { field, select } from "../parts/form.js";
import { task } from "../parts/task.js";
import { live, thisDevice, watch } from "../service/live.js";
import { showReply } from "../words/replies.js";

/** @type {() => HTMLElement[]} */
export const device = () => [
  aside(`${thisDevice()?.member}/${thisDevice()?.device} · Cranny ${live.about?.release}`),
  section(
    "If someone gets hold of it",
    null,
    watch(() => Boolean(live.about?.has_passphrase), protection),
    watch(
      () => live.status.filter((it) => it === "MaySwap" || only([it], "SleepUnguarded").length > 0),
      (all) => all.map((it) => note("plain", p(showReply({ Status: it })))),
    ),
  ),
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

/** @type {(hasPassphrase: boolean) => HTMLElement} */
const protection = (hasPassphrase) => {
  /** @type {(label: string, remove: boolean) => HTMLElement} */
  const change = (label, remove) => button(label, () => task("Passphrase", { Passphrase: { remove, revoked: false } }));
  return list(
    hasPassphrase
      ? row(
          "key",
          "It has a passphrase",
          "Its disk opens no space without that. Fetched files are not covered.",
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
      button("Lock now", () => task("Locking", "Lock")),
    ),
  );
};

const pair = () => {
  const role = select({ "": "As this one, but no admin", ...ROLES }, "");
  formDialog(
    "Pair a new device",
    field("Its role", role, "Keep admin rights off a device that travels."),
    "Show the code",
    () => task("Pairing", { Pair: { code: null, into: null, names_only: false, role: role.value || null } }),
  );
};
