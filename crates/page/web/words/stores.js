// Trying and changing stores.

import { h } from "../lib/dom.js";
import { span } from "../lib/format.js";
import { bullets, note, p, prose, stack, warning } from "../parts/blocks.js";
import { folded } from "../parts/form.js";
import { showFailure } from "./failure.js";
import { cancellationWords, showStep } from "./revoke.js";

/**
 * A policy or a rule for the provider is folded away.
 * @type {(summary: string[]) => HTMLElement[]}
 */
const findings = (summary) =>
  summary
    .flatMap((it) => it.split("\n"))
    .map((line) =>
      /^\s*[[{]/.test(line) ? folded("For whoever runs the store", h("pre", { class: "code" }, line)) : p(prose(line)),
    );

/** @type {import("./replies.js").Words<import("#api").stores.Reply>} */
export const stores = {
  Added: (url) => `${url} is part of the space.`,
  AlsoFailed: showFailure,
  Cancelled: ({ url, device }) => `Noted: ${device} has lost its access to ${url}.`,
  CredentialReplaced: ({ url, next }) =>
    warning(prose(`Devices stop using the old key for ${url} as they sync. Then ${cancellationWords(next)}.`)),
  CredentialUnchanged: (url) => `${url} has that key already.`,
  Destroyed: (url) => `${url} counts as destroyed, and nothing waits for it.`,
  HoldsKeys: (place) =>
    stack(
      warning("It held the devices’ keys. Keep it running until every device has synced once."),
      showStep({ RemovedStore: place }),
    ),
  HoldsLargeFiles: ({ alone, staleness }) =>
    alone
      ? `Large files now lie only on the stores for content, and can take ${span(staleness.secs)} longer to arrive.`
      : "It shares the copies of large files with the other stores.",
  KnownAs: (url) => warning(`A space knows this store as ${url}. Enter the key there too.`),
  LastStore: (url) => warning(`${url} will hold the only copy of every file. Back it up before you go on.`),
  Listed: () => null,
  LoggedIn: ({ is_own }) => (is_own ? "This device now uses its own key." : "This device has the shared key again."),
  LoginForgotten: () => "This device uses the shared key.",
  Lost: (paths) => note("bad", p("No store has some or all versions of these:"), bullets(paths)),
  NeededBy: ({ url, devices }) =>
    note(
      "warn",
      p(`These devices have not moved their keys off ${url} yet, and are shut out if it goes first:`),
      bullets(devices),
    ),
  NeedsAttention: ({ summary }) => note("warn", findings(summary)),
  OthersUntold: showFailure,
  Removed: (url) => `${url} holds none of the space’s documents now.`,
  Restored: (url) => `${url} is swept, and has all that belongs on it.`,
  RevocationWaits: ({ device, what }) => warning(`The revocation of ${device} waits for ${what}.`),
  SettingsChanged: () => "The space now uses these settings.",
  SlowsSpace: ({ staleness }) =>
    `A store’s answers may be ${span(staleness.secs)} old, so every sync and cut-off waits that long.`,
  Step: showStep,
  StillUsed: ({ folder, url }) => warning(`${folder} still uses ${url}.`),
  Tried: ({ summary }) => note("plain", findings(summary)),
  Vacated: () => "Nothing needs it any more, so it can be switched off. Unused invites still name it: make new ones.",
};
