// How far a revocation has come.

import { h } from "../lib/dom.js";
import { baseName } from "../lib/format.js";
import { p, prose, warning } from "./blocks.js";
import { icon } from "./icons.js";

/** @import { Stage } from "#api" */
/** @import { Tone } from "./blocks.js" */

/** @type {Record<Stage, { name: string, tone: Tone, means: string }>} */
export const STAGES = {
  Pending: { name: "Pending", tone: "bad", means: "It may still fetch documents. Keep this device online." },
  CutOff: {
    name: "Cut off",
    tone: "warn",
    means:
      "It can fetch nothing more, and nor can a copy of its disk. Someone who took its keys while it was running still could, until this is done.",
  },
  Done: {
    name: "Done",
    tone: "good",
    means:
      "No key that it ever held opens anything that it had not fetched. What it had fetched is still on its disk. Use no invite that it made.",
  },
};

/** @type {(folders: string[]) => string} */
const names = (folders) => new Intl.ListFormat("en").format([...new Set(folders)].map(baseName));

/**
 * @param {Stage} stage
 * @param {string[]} folders The spaces that have come this far. Nothing is claimed of any other.
 * @param {string[]} staysIn Those in which the device has another entry.
 * @param {string[]} exceptions What the stage leaves out.
 */
export const stages = (stage, folders, staysIn, exceptions) => {
  const { tone, means } = STAGES[stage];
  const [isPartial, scope] =
    stage === "Pending" ? [false, ""] : [staysIn.length > 0, `This covers ${names(folders)}. `];
  const reached = Object.keys(STAGES).indexOf(stage);
  const steps = Object.values(STAGES).map(({ name }, index) =>
    h(
      "li",
      { class: index <= reached && "reached", "aria-current": index === reached && "step" },
      h("span", {}, index <= reached && icon(stage === "Pending" ? "clock" : "check")),
      name,
    ),
  );
  return h(
    "div",
    { class: `stack ${isPartial ? "warn" : tone}` },
    h("ol", { class: "stages" }, steps),
    isPartial
      ? warning(`This covers only one entry of the device. It can still fetch from ${names(staysIn)} by another.`)
      : p(scope, means),
    [...new Set(exceptions)].map((it) => warning(prose(it))),
  );
};
