// Starting a revocation, and following it to `done`.

import { fill, h } from "../lib/dom.js";
import { baseName, deviceName } from "../lib/format.js";
import { go } from "../lib/route.js";
import { only } from "../lib/variants.js";
import { actions, aside, badge, button, longList, p, prose, row, stack, warning } from "../parts/blocks.js";
import { closeDialogs, formDialog } from "../parts/dialog.js";
import { withSpaceNames } from "../parts/folder-field.js";
import { pinned, tick } from "../parts/form.js";
import { STAGES, stages } from "../parts/stages.js";
import { task } from "../parts/task.js";
import { hasDirectories } from "../service/live.js";
import { showReply } from "../words/replies.js";
import { MATTERS } from "../words/revoke.js";
import { exposure } from "./exposure.js";

/** @import { Failure, Reply, When, people, revoke as api, status } from "#api" */

/** @type {(asked: Partial<api.Revoke>) => Promise<boolean>} */
export const revoke = (asked) => {
  /** @type {api.Revoke} */
  const request = {
    devices: [],
    members: [],
    picked: [],
    since: null,
    until: "Done",
    spaces: [],
    without: [],
    last_admin: false,
    is_patient: true,
    ...asked,
  };
  const since = request.since && pinned(request.since);
  const [stand, delays, steps] = [h("div", { class: "stack", role: "status" }), stack(), stack()];
  /** @type {string[]} */
  const staysIn = [];
  /** @type {(milestone: api.Milestone) => void} */
  const show = ({ stage, spaces, leavers }) => {
    const entries = leavers.filter((it) => !it.let_in_by).map(({ device, folder }) => ({ id: device.id, folder }));
    fill(
      stand,
      stages(
        stage,
        spaces.map((it) => it.folder),
        staysIn,
        spaces.flatMap((it) => it.exceptions),
      ),
      request.spaces.length > 0 && aside("This does nothing in any other space that it is in."),
      stage === "Done"
        ? actions(exposureButton(entries, since))
        : aside(
            hasDirectories()
              ? "This goes on by itself, even if you close the page."
              : "Keep this page open and awake. Otherwise it waits until you are back, or an admin’s device is online.",
          ),
      stage === "CutOff" && actions(button("See what it waits for", seeWaits)),
    );
    fill(delays);
    if (stage === "Done") fill(steps);
  };
  /** @type {(reply: Reply) => boolean} */
  const takes = (reply) => {
    const [it] = only([reply], "Revoke");
    if (!it) return false;
    if ("EntryStays" in it) staysIn.push(it.EntryStays[0]);
    if ("Reached" in it) show(it.Reached);
    else if ("HeldUp" in it) delays.append(showReply(withSpaceNames(reply)) ?? "");
    else if ("Step" in it || "SavesStop" in it) steps.append(showReply(withSpaceNames(reply)) ?? "");
    else return false;
    return true;
  };
  /** @type {(failure: Failure) => void} */
  const onFailure = ({ kind }) =>
    fill(stand, kind === "Unfinished" && actions(button("See what it waits for", seeWaits)));
  return task("Revoking", { Revoke: request }, { head: stack(stand, delays, steps), takes, onFailure });
};

const seeWaits = () => {
  closeDialogs();
  go("taken");
};

/** @type {(folder: string, device: people.Device) => void} */
export const revokeFrom = (folder, device) => {
  const all = tick(`Remove all of ${device.member}’s devices`);
  const text = p(
    `This revokes it from ${baseName(folder)} alone. If it is lost, choose “A device was taken”, which covers every space.`,
  );
  formDialog(`Remove ${deviceName(device)}`, [text, all.element], "Continue", () =>
    all.box.checked
      ? revoke({
          picked: [{ name: `the owner of ${deviceName(device)}`, pick: { Owner: device.id } }],
          spaces: [folder],
        })
      : revokeEntry(folder, deviceName(device), device.id),
  );
};

/** @type {(folder: string, name: string, id: string, without?: string[]) => Promise<boolean>} */
const revokeEntry = (folder, name, id, without = []) =>
  revoke({ picked: [{ name, pick: { Entry: id } }], spaces: [folder], without });

/**
 * One revocation in one space, as the status has it.
 * @type {(folder: string, it: status.Revocation) => HTMLElement}
 */
export const revocationCard = (folder, it) =>
  h(
    "article",
    { class: "card stack" },
    h(
      "div",
      { class: "heading" },
      h("h3", {}, `${it.device} in ${baseName(folder)}`),
      badge(STAGES[it.stage].name, STAGES[it.stage].tone),
    ),
    stages(it.stage, [folder], it.has_other_entry ? [folder] : [], it.exceptions),
    it.waiting_for && aside(prose(`Waiting for ${it.waiting_for}.`)),
    it.stage === "Done" && !it.is_moved && aside("A keeper has yet to move what it had fetched."),
    it.absent.length > 0 &&
      longList(
        it.absent,
        (witness) =>
          row(
            "clock",
            `Waiting for ${witness.name}`,
            MATTERS[witness.matter],
            button("Go on without…", () => doWithout(folder, it, witness)),
          ),
        5,
      ),
    actions(
      it.stage !== "Done" && button("What does it need?", () => revokeEntry(folder, it.device, it.id)),
      exposureButton([{ id: it.id, folder }], null),
    ),
  );

/** @type {(entries: import("./exposure.js").Entry[], since: When | null) => HTMLElement} */
const exposureButton = (entries, since) => button("See what was exposed", () => exposure(entries, since));

/** @type {(folder: string, revocation: status.Revocation, witness: api.Witness) => void} */
const doWithout = (folder, { device, id }, witness) =>
  formDialog(
    `Go on without ${witness.name}?`,
    [
      warning(MATTERS[witness.matter]),
      p("It is safer to bring that device online, to revoke it too, or to cancel that invite."),
    ],
    "Go on without it",
    () => revokeEntry(folder, device, id, [witness.id]),
    "danger",
  );
