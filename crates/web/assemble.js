// Lays the site out for a static host.
//
// Usage: node crates/web/assemble.js BUILT STATIC_PAGE DIR
//
// BUILT is what `build` has written. Its scripts go in a folder that is named after their hashes, so that no page
// ever runs parts of two releases.

import { createHash } from "node:crypto";
import fs from "node:fs";
import path from "node:path";

const [built, staticPage, out] = process.argv.slice(2);

/** These keep their addresses from one release to the next. */
const AT_TOP = ["icon.png", "icon.svg", "index.html", "manifest.webmanifest", "service-worker.js"];

const POLICY = [
  "default-src 'none'",
  "script-src 'self' 'wasm-unsafe-eval'",
  "style-src 'self'",
  "img-src 'self' blob:",
  "connect-src https: http:",
  "frame-src 'self'",
  "manifest-src 'self'",
  "base-uri 'none'",
  "form-action 'none'",
  "require-trusted-types-for 'script'",
  "trusted-types own-scripts",
].join("; ");

/** @type {(bytes: Buffer | string, encoding: "hex" | "base64") => string} */
const hash = (bytes, encoding) => createHash("sha256").update(bytes).digest(encoding);

/** @type {(files: Map<string, Buffer | string>) => string} As `sha256sum` writes it. */
const listOf = (files) => [...files].map(([name, bytes]) => `${hash(bytes, "hex")}  ${name}\n`).join("");

/** @type {(html: string, release: string) => string} */
const firstPage = (html, release) => {
  const head = [
    `<meta http-equiv="Content-Security-Policy" content="${POLICY}">`,
    '<meta name="referrer" content="no-referrer">',
    '<meta name="theme-color" content="#12261f">',
    '<link rel="manifest" href="manifest.webmanifest">',
    '<link rel="apple-touch-icon" href="icon.png">',
  ];
  return html
    .replace(/(href|src)="([^"]+\.(css|js))"/g, `$1="${release}/$2"`)
    .replace("<title>", `${head.join("\n    ")}\n    <title>`);
};

const names = fs.readdirSync(built, { recursive: true, encoding: "utf8" }).sort();
const sources = new Map(
  names
    .filter((name) => fs.statSync(path.join(built, name)).isFile())
    .map((name) => [name, fs.readFileSync(path.join(built, name))]),
);
const page = fs.readFileSync(staticPage);
const release = `release-${hash(listOf(sources) + hash(page, "hex") + POLICY, "hex").slice(0, 12)}`;

/** @type {Map<string, Buffer | string>} */
const site = new Map([...sources].map(([name, bytes]) => [AT_TOP.includes(name) ? name : `${release}/${name}`, bytes]));
site.set("page.html", page).set("index.html", firstPage(`${sources.get("index.html")}`, release));

const kept = [...site].filter(([name]) => name !== "service-worker.js");
const FILES = Object.fromEntries(
  kept.map(([name, it]) => [name.replace(/^index\.html$/, ""), `sha256-${hash(it, "base64")}`]),
);
const constants = Object.entries({ RELEASE: release, FILES, POLICY }).map(
  ([name, it]) => `const ${name} = ${JSON.stringify(it, null, 2)};\n`,
);
site.set("service-worker.js", `${constants.join("")}\n${sources.get("service-worker.js")}`);
site.set("SHA256SUMS", listOf(site));

for (const [name, bytes] of site) {
  fs.mkdirSync(path.dirname(path.join(out, name)), { recursive: true });
  fs.writeFileSync(path.join(out, name), bytes);
}
