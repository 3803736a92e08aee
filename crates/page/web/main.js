// Shows the one screen that the device's standing calls for.

import { host } from "./host.js";
import { fill } from "./lib/dom.js";
import { closeDialogs } from "./parts/dialog.js";
import { hasUnsavedWork, live, observe, start } from "./service/live.js";
import { frame } from "./views/frame.js";
import { connecting, locked, setUp } from "./views/gates.js";

const away = () => host.away(live.link, live.why);

/** @type {() => () => HTMLElement} */
const screen = () => {
  if (live.link !== "up" && live.link !== "connecting") return away;
  if (!live.about) return connecting;
  if (live.about.standing === "Unnamed") return setUp;
  return live.about.standing === "Locked" ? locked : frame;
};

let [shown, shownFor] = [connecting, ""];
let hasSeenNames = false;

/**
 * As the program starts afresh when it locks, so that no name stays in memory, so does its page. A tab that has given
 * way to another would not hear of a lock.
 */
const isToForget = () => (shown === locked || live.link === "elsewhere") && hasSeenNames && !hasUnsavedWork();

observe(() => {
  const cause = screen() === away ? `${live.link} ${live.why}` : "";
  if (screen() === shown && cause === shownFor) return;
  [shown, shownFor] = [screen(), cause];
  hasSeenNames ||= shown === frame;
  const isClear = shown !== frame && closeDialogs();
  if (isClear && isToForget()) location.reload();
  else fill(app, shown());
});

// What could not be shown again has held that up.
addEventListener("close", () => isToForget() && closeDialogs() && location.reload(), true);
addEventListener("beforeunload", (event) => {
  if (hasUnsavedWork() || document.querySelector(".shown-once :invalid")) event.preventDefault();
});
// The browser would leave the page to show the file.
for (const kind of ["dragover", "drop"])
  addEventListener(
    kind,
    (it) => it instanceof DragEvent && it.dataTransfer?.types.includes("Files") && it.preventDefault(),
  );
addEventListener("keydown", (event) => {
  if (event.key !== "/" || document.activeElement?.matches("input, textarea, dialog *")) return;
  event.preventDefault();
  /** @type {HTMLElement | null} */ (document.querySelector("input[type=search]"))?.focus();
});

const app = document.getElementById("app") ?? document.body;
fill(app, shown());
host.begin(start);
// A link may have been opened in this very tab.
addEventListener("hashchange", () => shown === setUp && fill(app, shown()));
