// A part of a view that shows the answer to a request.

import { fill, h } from "../lib/dom.js";
import { call } from "../service/call.js";
import { showFailure } from "../words/failure.js";
import { progressWords } from "../words/progress.js";
import { actions, button, spinner } from "./blocks.js";

/** @import { Reply, Request } from "#api" */
/** @import { Child } from "../lib/dom.js" */

const OUTDATED_MS = 200;

/**
 * @typedef {object} Query
 * @property {HTMLElement} element
 * @property {() => Promise<void>} reload Asks again, and gives up any earlier call.
 * @property {() => Promise<void>} redraw The same, and draws even an answer that has not changed.
 * @property {() => unknown} freshen Asks again, unless it is still asking.
 */

/** @type {(request: () => Request, draw: (replies: Reply[]) => Child) => Query} */
export const query = (request, draw) => {
  const element = h("div", { class: "stack" }, spinner());
  let [latest, drawn] = [new AbortController(), ""];
  const reload = async () => {
    latest.abort();
    latest = new AbortController();
    const [{ signal }, asked] = [latest, request()];
    element.ariaBusy = "true";
    // The answer to another question does not stay for long.
    const clear = () => {
      if (signal.aborted || drawn.startsWith(`[${JSON.stringify(asked)},`)) return;
      drawn = "";
      fill(element, spinner());
    };
    const timer = setTimeout(clear, OUTDATED_MS);
    const { replies, failure } = await call(asked, {
      signal,
      onProgress: (progress) => drawn || fill(element, spinner(progressWords(progress))),
    });
    clearTimeout(timer);
    if (signal.aborted) return;
    element.ariaBusy = "false";
    const answer = JSON.stringify([asked, replies, failure]);
    if (answer === drawn) return;
    drawn = answer;
    const trouble = failure && [showFailure(failure), actions(button("Try again", reload))];
    fill(element, trouble, (!failure || replies.length > 0) && draw(replies));
  };
  const redraw = () => {
    drawn = "";
    return reload();
  };
  reload();
  return { element, reload, redraw, freshen: () => element.ariaBusy === "true" || reload() };
};
