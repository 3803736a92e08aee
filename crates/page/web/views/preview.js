// What a file holds. A colleague's file is shown only as text, or as a raster picture in an `img`: anything that the
// browser rendered would run in this origin, with this device's rights.

import { fill, h } from "../lib/dom.js";
import { baseName } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { actions, aside, button, spinner, stack } from "../parts/blocks.js";
import { dialog } from "../parts/dialog.js";
import { query } from "../parts/query.js";
import { oneText } from "../parts/texts.js";
import { read } from "../service/content.js";
import { showFailure } from "../words/failure.js";
import { download } from "./transfers.js";

/** @import { browse } from "#api" */
/** @import { Child } from "../lib/dom.js" */

const PICTURE_BYTES_MAX = 30e6;

/** @type {(path: string) => string | undefined} */
export const pictureType = (path) => {
  const ending = path.toLowerCase().match(/\.(avif|bmp|gif|jpe?g|png|webp)$/)?.[1];
  return ending && `image/${ending.replace("jpg", "jpeg")}`;
};

/** @type {(file: string, version: string | null, tools?: (it: browse.Previewed, close: () => void) => Child) => void} */
export const preview = (file, version, tools) => {
  const [stop, close] = [new AbortController(), () => element.close()];
  /** @type {(it: browse.Previewed) => Child} */
  const draw = (it) => {
    const save = () => {
      close();
      download(file, it.version);
    };
    return [content(file, it, stop), actions(tools?.(it, close), button("Download", save, { class: "primary" }))];
  };
  const shown = query(
    () => ({ Preview: { file, version } }),
    (replies) => only(only(replies, "Browse"), "Previewed").flatMap((it) => stack(draw(it))),
  );
  const element = dialog(baseName(file), shown.element, "wide");
  element.addEventListener("close", () => stop.abort());
};

/** @type {(file: string, it: browse.Previewed, stop: AbortController) => HTMLElement} */
export const content = (file, { version, size, text }, stop) => {
  const type = pictureType(file);
  if (!type || size > PICTURE_BYTES_MAX) return oneText(text);
  const place = stack(spinner());
  /** @type {Blob[]} */
  const parts = [];
  const open = async () => new WritableStream({ write: (bytes) => void parts.push(new Blob([bytes])) });
  read({ path: file, version }, open, stop).then((failure) => {
    if (failure) return fill(place, showFailure(failure));
    const src = URL.createObjectURL(new Blob(parts, { type }));
    const picture = h("img", { class: "picture", src, alt: baseName(file) });
    picture
      .decode()
      .then(
        () => fill(place, picture),
        () => fill(place, aside("This browser cannot show it as a picture.")),
      )
      .finally(() => URL.revokeObjectURL(src));
  });
  return place;
};
