// Shows the one screen that the device's standing calls for.

import { fill } from "./lib/dom.js";
import { closeDialogs } from "./parts/dialog.js";
import { takeToken } from "./service/connection.js";
import { live, observe, start } from "./service/live.js";
import { frame } from "./views/frame.js";
import { connecting, locked, refused, setUp, stopped } from "./views/gates.js";

/** @type {() => () => HTMLElement} */
const screen = () => {
  if (live.link === "refused") return refused;
  if (live.link === "down") return stopped;
  if (!live.about) return connecting;
  if (live.about.standing === "Unnamed") return setUp;
  return live.about.standing === "Locked" ? locked : frame;
};

let shown = connecting;
let hasSeenNames = false;

observe(() => {
  if (screen() === shown) return;
  shown = screen();
  hasSeenNames ||= shown === frame;
  const isClear = shown !== frame && closeDialogs();
  // As the program starts afresh when it locks, so that no name stays in memory, so does its page.
  if (shown === locked && hasSeenNames && isClear) location.reload();
  else fill(app, shown());
});

// What could not be shown again has held that up.
addEventListener("close", () => shown === locked && hasSeenNames && closeDialogs() && location.reload(), true);
addEventListener("hashchange", () => takeToken() && location.reload());
addEventListener("beforeunload", (event) => document.querySelector(".shown-once :invalid") && event.preventDefault());
addEventListener("keydown", (event) => {
  if (event.key !== "/" || document.activeElement?.matches("input, textarea, dialog *")) return;
  event.preventDefault();
  /** @type {HTMLElement | null} */ (document.querySelector("input[type=search]"))?.focus();
});

const app = document.getElementById("app") ?? document.body;
fill(app, shown());
takeToken();
start();
