// Links to files and folders, for people outside a space.

import { baseName, duration, join, moment } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { aside, badge, button, empty, longList, p, prose, row, section, stack, warning } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { field, folded, input, select, tick } from "../parts/form.js";
import { task } from "../parts/task.js";
import { detailsOf, hasDirectories, live, watch } from "../service/live.js";
import { showReply } from "../words/replies.js";

/** @import * as api from "#api" */

/**
 * Whether a code for a new device is to be a link, where each of these spaces names a site.
 * @type {(folders: string[]) => { element: HTMLElement | false, value: () => boolean }}
 */
export const linkChoice = (folders) => {
  const hasSite = folders.length > 0 && folders.every((it) => /\/(index\.html)?$/.test(detailsOf(it)?.page ?? ""));
  const kind = select(
    { web: "A phone, or any browser", program: "Cranny on Linux" },
    hasDirectories() ? "program" : "web",
  );
  return { element: hasSite && field("It is for", kind), value: () => hasSite && kind.value === "web" };
};

/** @type {(folder: string, path: string, shown: string | null) => void} With a file's version, or none for a folder. */
export const share = (folder, path, shown) => {
  const isFolder = shown === null;
  const hasPage = Boolean(detailsOf(folder)?.page);
  const opener = select({ web: "Any browser", program: "The Cranny program" }, hasPage || isFolder ? "web" : "program");
  const days = select({ d1: "A day", d7: "A week", d30: "30 days", d90: "90 days" }, "d7");
  const [follow, withKey] = [
    tick("Show later edits too"),
    tick("Let it hold a store’s key, if no store can do without"),
  ];
  const forWeb = stack(field("It lasts", days), folded("More", withKey.element));
  const forProgram = stack(
    aside("It opens in the Cranny program, and lasts until you end it under Links."),
    follow.element,
  );
  const choose = () => {
    forWeb.hidden = opener.value !== "web";
    forProgram.hidden = !forWeb.hidden;
  };
  opener.onchange = choose;
  choose();
  /** @type {() => api.Request} */
  const request = () => {
    const [full, life] = [join(folder, path), duration(86400 * Number(days.value.slice(1)))];
    return opener.value === "web"
      ? { ShareOnWeb: { path: full, life, with_key: withKey.box.checked, shown } }
      : { Share: { file: full, follow: follow.box.checked, redundant: false, only: null, shown } };
  };
  formDialog(
    `Share ${baseName(path)}`,
    [
      p(`Anyone who has the link can read ${isFolder ? "all that is in this folder now" : "this one file"}.`),
      hasPage
        ? !isFolder && field("It opens in", opener)
        : aside("For links that open in a browser, an admin must first name a page under Links."),
      forWeb,
      forProgram,
    ],
    "Make the link",
    () => task("Sharing", request(), { comesBack: true }),
  );
};

/** @type {(folder: string) => HTMLElement} */
export const links = (folder) =>
  stack(
    watch(
      () => only(live.links, "Lost").filter((it) => it.folder === folder),
      (all) => all.map((it) => showReply({ Links: { Lost: it } })),
    ),
    openLinks(folder),
    section(
      "The page for browsers",
      button("Name the page…", () => namePage(folder), { class: "for-admins" }),
      watch(
        () => detailsOf(folder)?.page,
        (page) =>
          aside(
            page
              ? `Links and cards open on ${page}`
              : "Until an admin names one, links and cards need the Cranny program.",
          ),
      ),
    ),
  );

/** @type {(folder: string) => void} */
const namePage = (folder) => {
  const url = input({ type: "url", placeholder: "https://example.org/cranny.html" });
  formDialog(
    "Name the page",
    [
      p(
        prose(
          "Put Cranny’s `page.html`, or the whole site in `app`, on a web server of your own that is no store. The package has both in `/usr/share/cranny`. Only the site lets browsers join.",
        ),
      ),
      warning(
        "Whoever can change it there can read every link and card that is opened on it, and takes over each browser that joins there.",
      ),
      field("Its address", url),
    ],
    "Use this page",
    () => task("Naming the page", { Page: { url: url.value, folder } }),
  );
};

/** @type {(folder: string) => HTMLElement} */
const openLinks = (folder) =>
  watch(
    () => detailsOf(folder)?.links,
    (all) => {
      if (!all) return empty("link", "Not known yet", "Links show here while the space is open.");
      return all.length > 0
        ? longList(all, (it) => linkRow(folder, it))
        : empty("link", "No links", "To let an outsider read a file or a folder, choose Share under Files.");
    },
  );

/** @type {(folder: string, link: api.links.Link) => HTMLElement} */
const linkRow = (folder, { id, path, has_old_credential, is_ending, follows, is_redundant, showing, expires }) => {
  const file = join(folder, path);
  /** @type {Record<api.links.Showing, string>} */
  const shows = {
    Present: follows ? "Shows whatever is saved there." : "Shows the file as it is now.",
    Earlier: "The file has changed since it was shared.",
    LastWhole: "Shows it as it was when its program last closed it.",
    Nothing: follows
      ? "No file now. It will show the next that is saved there."
      : "Stopped, since the file is deleted.",
    Unknown: "",
  };
  return row(
    "link",
    [path, is_ending && badge("Being ended; it may still open", "warn")],
    has_old_credential
      ? "It was made with a store’s old key, and stops working with that. Share it again."
      : expires
        ? `Opens in a browser until ${moment(expires)}.`
        : shows[showing],
    showing === "Earlier" &&
      !is_ending &&
      button("Update", () =>
        task("Sharing", { Share: { file, follow: follows, redundant: is_redundant, only: id, shown: null } }),
      ),
    button("End the link", () => task("Ending the link", { Unshare: { file: folder, only: id } }), {
      class: "for-writers",
    }),
  );
};
