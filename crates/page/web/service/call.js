// One request's conversation with the service.

import { match } from "../lib/variants.js";
import { openLine } from "./connection.js";

/** @import { Answer, Failure, Message, Progress, Question, Reply, Request } from "#api" */

/**
 * @typedef {object} Options
 * @property {Record<string, string>} [env] Credentials for this request alone.
 * @property {Blob[]} [files] What an upload's files hold.
 * @property {AbortSignal} [signal] Hangs up.
 * @property {(reply: Reply) => void} [onReply] With this, the outcome lists none.
 * @property {(progress: Progress) => void} [onProgress]
 * @property {(question: Exclude<Question, "CaughtUp" | { Bytes: unknown }>) => Promise<Answer>} [ask] Without this, nobody is there.
 * @property {() => Promise<unknown>} [taken] Ends once the user has all that was replied so far.
 */
/** @typedef {{ replies: Reply[], failure: Failure | null }} Outcome */

/** @type {Failure} */
export const BROKEN_OFF = {
  kind: "Unfinished",
  message: "Cranny was stopped or locked before this had finished",
  hint: "Nothing is lost.",
  cure: null,
};

/** A page that is left open for longer no longer has its device look for news quickly, which costs requests. */
const IDLE_MS = 60_000;

let usedAt = 0;
for (const kind of ["pointermove", "pointerdown", "keydown", "wheel", "focus"]) {
  addEventListener(
    kind,
    () => {
      usedAt = performance.now();
    },
    { passive: true },
  );
}

/** @type {(request: Request, options?: Options) => Promise<Outcome>} */
export const call = (request, { env = {}, files, signal, onReply, onProgress, ask, taken } = {}) =>
  new Promise((resolve) => {
    /** @type {Reply[]} */
    const replies = [];
    /** @type {(failure: Failure | null) => void} */
    const end = (failure) => {
      line.close();
      resolve({ replies, failure });
    };
    /** @type {(question: Question) => Promise<Answer>} */
    const answer = async (question) => {
      if (question === "CaughtUp") return Promise.resolve(taken?.()).then(() => "Yes");
      if (!("Bytes" in question)) return (await ask?.(question)) ?? "No";
      const { file, offset, length } = question.Bytes;
      return files ? encoded(files[file].slice(offset, offset + length)) : "No";
    };
    const line = openLine((body) => {
      if (body === null) return end(BROKEN_OFF);
      match(/** @type {Message} */ (body), {
        Started: () => {},
        Reply: (reply) => (onReply ? onReply(reply) : replies.push(reply)),
        Progress: (progress) => onProgress?.(progress),
        Ask: async (question) => {
          line.send({ Answer: await answer(question) });
        },
        End: (outcome) => end("Err" in outcome ? outcome.Err : null),
      });
    });
    signal?.addEventListener("abort", () => end(BROKEN_OFF));
    const is_unattended = performance.now() - usedAt > IDLE_MS;
    line.send({ Call: { request, env, files, can_ask: Boolean(ask), is_unattended } });
  });

/** @type {(blob: Blob) => Promise<Answer>} */
const encoded = (blob) =>
  new Promise((resolve) => {
    const reader = new FileReader();
    reader.onload = () => resolve({ Bytes: `${reader.result}`.split(",")[1] ?? "" });
    reader.onerror = () => resolve({ Failed: "the browser cannot read the file, which may have changed" });
    reader.readAsDataURL(blob);
  });

/**
 * The rows of a QR code, with `#` for black.
 * @type {(text: string) => Promise<string[]>}
 */
export const draw = (text) =>
  new Promise((resolve) => {
    const line = openLine((rows) => {
      line.close();
      resolve(Array.isArray(rows) ? rows : []);
    });
    line.send({ Draw: text });
  });
