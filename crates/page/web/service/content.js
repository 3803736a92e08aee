// Reading what a file holds, a piece at a time.

import { only } from "../lib/variants.js";
import { call } from "./call.js";

/** @import { Failure, edits } from "#api" */
/** @typedef {Extract<edits.Reply, { Downloading: unknown }>["Downloading"]} Heading */
/** @typedef {Uint8Array<ArrayBuffer>} Piece */

/** @type {(bytes: string | Piece) => Piece} */
const decoded = (bytes) => (typeof bytes === "string" ? Uint8Array.from(atob(bytes), (it) => it.charCodeAt(0)) : bytes);

/**
 * Writes a file, or a folder as a ZIP file, no faster than the stream takes it. The stream gets the last piece only
 * once the whole is known to be right, and is aborted otherwise.
 * @param {edits.Download} Download
 * @param {(heading: Heading) => Promise<WritableStream<Piece>>} open
 * @param {AbortController} stop The stream's own end aborts it too.
 * @param {(bytes: number) => void} [onProgress]
 * @returns {Promise<Failure | null>}
 */
export const read = async (Download, open, stop, onProgress) => {
  /** @type {Promise<WritableStreamDefaultWriter<Piece> | void>} */
  let ready = Promise.resolve();
  /** @type {Piece | undefined} */
  let held;
  let passed = 0;
  /** @type {(step: (writer: WritableStreamDefaultWriter<Piece>) => Promise<void>) => void} */
  const queue = (step) => {
    ready = ready.then(async (writer) => writer && step(writer).then(() => writer)).catch(() => stop.abort());
  };
  /** @type {(next?: Piece) => void} */
  const pass = (next) => {
    const [piece, sum] = [held, passed + (held?.length ?? 0)];
    [held, passed] = [next, sum];
    if (piece) queue((writer) => writer.write(piece).then(() => onProgress?.(sum)));
  };
  const { failure } = await call(
    { Download },
    {
      signal: stop.signal,
      taken: () => ready,
      onReply: (reply) => {
        const edits = only([reply], "Edits");
        for (const it of only(edits, "Downloading")) ready = open(it).then((stream) => guarded(stream, stop.signal));
        for (const bytes of only(edits, "Bytes")) pass(decoded(bytes));
      },
    },
  );
  if (failure) {
    stop.abort(failure);
    return failure;
  }
  pass();
  queue((writer) => writer.close());
  await ready;
  return null;
};

/** @type {(stream: WritableStream<Piece>, signal: AbortSignal) => WritableStreamDefaultWriter<Piece>} */
const guarded = (stream, signal) => {
  const writer = stream.getWriter();
  const abort = () => writer.abort().catch(() => {});
  if (signal.aborted) abort();
  else signal.addEventListener("abort", abort);
  return writer;
};
