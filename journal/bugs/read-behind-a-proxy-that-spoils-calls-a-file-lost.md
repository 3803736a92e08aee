# A read behind a proxy that spoils bytes called a file lost

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** Behind a proxy that replaced or changed downloads of over 1 MiB, `get` and `check` said that no store held a good copy of a sound film. The device remembered that, and told the others.

**Cause.** Only a deletion [put bad answers on trial](proxy-that-spoils-large-downloads-destroys-files-in-a-move.md). A read took them for absence.

**Fix.** The one place that opens pieces remembers those that did not open. Before a blob is called lost, each of its own gets that trial. If the trial's object arrives spoiled too, the store counts as out, and the message names the proxy.

**Cost.** A put and at least three gets of the piece's size, once in each run, for each spoiled piece of a blob that is lost. A device that cannot put says that the store is unavailable.
If every store is full, [an answer that is cut short is believed](proxy-that-spoils-a-full-stores-answers-calls-a-file-lost.md). Nothing is deleted on that.

**Tests.** `tests/cases/stores/read-behind-a-proxy-that-spoils-calls-a-file-lost.py`.
