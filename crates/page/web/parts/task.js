// A request that the user has made, from its first question to its end.

import { fill, h } from "../lib/dom.js";
import { BROKEN_OFF, call } from "../service/call.js";
import { isBackUnlocked, live, refresh } from "../service/live.js";
import { showFailure } from "../words/failure.js";
import { progressWords } from "../words/progress.js";
import { showReply } from "../words/replies.js";
import { actions, bullets, button, p, spinner } from "./blocks.js";
import { dialog, toast } from "./dialog.js";
import { withSpaceNames } from "./folder-field.js";
import { putQuestion } from "./question.js";

/** @import { Failure, Reply, Request } from "#api" */

/** What ends sooner than this, with only a line to say, opens no dialog. */
const QUIET_MS = 500;
/** Lines past these wait for the end, and come as a list. */
const LINES_MAX = 20;
/** How long the cause of a wait stays in place of other progress. */
const RETRY_SHOWN_MS = 5000;

/**
 * @typedef {object} Options
 * @property {Record<string, string>} [env] Credentials that the user has typed.
 * @property {string} [file] The text of the one file that the request names.
 * @property {Blob[]} [files] What an upload's files hold.
 * @property {() => void} [onEnd] Hears that the request is over, while its dialog may stay.
 * @property {Node} [head] It stands above the replies.
 * @property {(reply: Reply) => boolean} [takes] Sees each reply first, and says whether that is enough.
 * @property {(failure: Failure) => void} [onFailure] Hears of it before the user does.
 * @property {boolean} [comesBack] Whether it goes on when it is dismissed, and shows its result all the same.
 * @property {boolean} [leadsOn] Whether the next screen shows its success, so that no dialog stays in front of that.
 */

/** Whether a task has begun that no dialog shields yet from a second click. */
let isStarting = false;

/** Whether the second half of a double click is being handled. The first may have put another row under it. */
let isEcho = false;
addEventListener(
  "click",
  (event) => {
    isEcho = event.detail > 1;
    setTimeout(() => {
      isEcho = false;
    });
  },
  { capture: true },
);

/**
 * Runs a request in front of the user. It says whether that finished, once the user has seen the end.
 * @type {(title: string, request: Request, options?: Options) => Promise<boolean>}
 */
export const task = async (
  title,
  request,
  { env, file, files, head, takes, onEnd, onFailure, comesBack, leadsOn } = {},
) => {
  if (isStarting || isEcho) return false;
  const [sheet, mayLock] = [new Sheet(title, head), Boolean(live.about?.has_passphrase)];
  const { failure } = await call(request, {
    env,
    files,
    signal: comesBack ? undefined : sheet.dismissed.signal,
    taken: () => sheet.ticked(),
    onReply: (reply) => takes?.(reply) || sheet.add(showReply(withSpaceNames(reply))),
    onProgress: (progress) => sheet.progress(progress),
    ask: async (question) => {
      if ("File" in question) return { Text: file ?? "" };
      sheet.open();
      return putQuestion(withSpaceNames(question), sheet.question);
    },
  });
  onEnd?.();
  if (failure) onFailure?.(failure);
  if (comesBack && failure !== BROKEN_OFF) sheet.reopen();
  await refresh();
  if (failure ? failure.cure === "Unneeded" : leadsOn) sheet.element?.close();
  // A lock replaces the program, and so breaks its own call off.
  await sheet.end(request === "Lock" && failure === BROKEN_OFF ? null : failure && showFailure(failure));
  if (!live.about && isLeaving(request)) await sheet.outlastRestart(Boolean(failure), mayLock);
  return !failure;
};

/**
 * The program starts afresh once a space has left it, and that clears the screen.
 * @type {(request: Request) => boolean}
 */
const isLeaving = (request) => typeof request === "object" && ("Travel" in request || "Forget" in request);

/** @type {(element?: HTMLDialogElement | null) => Promise<void>} */
const closed = async (element) => {
  if (element?.open) await new Promise((resolve) => element.addEventListener("close", resolve));
};

/** A task's dialog, which opens only if it is needed. */
class Sheet {
  dismissed = new AbortController();
  log = h("div", { class: "stack", role: "log" });
  question = h("div", { class: "stack question" });
  state = h("div", { class: "stack", role: "status" }, spinner("Working"));
  leave = button("Stop waiting", () => this.mayClose() && this.element?.close());
  /** @type {Set<string>} */
  lines = new Set();
  /** @type {HTMLDialogElement | undefined} */
  element;
  retriedAt = -Infinity;

  /**
   * @param {string} title
   * @param {Node} [head]
   */
  constructor(title, head) {
    this.title = title;
    this.content = [head, this.log, this.question, this.state, actions(this.leave)];
    this.timer = setTimeout(() => this.open(), head ? 0 : QUIET_MS);
    isStarting = true;
  }

  open() {
    if (this.element) return;
    isStarting = false;
    this.element = dialog(this.title, this.content);
    this.element.addEventListener("cancel", (event) => this.mayClose() || event.preventDefault());
    this.element.addEventListener(
      "keydown",
      (event) => event.key !== "Escape" || this.mayClose() || event.preventDefault(),
    );
    this.element.addEventListener("close", () => this.dismissed.abort());
  }

  reopen() {
    if (!this.element || this.element.open) return;
    this.element = undefined;
    this.open();
  }

  /**
   * Shows the end again when the program is back. While names must not show, it says only whether it finished.
   * @param {boolean} hasFailed
   * @param {boolean} mayLock Whether the program comes back locked.
   */
  async outlastRestart(hasFailed, mayLock) {
    const words = hasFailed
      ? "This has not finished, so files or keys may still be on this device. Look under Travel."
      : "This has finished. If anything had to stay, Travel shows that once you unlock.";
    const close = button("Close", () => standIn?.close());
    /** @type {HTMLDialogElement | null} */
    const standIn =
      hasFailed || mayLock ? dialog(this.title, [h("p", { class: "shown-once" }, words), actions(close)]) : null;
    if (!(await isBackUnlocked())) return hasFailed ? undefined : closed(standIn);
    standIn?.close();
    this.reopen();
    await closed(this.element);
  }

  async ticked() {
    while (this.log.querySelector("input:invalid"))
      await new Promise((changed) => this.log.addEventListener("change", changed, { once: true }));
  }

  /** @param {import("#api").Progress} progress */
  progress(progress) {
    // An outage has each attempt say what it does, and then why it failed.
    const isRetry = typeof progress === "object" && "Retrying" in progress;
    if (isRetry) this.retriedAt = performance.now();
    if (isRetry || performance.now() - this.retriedAt > RETRY_SHOWN_MS)
      fill(this.state, spinner(progressWords(progress)));
  }

  /** A reply may hold a box that has to be ticked first. */
  mayClose() {
    return [...this.log.querySelectorAll("input")].every((box) => box.reportValidity());
  }

  /** @param {Node | string | null} shown */
  add(shown) {
    if (typeof shown === "string") {
      if (!this.lines.has(shown) && this.lines.add(shown).size <= LINES_MAX) this.log.append(p(shown));
    } else if (shown) {
      this.open();
      // News of a subject takes the place of what was said of it before.
      const subject = shown instanceof HTMLElement && shown.dataset.subject;
      if (subject) this.log.querySelector(`[data-subject="${CSS.escape(subject)}"]`)?.remove();
      this.log.append(shown);
    }
  }

  /** @param {Node | null} trouble */
  async end(trouble) {
    clearTimeout(this.timer);
    const lines = [...this.lines];
    if (!this.element && !trouble && lines.length <= 1) {
      isStarting = false;
      return lines.forEach(toast);
    }
    this.open();
    if (lines.length > LINES_MAX) this.log.append(bullets(lines.slice(LINES_MAX)));
    fill(this.question);
    fill(this.state, trouble);
    fill(this.leave, trouble ? "Close" : "OK");
    this.leave.classList.toggle("primary", !trouble);
    this.leave.focus({ preventScroll: true });
    await closed(this.element);
  }
}
