// A store's address and credential, as its provider names them.

import { fill } from "../lib/dom.js";
import { stack } from "./blocks.js";
import { folderField } from "./folder-field.js";
import { field, input, select } from "./form.js";

/** @typedef {{ element: HTMLElement, env: () => Record<string, string> }} Credential */
/** @typedef {{ element: HTMLElement, value: () => string }} Address */
/** @typedef {"s3" | "http" | "webdav" | "file" | "other"} Kind */

/** @type {Record<Kind, string>} */
const KINDS = {
  s3: "A bucket (S3, R2, B2, MinIO)",
  http: "A Cranny server",
  webdav: "WebDAV, such as Nextcloud",
  file: "A folder on a disk or a network drive",
  other: "Another address, such as an rclone remote",
};

/**
 * For each start of an address, the variables that the service reads, and their labels.
 * @type {Record<string, Array<[string, string, "text" | "password"]>>}
 */
const VARIABLES = {
  s3: [
    ["AWS_ACCESS_KEY_ID", "Access key ID", "text"],
    ["AWS_SECRET_ACCESS_KEY", "Secret key", "password"],
  ],
  http: [["CRANNY_STORE_TOKEN", "Token", "password"]],
  webdav: [
    ["CRANNY_WEBDAV_USER", "User", "text"],
    ["CRANNY_WEBDAV_PASSWORD", "Password", "password"],
  ],
};

/** @type {(url: string) => Credential} */
export const credentialFields = (url) => {
  const variables = Object.entries(VARIABLES).find(([start]) => url.startsWith(start))?.[1] ?? [];
  const all = variables.map(([name, label, type]) => ({ name, label, typed: input({ type, required: false }) }));
  return {
    element: stack(all.map(({ label, typed }) => field(label, typed))),
    env: () => Object.fromEntries(all.filter((it) => it.typed.value).map((it) => [it.name, it.typed.value])),
  };
};

/** @type {() => Credential & { url: () => string }} */
export const storeFields = () => {
  const [kind, details] = [select(KINDS, "s3"), stack()];
  const draw = () => {
    const [address, credential] = [ADDRESSES[kind.value](), credentialFields(kind.value)];
    fill(details, address.element, credential.element);
    return { address, credential };
  };
  let shown = draw();
  kind.onchange = () => {
    shown = draw();
  };
  return {
    element: stack(field("Store", kind, "It keeps the encrypted copy, and never sees a name or a key."), details),
    url: () => shown.address.value(),
    env: () => shown.credential.env(),
  };
};

/** @type {(placeholder: string, start?: string) => Address} */
const typedAddress = (placeholder, start = "") => {
  const typed = input({ placeholder });
  return { element: field("Address", typed), value: () => start + typed.value.trim().replace(start, "") };
};

/** @type {Record<Kind, () => Address>} */
const ADDRESSES = {
  s3: () => {
    const bucket = input({ placeholder: "newsroom/cranny" });
    const endpoint = input({ type: "url", placeholder: "https://s3.example.org", required: false });
    const region = input({ placeholder: "us-east-1", required: false });
    const value = () => {
      const options = Object.entries({ endpoint, region }).flatMap(([name, { value }]) =>
        value ? `${name}=${value.trim()}` : [],
      );
      return `s3://${bucket.value.trim().replace("s3://", "")}${options.length > 0 ? "?" : ""}${options.join("&")}`;
    };
    const fields = [
      field("Bucket", bucket),
      field("Endpoint", endpoint, "Leave it empty for Amazon."),
      field("Region", region),
    ];
    return { element: stack(fields), value };
  },
  http: () => typedAddress("https://store.example.org"),
  webdav: () => typedAddress("https://cloud.example.org/remote.php/dav/files/ana/cranny", "webdav+"),
  file: () => {
    const { element, value } = folderField("The store’s folder", "Every device must reach it at this very path.");
    return { element, value: () => `file://${value().split("/").map(encodeURIComponent).join("/")}` };
  },
  other: () => typedAddress("rclone:drive:cranny"),
};
