// A text area has only one kind of line end. A file may have three.

/**
 * Gives each line of an edited text the end that it had in the original. A new line gets that of the line above.
 * @type {(edited: string, original: string) => string}
 */
export const withLineEnds = (edited, original) => {
  const lines = [...original.matchAll(/([^\r\n]*)(\r\n|\r|\n)|[^\r\n]+$/g)].filter(([, , end]) => end);
  let end = lines[0]?.[2] ?? "\n";
  /** @type {Map<string, string[]>} The ends of the lines with each text, the last one first. */
  const ends = new Map();
  for (const [, line, its] of lines.reverse()) ends.get(line)?.push(its) ?? ends.set(line, [its]);
  return edited.replace(/([^\n]*)\n|[^\n]+$/g, (last, line) => {
    if (line === undefined) return last;
    const own = ends.get(line)?.pop() ?? end;
    // These two would read as one.
    end = end === "\r" && line === "" && own === "\n" ? end : own;
    return line + end;
  });
};
