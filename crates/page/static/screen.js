// The one panel that the page shows at a time, and the work that a button starts in it.

import { fill, focus, h } from "../web/lib/dom.js";
import { actions, button, stack } from "../web/parts/blocks.js";
import { showFailure } from "../web/words/failure.js";

/** @import { Failure } from "#api" */
/** @import { Child } from "../web/lib/dom.js" */

/** @type {(title: string, ...children: Child[]) => void} */
export const screen = (title, ...children) => {
  const logo = h("img", { src: document.querySelector("link[rel=icon]")?.getAttribute("href") ?? "", alt: "" });
  const heading = h("h1", {}, title);
  fill(document.body, h("main", { class: "gate" }, stack(logo, heading, ...children)));
  focus(heading);
};

/** @type {() => HTMLElement} */
export const outlet = () => h("div", { class: "stack outlet", role: "status" });

/** @type {(error: unknown) => HTMLElement} */
export const failure = (error) =>
  showFailure(
    error instanceof Error
      ? { kind: "Error", message: error.message, hint: null, cure: null }
      : /** @type {Failure} */ (error),
  );

/**
 * Shows `meanwhile` in `state` until the work ends, and then any failure. No button works until then, and the
 * browser asks before it leaves.
 * @type {(state: HTMLElement, meanwhile: Child, work: () => Promise<Child>) => Promise<void>}
 */
export const perform = async (state, meanwhile, work) => {
  const [buttons, ended] = [document.querySelectorAll("button"), new AbortController()];
  addEventListener("beforeunload", (event) => event.preventDefault(), { signal: ended.signal });
  for (const button of buttons) button.disabled = true;
  fill(state, meanwhile);
  focus(state);
  state.scrollIntoView({ block: "nearest" });
  // A panic rejects no promise.
  const crash = new Promise((_, fail) => addEventListener("error", (it) => fail(it.error), { signal: ended.signal }));
  fill(state, await Promise.race([work(), /** @type {Promise<never>} */ (crash)]).catch(failure));
  for (const button of buttons) button.disabled = false;
  ended.abort();
};

/**
 * The same, for work that the user may give up.
 * @type {(state: HTMLElement, meanwhile: HTMLElement | HTMLElement[], work: (signal: AbortSignal) => Promise<Child>) => Promise<void>}
 */
export const cancellable = (state, meanwhile, work) => {
  const stop = new AbortController();
  /** @type {Promise<null>} */
  const cancelled = new Promise((resolve) => stop.signal.addEventListener("abort", () => resolve(null)));
  const cancel = actions(button("Cancel", () => stop.abort()));
  return perform(state, [meanwhile, cancel], () => Promise.race([cancelled, work(stop.signal)]));
};
