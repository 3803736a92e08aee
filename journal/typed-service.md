# One typed service

**The problem.** A client sent its command line to whichever process held the home, and got rendered lines back. Workflows and
88 `json!` calls shared 46 files of the program, so a web page or a mount could have used none of them. Events had no numbers.

**Now.** `api` has the types, `service` the workflows, and the program parses, relays and renders. Its manifest names neither
`device`, `folder` nor `engine`, and `service` exports no type of theirs. It keeps `store` for `serve` and the proxy settings,
`crack` for the demo's thief, and `format` for limits.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| Which reply goes with which request? | One enum of replies for each area, and any request may bring any. | A reply type for each request. `store add` can bring a signpost, and `recover` a whole revocation. |
| How does a client in the same process call? | Through the same JSON lines, over a pipe. | A direct call. It would be a second path, and commands have differed with and without `run` before. |
| Who escapes other people's text? | `Text` and `LocalPath` travel raw, and *display* escaped. | Escaping in the service gives a web page the wrong escapes. Plain strings leave each of some hundred lines to remember it. |
| Which client may call? | One with the same `VERSION`. The command line also asks for its own build. | The version alone: someone who has installed a fix would be served by a process without it. |
| Where are events kept? | The last 4,096, in memory, under a random series. A client that cannot catch up is told, and asks for the status. | On the disk. They name files, and a lock must leave none readable. |
| How was it moved? | Three landings. Until the last, a request could carry a command line, so others could go on fixing those commands. | One change, which would have held every command's file for an hour. |

## What the move changed

- `--since 2h` is now read once, by the client. Each new host used to read it again, as a later moment.
- An answer counts only for its own question. The service drops one that comes early, or late for a question that it gave up.
- Releases up to 0.2 hang up on a first line that lacks `args`, `env`, `proxies` or `interactive`, and their client then tries
  again for ever. So `Greeting` carries those, empty, and `Started` and `End` keep their spelling. The case
  `another-release-is-running` tries both ways round.
- A bad `--only` path or invite id is refused by the service, in other words than the parser's. Both still exit 2.

A story of about 110 commands ran on the program before and after each landing, as text and as JSON, and the outputs were compared.

## What is still prose

- A `Failure` has a typed kind, and its cause and next step are sentences that name commands. There are over a hundred, and most
  begin as strings in the engine. A page that wants a button for one should give that one a type.
- So are the engine's warnings, what a revocation waits for, and a probe's advice. A folder's reasons come with a code.
- `Step` and `Activity` are typed, but display themselves in `api`, since failures quote them.
- Credentials and passphrases still arrive as the caller's variables, and a kit as a file that the client is asked to read. A page
  can fill both from a form.
