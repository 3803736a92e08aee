// Work that goes on while the user moves about, and work that is not saved. It outlasts a restart of the service.

import { fill, h } from "../lib/dom.js";
import { size } from "../lib/format.js";
import { noteUnsaved } from "../service/live.js";
import { actions, aside, stack } from "./blocks.js";
import { icon } from "./icons.js";

/** @import { Child } from "../lib/dom.js" */

const GOOD_NEWS_MS = 6000;

export const tray = h("section", { class: "tray", "aria-label": "Transfers" });

export class Slip {
  element = h("div");
  bar = h("progress", { "aria-label": "Progress" });
  detail = aside();

  constructor() {
    tray.append(this.element);
  }

  /**
   * @param {import("./blocks.js").Tone} tone
   * @param {import("./icons.js").Icon} picture
   * @param {string} title
   * @param {Child} more
   * @param {Child[]} tools
   */
  show(tone, picture, title, more, ...tools) {
    this.element.className = tone;
    fill(this.element, icon(picture), stack(h("strong", { role: "status" }, title), more), actions(...tools));
  }

  /**
   * @param {"up" | "down"} picture
   * @param {string} title
   * @param {HTMLElement} cancel
   */
  begin(picture, title, cancel) {
    this.bar.removeAttribute("value");
    fill(this.detail, "Starting");
    this.show("busy", picture, title, [this.bar, this.detail], cancel);
  }

  /**
   * @param {number} done
   * @param {number} total
   */
  advance(done, total) {
    [this.bar.max, this.bar.value] = [total || 1, done];
    fill(this.detail, `${size(Math.min(done, total))} of ${size(total)}`);
  }

  /** @param {string} title */
  succeed(title) {
    noteUnsaved(this, null);
    this.show("good", "check", title, null);
    setTimeout(() => this.remove(), GOOD_NEWS_MS);
  }

  remove() {
    noteUnsaved(this, null);
    this.element.remove();
  }
}
