// Puts the service's questions to the user.

import { fill, focus } from "../lib/dom.js";
import { deviceName } from "../lib/format.js";
import { match } from "../lib/variants.js";
import { enrolled } from "../words/people.js";
import { confirmation, SECRETS } from "../words/questions.js";
import { actions, bullets, button, p } from "./blocks.js";
import { field, form, input, momentField } from "./form.js";

/** @import { Answer, Question } from "#api" */
/** @import { Child } from "../lib/dom.js" */

/** A click that comes sooner was meant for whatever was there before. */
const UNARMED_MS = 500;

/** @type {(question: Exclude<Question, "CaughtUp" | { File: string } | { Bytes: unknown }>, place: HTMLElement) => Promise<Answer>} */
export const putQuestion = (question, place) =>
  new Promise((resolve) => {
    /** @type {(answer: Answer) => void} */
    const answer = (answer) => {
      fill(place);
      if (place.parentElement) focus(place.parentElement);
      resolve(answer);
    };
    /** @type {Child} */
    const content = match(question, {
      Confirm: (what) => {
        const { text, yes, no = "Cancel", isGrave } = confirmation(what);
        const choices = [
          button(no, () => answer("No"), { disabled: true }),
          button(yes, () => answer("Yes"), { class: isGrave ? "danger" : "primary", disabled: true }),
        ];
        for (const choice of choices) setTimeout(() => choice.removeAttribute("disabled"), UNARMED_MS);
        return [...text.map((it) => (typeof it === "string" ? p(it) : it)), actions(choices)];
      },
      Secret: (which) => {
        const secret = input({ type: "password" });
        return [form(field(SECRETS[which], secret), "Continue", () => answer({ Text: secret.value }))];
      },
      LostSince: ({ who, let_in }) => {
        const when = momentField("When did it go missing?", "“Just now” keeps them all.");
        return [
          p(`${who} let these devices in. Any that came after it went missing may be a thief’s.`),
          bullets(let_in.map((it) => `${deviceName(it)}, ${enrolled(it)}`)),
          form(when.element, "Continue", () => answer({ Moment: when.value() })),
        ];
      },
    });
    fill(place, content);
    // No button has the keyboard, so a key that was pressed early answers nothing.
    focus(place.querySelector("input:enabled, select") ?? place);
    place.scrollIntoView({ block: "nearest" });
  });
