# Format 5

## The problem

Commit ecf28a29 was released, and writes format 4. The work on keepers and large spaces went on calling its format 4, as if no program had that number yet.
It added mirrors and volumes of the news, short ids on boards, personal invites, and several shortcuts that rest on every device being that new.

A model that tested the upgrade ran both programs in one space, and showed three things:

| space | what happened |
|---|---|
| Over 150 devices, with the members updated first, as the manual says | The old admin neither deleted the volumes nor asked for them, and said `done`. The live keys then read the titles of all 40 files that were saved after the theft. Updating the admin afterwards did not mend that. |
| The same, with an old member that slept | It took the boards' short ids for strangers'. |
| An organisation, with an old admin | That admin let a laptop in without the operator hearing of it. |

All that the old program had stored opened whole, and small shared spaces held.

## Options

| option | outcome |
|---|---|
| Take the new objects out. | It gives up most of what made large spaces faster. |
| Tell users to update the admins first. | An old member would still misread the boards, and a warning prevents nothing. |
| **Give the new work format 5.** | Chosen. Each use of format 4 that ecf28a29 lacks now asks for format 5, so nothing had to be judged harmless one by one. |

There are two exceptions. A move clears mirrors and volumes from format 4 on, since asking for too much is safe. And an organisation's code keeps its number, since the old program has no command that reads it.

## Cost

The first updated admin changes the keys once more, and the old program then stops until it is updated. `done` asks for the old names of small files that were bundled before that.

## Tests

| what | test |
|---|---|
| the false `done` | `admin-of-format-4-says-done-over-volumes-and-mirrors` |
| the old program stops, and calls nothing saved that does not arrive | `updated-admin-raises-the-format-unasked` |
| what it stored opens whole | `format-4-release-opens-whole`, `earlier-releases-open`, and the fixture `v4-first`, which that program wrote: a vault, bundles, shards, a spool, a card and a link |

The fixtures `v4` and `v4-kept` were written by builds that were never released. They stay. Format 5 has no fixture of its own until it is frozen.
