// What a member and an admin see of their organisation.

import { moment, sentence } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { button, list, row, section } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { codeInput, field } from "../parts/form.js";
import { query } from "../parts/query.js";
import { task } from "../parts/task.js";
import { detailsOf, watch } from "../service/live.js";
import { REPORTED } from "../words/org.js";
import { revoke } from "./revocation.js";

/** @type {() => HTMLElement} */
export const enrolment = () => {
  const enrol = () => {
    const code = codeInput("cranny-org-…");
    formDialog("Enrol this device", field("Your code", code, REPORTED), "Enrol it", () =>
      task("Enrolling", { Enrol: { code: code.value } }).finally(shown.reload),
    );
  };
  const shown = query(
    () => "Membership",
    (replies) =>
      only(only(replies, "Org"), "Membership").map(({ enrolled }) =>
        list(
          enrolled
            ? row("people", `It is enrolled as ${enrolled[1]}’s`, REPORTED)
            : row("people", "It is not enrolled", "Its operator gives you a code.", button("Enrol…", enrol)),
        ),
      ),
  );
  return section("Your organisation", null, shown.element);
};

/** @type {(folder: string) => HTMLElement} */
export const attachment = (folder) => {
  /** @type {(label: string, is_attached: boolean) => HTMLElement} */
  const change = (label, is_attached) =>
    button(label, () => task("Your organisation", { SetAttached: { folder, is_attached } }), { class: "for-admins" });
  const draw = (/** @type {string | undefined} */ space) =>
    row(
      "people",
      space ? `It is attached, as ${space}` : "It is not attached",
      "The operator sees who is in an attached space, and can ask its admins to revoke. They can read nothing, and add nobody.",
      space ? change("Detach", false) : change("Attach", true),
    );
  return watch(
    () => ({ is_office: detailsOf(folder)?.is_office, space: detailsOf(folder)?.attached?.space }),
    ({ is_office, space }) => !is_office && section("Your organisation", null, list(draw(space))),
  );
};

/** @type {(folder: string, order: import("#api").org.HeldOrder) => HTMLElement} */
export const heldOrder = (folder, { who, ids, since, why }) =>
  row(
    "shield",
    `Your organisation asks to revoke ${who}`,
    `As lost since ${moment(since)}. ${sentence(`it waits for you because ${why}`)}`,
    button("Revoke…", () =>
      revoke({ picked: ids.map((id) => ({ name: who, pick: { Entry: id } })), spaces: [folder], since: { At: since } }),
    ),
  );
