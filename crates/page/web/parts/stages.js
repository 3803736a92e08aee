// How far a revocation has come.

import { h } from "../lib/dom.js";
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
    means: "No key that it ever held opens anything that it had not fetched. What it had fetched is still on its disk.",
  },
};

/** @type {(stage: Stage) => HTMLElement} */
export const stages = (stage) => {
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
    { class: `stack ${STAGES[stage].tone}` },
    h("ol", { class: "stages" }, steps),
    h("p", {}, STAGES[stage].means),
  );
};
