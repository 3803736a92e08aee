// Runs in a browser's tab. It uses the site's own connection and calls, and tells the recorder all that they bring.

import { call } from "/service/call.js";
import { stayConnected, useItHere } from "/service/connection.js";

const stops = new Map();
const say = (number, kind, body) => tell(JSON.stringify([number, kind, body]));

Object.assign(self, {
  useItHere,
  hangUp: (number) => stops.get(number)?.abort(),
  begin: (number, request, content) => {
    stops.set(number, new AbortController());
    call(request, {
      files: content === null ? [] : [new Blob([Uint8Array.fromBase64(content)])],
      signal: stops.get(number).signal,
      ask: async (question) => (JSON.stringify(question).includes('"Replace"') ? "No" : "Yes"),
      onReply: (it) => (it.Edits?.Bytes ? say(number, "bytes", it.Edits.Bytes.toBase64()) : say(number, "reply", it)),
    }).then(({ failure }) => {
      stops.delete(number);
      say(number, "end", failure);
    });
  },
});
stayConnected((link, why) => say(0, link, why ?? ""));
