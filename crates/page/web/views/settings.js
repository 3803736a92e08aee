// What is seldom done to a space.

import { duration, size } from "../lib/format.js";
import { aside, bullets, button, list, p, row, section } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { folderField } from "../parts/folder-field.js";
import { codeInput, field, momentField, select, tick } from "../parts/form.js";
import { query } from "../parts/query.js";
import { task } from "../parts/task.js";
import { detailsOf, watch } from "../service/live.js";
import { showReply } from "../words/replies.js";
import { heldWords } from "../words/status.js";
import { attachment } from "./org.js";

/** @import { Request, upkeep } from "#api" */

/** @type {(folder: string) => HTMLElement[]} */
export const settings = (folder) => [
  section(
    "Recovery kit",
    null,
    list(
      row(
        "key",
        "Test your copy",
        "Type it in, to see that it would restore this space.",
        button("Test…", () => testKit(folder)),
      ),
      row(
        "file",
        "Signpost",
        "A code that tells the kit where the stores are now. Print one after they have changed.",
        run("Print…", "Signpost", { Signpost: { folder } }),
      ),
    ),
  ),
  section(
    "Upkeep",
    null,
    list(
      row(
        "check",
        "Check every copy",
        "It reads all that the stores hold, and mends what it can.",
        run("Check", "Checking", { Check: { folder, repair: true } }),
      ),
      row(
        "store",
        "Free old versions",
        "Those that are past the history period.",
        run("Free", "Freeing old versions", { Compact: { folder } }),
      ),
      row(
        "clock",
        "Go back in time",
        "Every file becomes what it was then, for everyone.",
        button("Go back…", () => rewind(folder), { class: "for-writers" }),
      ),
    ),
    watch(
      () => detailsOf(folder)?.held_garbage ?? [],
      (held) => held.length > 0 && bullets(held.map(heldWords)),
    ),
    watch(
      () => detailsOf(folder)?.can_be_upgraded,
      (can) =>
        can &&
        list(
          row(
            "up",
            "Upgrade the space",
            "An admin’s device with this version of Cranny does this by itself.",
            run("Upgrade", "Upgrading", { Upgrade: { folder } }),
          ),
        ),
    ),
    watch(
      () => detailsOf(folder)?.vault,
      (vault) => vault && list(lending(folder, vault)),
    ),
  ),
  attachment(folder),
  section(
    "On this device",
    null,
    list(
      row(
        "clock",
        "Pause",
        "Nothing is saved or fetched until you resume, on the Overview.",
        run("Pause", "Pausing", { Pause: { folder, is_paused: true } }),
      ),
      row(
        "store",
        "Speed limits",
        "For a slow or shared line.",
        button("Set…", () => limit(folder)),
      ),
      row(
        "down",
        "Keep every file here",
        "Later ones too.",
        run("Fetch all", "Fetching", { Follow: { path: folder } }),
      ),
      row(
        "up",
        "Keep only names here",
        "Saved files leave this disk, and stay in the space.",
        run("Free up", "Removing the copies", { Evict: { path: folder } }),
      ),
      row(
        "folder",
        "The folder has moved, or was replaced",
        null,
        button("Find it…", () => attach(folder)),
      ),
      row(
        "close",
        "Stop syncing",
        "The files stay, as an ordinary folder.",
        run("Stop…", "Stop syncing", { Forget: { folder, force: false } }),
      ),
    ),
  ),
];

/** @type {(label: string, title: string, request: Request) => HTMLElement} */
const run = (label, title, request) => button(label, () => task(title, request));

/** @type {(folder: string) => void} */
export const testKit = (folder) => withKit("Test the recovery kit", "Test it", { CheckKit: { kit_file: "-", folder } });

/** @type {(title: string, label: string, request: Request) => void} */
const withKit = (title, label, request) => {
  const kit = codeInput("cranny-kit-…");
  formDialog(title, field("Recovery kit", kit, "Add any signposts after it."), label, () =>
    task(title, request, { file: kit.value }),
  );
};

/** @type {(folder: string, vault: upkeep.Vault) => HTMLElement} */
const lending = (folder, { after, lenders, vaulted_bytes, common_bytes }) =>
  row(
    "shield",
    lenders.length > 0 ? `${size(vaulted_bytes)} of older files are lent by ${lenders.join(", ")}` : "Lend older files",
    `Each revocation moves ${size(common_bytes)}. A keeper, which is an admin’s computer that stays on and hands older files out when asked, keeps that small.`,
    after
      ? run("Stop lending", "Giving up lending", { LenderOff: { folder } })
      : button("Lend…", () => becomeKeeper(folder)),
  );

/** @type {(folder: string) => void} */
export const becomeKeeper = (folder) =>
  withKit("Make this device a keeper", "Continue", { LenderOn: { folder, kit_file: "-", after: duration(120) } });

/** @type {(folder: string) => void} */
const rewind = (folder) => {
  const when = momentField("Back to when?", "Files that were deleted since then come back, as do conflict copies.");
  const newer = tick("Also delete the files that were not there then");
  formDialog(
    "Go back in time",
    [
      p("This changes the space for everyone."),
      when.element,
      newer.element,
      aside("History keeps today’s version of each file. What comes back stays until it is deleted again."),
    ],
    "Go back",
    () =>
      task("Going back", {
        Restore: { path: folder, version: null, at: when.value(), remove_newer: newer.box.checked, over: null },
      }),
    "danger",
  );
};

/** @type {(from: string) => void} */
const attach = (from) => {
  const folder = folderField("Folder", "Where the space’s files are now.", from);
  formDialog("Find the folder", folder.element, "Sync this folder", () =>
    task("Finding the folder", { Attach: { folder: folder.value(), from: folder.value() === from ? null : from } }),
  );
};

/** @type {(folder: string) => void} */
const limit = (folder) => {
  const paces = {
    same: "As now",
    full: "Full speed",
    "5e4": "50 kB a second",
    "5e5": "500 kB a second",
    "5e6": "5 MB a second",
  };
  const [up, down] = [select(paces, "same"), select(paces, "same")];
  /** @type {(choice: string) => import("#api").upkeep.Rate | null} */
  const rate = (choice) => {
    if (choice === "same") return null;
    return choice === "full" ? "Unlimited" : { BytesPerSecond: Number(choice) };
  };
  const present = query(
    () => ({ Limit: { folder, rate: null, up: null, down: null } }),
    (replies) => aside(replies.map(showReply)),
  );
  formDialog("Speed limits", [present.element, field("Sending", up), field("Fetching", down)], "Set them", () =>
    task("Setting the limits", { Limit: { folder, rate: null, up: rate(up.value), down: rate(down.value) } }),
  );
};
