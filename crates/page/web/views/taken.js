// "My laptop was taken."

import { fill, h } from "../lib/dom.js";
import { count, deviceName } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { aside, badge, longList, section, stack } from "../parts/blocks.js";
import { field, folded, form, input, momentField, tick } from "../parts/form.js";
import { query } from "../parts/query.js";
import { detailsOf, live, spaces, watch, whileShown } from "../service/live.js";
import { OPTIONS } from "../words/advice.js";
import { doubtOf, lastSeen } from "../words/people.js";
import { showRemembered } from "../words/revoke.js";
import { revocationCard, revoke } from "./revocation.js";

/** @import { people, revoke as api, status } from "#api" */
/** @typedef {{ name: string, picks: api.Pick[], isMine: boolean, latest: people.Device, spaces: number }} Candidate */

const CANDIDATES_MAX = 5;

/** @type {() => HTMLElement[]} */
export const taken = () => {
  /** @type {Set<string>} A revocation that the user has seen unfinished stays at the top when it is done. */
  const followed = new Set();
  /** @type {(it: status.Revocation) => boolean} */
  const isFollowed = ({ id, stage }) => (stage === "Done" ? followed : followed.add(id)).has(id);
  return [
    aside("Cut it off from every space that you share with it. What it has fetched stays on its disk."),
    watch(
      () => only(live.status, "Remembered"),
      (all) => all.map(showRemembered),
    ),
    revocations("Now", isFollowed),
    h("div", { class: "card" }, lossForm()),
    aside("Only an admin can cut off someone else’s device. So can whoever has its card, under Cards."),
    revocations("Finished", (it) => !isFollowed(it)),
  ];
};

/** @type {(title: string, isWanted: (it: status.Revocation) => boolean) => HTMLElement} */
const revocations = (title, isWanted) =>
  watch(
    () =>
      spaces().flatMap((folder) =>
        (detailsOf(folder)?.revocations ?? []).filter(isWanted).map((it) => ({ folder, it })),
      ),
    (all) =>
      all.length > 0 &&
      section(
        title,
        null,
        longList(all, ({ folder, it }) => revocationCard(folder, it), 5, stack()),
      ),
  );

const lossForm = () => {
  /** @type {Candidate[]} */
  let all = [];
  /** @type {Candidate | undefined} */
  let chosen;
  let mayBeOld = false;
  /** @type {(it: Candidate) => boolean} */
  const isChosen = (it) => JSON.stringify(chosen?.picks) === JSON.stringify(it.picks);
  const choices = h("div", { class: "options", role: "group", "aria-label": "Devices" });
  /** @type {(it: Candidate) => HTMLElement} */
  const option = (it) => {
    const change = () => {
      chosen = it;
      typed.value = it.name;
    };
    const about = h("small", { class: "muted" }, `${count(it.spaces, "space")} · last wrote ${lastSeen(it.latest)}`);
    return tick([it.name, it.isMine && badge("Yours", "good"), about], {
      type: "radio",
      name: "device",
      checked: isChosen(it),
      change,
    }).element;
  };
  const draw = () => {
    const found = all.filter((it) => it.name.toLowerCase().includes(typed.value.trim().toLowerCase()));
    fill(
      choices,
      found.slice(0, CANDIDATES_MAX).map(option),
      found.length > CANDIDATES_MAX && aside(`Type to find any of ${count(found.length - CANDIDATES_MAX, "other")}.`),
    );
  };
  // A name can also be typed while no store answers, and the service then remembers it.
  const retype = () => {
    chosen = undefined;
    draw();
  };
  const typed = input({ placeholder: "Choose below, or type its name", input: retype });
  const rosters = query(
    () => ({ Devices: { folder: null, checked: false, shown: null, is_hasty: true } }),
    (replies) => {
      const found = only(only(replies, "People"), "Roster");
      [all, mayBeOld] = [candidates(found), found.some((it) => it.may_be_old)];
      if (chosen && !all.some(isChosen)) [chosen, typed.value] = [undefined, ""];
      draw();
      return [doubtOf(found), choices];
    },
  );
  const revoked = () => `${spaces().flatMap((it) => detailsOf(it)?.revocations.map(({ id }) => id) ?? [])}`;
  let revokedThen = revoked();
  whileShown(rosters.element, () => {
    if (revokedThen !== revoked()) rosters.reload();
    // The stores may have been out.
    else if (all.length === 0 || mayBeOld) rosters.freshen();
    revokedThen = revoked();
  });
  const since = momentField(
    "When did it go missing?",
    "Devices that it has let in since then go too. If in doubt, choose earlier.",
  );
  const lastAdmin = tick(`${OPTIONS["--last-admin"]}. Only the recovery kit can then finish`);
  const submit = async () => {
    const { name = "", picks } = chosen ?? {};
    const whom = picks ? { picked: picks.map((pick) => ({ name, pick })) } : { devices: namesIn(typed.value.trim()) };
    if (!(await revoke({ ...whom, since: since.value(), last_admin: lastAdmin.box.checked }))) return;
    chosen = undefined;
    typed.value = "";
    rosters.reload();
  };
  return form(
    [field("Which device?", typed), rosters.element, since.element, folded("More", lastAdmin.element)],
    "Cut it off",
    submit,
    "danger",
  );
};

/**
 * One name, or the several ids by which a refusal says to name a device.
 * @type {(typed: string) => string[]}
 */
const namesIn = (typed) => (/^[\da-f]{8,}( +[\da-f]{8,})+$/.test(typed) ? typed.split(/ +/) : [typed]);

/**
 * The other devices that this one may revoke, the user's own first, each once however often it has joined.
 * @type {(rosters: people.Roster[]) => Candidate[]}
 */
const candidates = (rosters) => {
  const entries = rosters.flatMap(({ folder, devices }) => {
    const me = devices.find((it) => it.is_this_device)?.device;
    return devices
      .filter((it) => !it.stage)
      .map(({ device, is_this_device }) => ({
        ...device,
        folder,
        is_this_device,
        isMine: device.person === me?.person,
        isAdminThere: me?.role === "Admin",
      }));
  });
  const others = entries.filter((it) => !it.is_this_device);
  const byTag = Map.groupBy(entries, (it) => it.tag);
  const devices = [...Map.groupBy(others, (it) => `${it.tag} ${it.device}`).values()];
  const byName = Map.groupBy(devices, ([first]) => deviceName(first).normalize("NFKC").toLowerCase());
  return [...byName.values()]
    .flatMap((namesakes) =>
      namesakes
        .filter((own) => own.some((it) => it.isMine || it.isAdminThere))
        .map((own) => {
          const [first] = own;
          // A device states its own tag, so one that another device has too stands for neither.
          const isTagShared = byTag.get(first.tag)?.length !== own.length;
          return {
            name: deviceName(first) + (namesakes.length > 1 ? ` (${first.id.slice(0, 8)})` : ""),
            picks: isTagShared ? own.map((it) => ({ Entry: it.id })) : [{ Device: first.tag }],
            isMine: own.some((it) => it.isMine),
            latest: own.toSorted(latestFirst)[0],
            spaces: new Set(own.map((it) => it.folder)).size,
          };
        }),
    )
    .sort((a, b) => Number(b.isMine) - Number(a.isMine) || latestFirst(a.latest, b.latest));
};

/** @type {(a: people.Device, b: people.Device) => number} */
const latestFirst = (a, b) => (b.active_at ?? b.enrolled_at) - (a.active_at ?? a.enrolled_at);
