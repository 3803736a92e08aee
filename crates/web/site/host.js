// Takes the place of the local page's file of this name. Here the device is this browser's.

import { fill, h } from "./lib/dom.js";
import { sentence } from "./lib/format.js";
import { arrival } from "./lib/route.js";
import { actions, aside, button, spinner, stack } from "./parts/blocks.js";
import { gate } from "./parts/gate.js";
import { download } from "./place/downloads.js";
import { installFirst, storageSection, watchStorage } from "./place/storage.js";
import { keepSite, updateNotice } from "./place/updates.js";
import { useItHere } from "./service/connection.js";
import { thisDevice } from "./service/live.js";

/** The reasons for which the worker ends as it should. */
const ORDERLY = /^it has (dropped its keys|forgotten a space)/;

const notices = h("div", { class: "notices" }, updateNotice);

/**
 * Takes a secret out of the address bar, and says whether the page is leaving for the static page with it.
 * @type {() => boolean}
 */
const takeCode = () => {
  // A mail program may have broken the line.
  const code = location.hash.slice(1).replace(/%[\da-f]{2}/gi, " ");
  if (!/^cranny/i.test(code)) return false;
  const isForDevice = /^cranny\W*(invite|pair)/i.test(code);
  if (isForDevice) {
    arrival.code = code;
    history.replaceState(null, "", location.pathname);
  } else location.replace(`page.html${location.hash}`);
  return !isForDevice;
};

/** @type {(title: string, text: string) => void} */
const refuse = (title, text) => fill(document.body, gate(title, aside(text)));

const elsewhere = () => {
  const more = stack();
  const take = () => {
    useItHere();
    fill(more, spinner("Waiting for that tab. If this lasts, close it"));
  };
  return gate(
    "Cranny is open in another tab",
    aside("Only one tab can use this device at a time. Whatever the other is still saving stops."),
    actions(button("Use it here", take, { class: "primary" })),
    more,
  );
};

/** @type {import("../../page/web/host.js").Host} */
export const host = {
  begin: (connect) => {
    // Another site could lay its own words over the buttons, or change the page on its way.
    if (top !== self || !isSecureContext)
      return refuse("Cranny cannot start here", "It needs a tab of its own, and HTTPS.");
    if (takeCode()) return;
    if (!navigator.locks || !navigator.storage || !("WebAssembly" in self))
      return refuse(
        "Cranny cannot start here",
        "It needs a recent browser with WebAssembly, which Lockdown Mode and Tor Browser’s safer levels turn off.",
      );
    addEventListener("hashchange", takeCode);
    keepSite();
    watchStorage();
    connect();
  },
  away: (link, why = "") => {
    if (link === "elsewhere") return elsewhere();
    if (why.startsWith("no storage"))
      return gate(
        "This browser cannot keep a device",
        aside(
          "It gives Cranny no storage, as in a private window. Open your link in an ordinary one, or in another browser.",
        ),
        aside(sentence(why)),
      );
    return gate("Cranny", !ORDERLY.test(why) && aside(`It has stopped. ${sentence(why)}`), spinner("Starting again"));
  },
  download,
  beforeJoining: () => [
    installFirst(),
    !thisDevice() &&
      !arrival.code &&
      aside(
        "If you have used Cranny here before, the browser has cleared it. Saved files are safe: ask for a new invite.",
      ),
  ],
  notices: () => notices,
  settings: storageSection,
};
