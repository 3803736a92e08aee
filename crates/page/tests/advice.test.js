// Whatever command or option the service's advice names, a page has its own words for it.

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import test from "node:test";
import { advice, adviseFor } from "../web/words/advice.js";

const CRATES = ["api", "device", "engine", "folder", "outside", "service", "store"];

/** The strings in the crates behind the page. */
const strings = CRATES.flatMap((name) => {
  const dir = path.join(import.meta.dirname, "../..", name, "src");
  const files = fs.readdirSync(dir, { recursive: true, encoding: "utf8" }).filter((it) => it.endsWith(".rs"));
  const sources = files.map((it) => fs.readFileSync(`${dir}/${it}`, "utf8").replace(/^\s*\/\/.*|'\\?"'/gm, ""));
  return sources.flatMap((it) => it.replace(/\\\n\s*/g, "").match(/"(\\.|[^"\\])*"/g) ?? []);
});

test("no advice names a command", () => {
  const naming = strings.filter((it) => it.includes("`cranny "));
  assert.ok(naming.length > 100);
  for (const hasDirectories of [true, false]) {
    adviseFor(hasDirectories);
    assert.deepEqual(
      naming.map(advice).filter((it) => /`cranny [^`]*`/.test(it)),
      [],
    );
  }
});

test("advice leads to what the page has", () => {
  adviseFor(false);
  const said = {
    "Run `cranny sync` first, or add --force to lose those.":
      "Let Cranny sync first, or tick “Go ahead despite any risk” to lose those.",
    "`cranny devices` shows who is still in.": "People shows who is still in.",
    "an admin must run `cranny store destroyed FOLDER URL`":
      "an admin must use “It is gone for good” under Stores (on Linux)",
    "/spaces/News has no docs/spaces/a--force.txt (os error 2)": "News has no docs/spaces/a--force.txt",
  };
  assert.deepEqual(Object.keys(said).map(advice), Object.values(said));
});
