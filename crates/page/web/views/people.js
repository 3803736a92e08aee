// Who is in a space, by person, and the invites that could let more in.

import { fill, h } from "../lib/dom.js";
import { count, deviceName, duration, moment, now, ROLES, safe, span } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { aside, badge, button, longList, row, section, stack } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { field, folded, input, searchBox, select, tick } from "../parts/form.js";
import { query } from "../parts/query.js";
import { STAGES } from "../parts/stages.js";
import { task } from "../parts/task.js";
import { detailsOf, whileShown } from "../service/live.js";
import { doubtOf, enrolled, lastSeen } from "../words/people.js";
import { linkChoice } from "./links.js";
import { revokeFrom } from "./revocation.js";
import { silentDevices } from "./silent.js";

/** @import * as api from "#api" */

const ROLES_HINT = "A writer changes files. An admin also invites and revokes others.";

/** @type {(folder: string) => HTMLElement[]} */
export const people = (folder) => {
  /** @type {api.people.Listed[]} */
  let devices = [];
  const persons = stack();
  const draw = () =>
    fill(
      persons,
      longList(byPerson(devices, search.value), (own) => person(folder, own, roster.reload), 30, stack()),
    );
  const search = searchBox("Find a person or device", draw);
  const roster = query(
    () => ({ Devices: { folder, checked: false, shown: null, is_hasty: true } }),
    (replies) => {
      const rosters = only(only(replies, "People"), "Roster");
      devices = rosters.flatMap((it) => it.devices);
      draw();
      return [doubtOf(rosters), silentDevices(folder, devices), persons];
    },
  );
  const invites = query(
    () => ({ ListInvites: { folder } }),
    (replies) =>
      only(only(replies, "Invites"), "Unused").map(({ invites: all, are_only_own }) => [
        all.length > 0 ? longList(all, (it) => inviteRow(folder, it, invites.reload)) : aside("No invite is unused."),
        are_only_own && aside("These are only this device’s, until the space is upgraded."),
      ]),
  );
  const membership = () =>
    JSON.stringify([
      detailsOf(folder)?.devices,
      detailsOf(folder)?.role,
      detailsOf(folder)?.revocations.map((it) => it.stage),
    ]);
  let [known, knownAt] = [membership(), Date.now()];
  whileShown(roster.element, () => {
    // A large roster is a megabyte, so it is not fetched with every status.
    if (known === membership() && Date.now() - knownAt < 15_000) return;
    [known, knownAt] = [membership(), Date.now()];
    roster.freshen();
    invites.freshen();
  });
  return [
    section(
      "Members",
      [search, button("Invite…", () => invite(folder, invites.reload), { class: "primary for-admins" })],
      roster.element,
    ),
    section("Unused invites", null, invites.element),
  ];
};

/**
 * The user first, and people who are out last.
 * @type {(devices: api.people.Listed[], typed: string) => api.people.Listed[][]}
 */
const byPerson = (devices, typed) => {
  const found = devices.filter((it) => deviceName(it.device).toLowerCase().includes(typed.trim().toLowerCase()));
  /** @type {(own: api.people.Listed[]) => number} */
  const rank = (own) => (own.some((it) => it.is_this_device) ? -1 : Number(own.every((it) => it.stage === "Done")));
  return [...Map.groupBy(found, (it) => it.device.person).values()].sort(
    (a, b) => rank(a) - rank(b) || a[0].device.member.localeCompare(b[0].device.member),
  );
};

/** @type {(folder: string, own: api.people.Listed[], reload: () => unknown) => HTMLElement} */
const person = (folder, own, reload) => {
  const { member, person: id } = own[0].device;
  const isMine = own.some((it) => it.is_this_device);
  const about = own[0].has_namesake
    ? `Person ${id.slice(0, 4)}. Another has this name too.`
    : count(own.length, "device");
  return h(
    "div",
    { class: "person" },
    h(
      "div",
      { class: "who" },
      h("span", { class: "avatar", "aria-hidden": "true" }, [...member][0]),
      h("div", {}, h("h3", {}, member), aside(about)),
    ),
    longList(own, (it) => deviceRow(folder, it, isMine, reload), 10),
  );
};

/** @type {(folder: string, listed: api.people.Listed, isMine: boolean, reload: () => unknown) => HTMLElement} */
const deviceRow = (folder, { device, stage, is_this_device, is_yet_to_enter }, isMine, reload) => {
  const entered = is_yet_to_enter ? `let in ${enrolled(device)}, and has not entered` : `joined ${enrolled(device)}`;
  const seen = device.active_at ? `last seen ${lastSeen(device)}` : entered;
  const state =
    stage &&
    (stage === "Done" ? badge("Revoked") : badge(`Revoking: ${STAGES[stage].name.toLowerCase()}`, STAGES[stage].tone));
  /** @type {(label: string, click: () => unknown, whom: string) => HTMLElement} */
  const tool = (label, click, whom) =>
    button(`${label}…`, click, { class: `quiet ${whom}`, "aria-label": `${label}: ${safe(deviceName(device))}` });
  return row(
    "laptop",
    [device.device, is_this_device && badge("This device", "good"), state],
    is_this_device ? ROLES[device.role] : `${ROLES[device.role]} · ${seen}`,
    !stage && tool("Role", () => changeRole(folder, device, reload), "for-admins"),
    !stage && !is_this_device && tool("Remove", () => revokeFrom(folder, device), isMine ? "" : "for-admins"),
  );
};

/** @type {(folder: string, device: api.people.Device, reload: () => unknown) => void} */
const changeRole = (folder, device, reload) => {
  const [role, all] = [select(ROLES, device.role), tick(`For all of ${device.member}’s devices`)];
  formDialog(`Role of ${deviceName(device)}`, [field("Role", role, ROLES_HINT), all.element], "Change the role", () =>
    task("Changing the role", {
      SetRole: { folder, who: device.id, role: role.value, member: all.box.checked },
    }).finally(reload),
  );
};

/** @type {(folder: string, reload: () => unknown) => void} */
const invite = (folder, reload) => {
  const [role, hours] = [select(ROLES, "Writer"), select({ h1: "An hour", h24: "A day", h168: "A week" }, "h24")];
  const member = input({ required: false });
  const forMember = folded("It is for a member’s new device", field("That member’s name", member));
  const person = input({ required: false });
  const forPerson =
    detailsOf(folder)?.attached &&
    field("Only for this person", person, "Their name in the organisation. Their devices are then one member.");
  const web = linkChoice([folder]);
  const mine = tick("It is for another device of my own");
  formDialog(
    "Invite",
    [field("Role", role, ROLES_HINT), web.element, field("Valid for", hours), forPerson, mine.element, forMember],
    "Make the invite",
    () =>
      task("Your invite", {
        Invite: {
          folder,
          role: role.value,
          web: web.value(),
          mine: mine.box.checked,
          member: member.value.trim() || null,
          person: person.value.trim() || null,
          valid_for: duration(3600 * Number(hours.value.slice(1))),
        },
      }).finally(reload),
  );
};

/** @type {(folder: string, invite: api.invites.Unused, reload: () => unknown) => HTMLElement} */
const inviteRow = (folder, { id, by, role, expires, is_for_paired_device, has_old_credential }, reload) =>
  row(
    "mail",
    `${ROLES[role]}, from ${by}${is_for_paired_device ? " for a paired device" : ""}`,
    `${has_old_credential ? "It holds a store’s old key, and stops working with that. Make a new one" : `Ends in ${span(Math.max(expires - now(), 0))}, on ${moment(expires)}`} · ${id}`,
    button("Cancel", () => task("Cancelling the invite", { CancelInvite: { folder, id } }).then(reload)),
  );
