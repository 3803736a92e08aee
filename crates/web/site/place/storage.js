// Whether the browser will keep this device, and installing the site, which helps with that.

import { fill } from "../lib/dom.js";
import { button, list, row, section, warning } from "../parts/blocks.js";
import { tellPersistence } from "../service/connection.js";
import { observe, spaces } from "../service/live.js";

const rows = list();
/** @type {boolean | undefined} */
let isPersistent;
/** @type {(Event & { prompt?: () => unknown }) | undefined} */
let installOffer;

const isInstalled = () => matchMedia("(display-mode: standalone)").matches;

/** There an installed app has storage of its own, and a tab's is cleared after a week without a visit. */
const isTabOnIos = () => Reflect.get(navigator, "standalone") === false && navigator.maxTouchPoints > 0;

/** @type {(answer: boolean) => void} */
const hear = (answer) => {
  isPersistent = answer;
  tellPersistence(answer);
  draw();
};

const askToPersist = () => navigator.storage.persist().then(hear);

export const watchStorage = () => {
  let hasAsked = false;
  // Firefox asks its user, who should first have something to keep.
  observe(() => {
    if (hasAsked || spaces().length === 0) return;
    hasAsked = true;
    askToPersist();
  });
  navigator.storage.persisted().then(hear);
  addEventListener("beforeinstallprompt", (event) => {
    event.preventDefault();
    installOffer = event;
    draw();
  });
  addEventListener("appinstalled", askToPersist);
};

const draw = () =>
  fill(
    rows,
    isPersistent
      ? row("check", "The browser will keep this device", "Clearing its data for this site still ends it.")
      : row(
          "alert",
          "The browser may clear this device",
          "It may if it is short of room, or if you stay away for a week. Saved files are safe, and you would join again.",
          button("Ask it not to", askToPersist),
        ),
    !isInstalled() &&
      row(
        "down",
        "Install it as an app",
        installOffer
          ? "It then has an icon and a window of its own."
          : "Choose Install, or Add to Home Screen, in the browser’s menu.",
        installOffer && button("Install", () => installOffer?.prompt?.()),
      ),
  );

export const storageSection = () => section("In this browser", null, rows);

export const installFirst = () =>
  isTabOnIos() &&
  warning(
    "Safari forgets this device after a week without a visit. To keep it, first choose Share, then Add to Home Screen. Open that app, and paste your link there.",
  );
