// Sizes, times, paths and other people's text, as people read them.

/** @import { Duration, Role, people } from "#api" */

const UNSEEN = /[\p{Cc}\u00ad\u061c\u200b\u200e\u200f\u2028-\u202e\u2060-\u206f\ufeff]/gu;

/** @type {Array<[number, string]>} */
const UNITS = [
  [86400, "day"],
  [3600, "hour"],
  [60, "minute"],
];

const MOMENT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** A date holds no later second. Another device's clock may claim one. */
const SECONDS_MAX = 8.64e12;

/** @type {Record<Role, string>} */
export const ROLES = { ReadOnly: "Read-only", Writer: "Writer", Admin: "Admin" };

/**
 * Spells out whatever could reorder a name, or make two look the same.
 * @type {(text: string) => string}
 */
export const safe = (text) => text.replace(UNSEEN, (it) => `\\u{${it.charCodeAt(0).toString(16)}}`);

/**
 * A clause as a sentence. A path that begins it keeps its spelling.
 * @type {(clause: string) => string}
 */
export const sentence = (clause) =>
  `${clause.replace(/\.$/, "").replace(/^(?!\S*[/.])./, (first) => first.toUpperCase())}.`;

/** @type {(number: number, noun: string, plural?: string) => string} */
export const count = (number, noun, plural = `${noun}s`) =>
  `${number.toLocaleString()} ${number === 1 ? noun : plural}`;

/** @type {(bytes: number) => string} */
export const size = (bytes) => {
  const power = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), 5);
  return power === 0 ? `${bytes} B` : `${(bytes / 1000 ** power).toFixed(1)} ${" kMGTP"[power]}B`;
};

/** @type {(seconds: number) => string} */
export const span = (seconds) => {
  const [unit, name] = UNITS.find(([unit]) => seconds >= 2 * unit) ?? [1, "second"];
  return count(Math.floor(seconds / unit), name);
};

/** @type {(secs: number) => Duration} */
export const duration = (secs) => ({ secs, nanos: 0 });

/** @type {() => number} */
export const now = () => Math.floor(Date.now() / 1000);

/** @type {(seconds: number) => string} */
export const moment = (seconds) => MOMENT.format(Math.min(seconds, SECONDS_MAX) * 1000);

/** @type {(seconds: number) => string} */
export const ago = (seconds) => (now() - seconds < 120 ? "just now" : `${span(now() - seconds)} ago`);

/** @type {(path: string) => string} */
export const baseName = (path) => path.slice(path.lastIndexOf("/") + 1);

/** @type {(path: string) => string} */
export const parent = (path) => path.slice(0, Math.max(path.lastIndexOf("/"), 0));

/** @type {(folder: string, path: string) => string} */
export const join = (folder, path) => (folder && path ? `${folder.replace(/\/$/, "")}/${path}` : folder || path);

/** @type {(device: people.Device) => string} */
export const deviceName = ({ member, device }) => `${member}/${device}`;

/** @type {(role: Role) => string} */
export const roleName = (role) => ROLES[role].toLowerCase();
