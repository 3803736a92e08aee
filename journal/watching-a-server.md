# Watching a server

In a model's trial with 30 people, `status` exited 0 on a stopped device, the log said nothing of a 40 s outage, and the device's whole cost stood under each of its eight spaces.

| question | option | outcome |
|---|---|---|
| How does a monitor learn of trouble? | `status` fails | Scripts rely on its exit 0 in an outage. |
| | **`status --check`** | It always looks at the folder, since no watcher hears of every change. |
| Where do metrics come from? | `status`, at each scrape | That looks at up to 100,000 files, and may read the news. |
| | **what `run` knows already** | No request and no look. A change that the watcher has missed does not show. |
| Who tells the log of stores and devices? | events in the engine | Each path that changes a roster or a store's health would need one. |
| | **the service compares two looks,** 5 s apart at least | The engine is unchanged. An act that is undone within 5 s is not logged, and no line says who acted. |
| When is a store failing? | at its first failed request | Real buckets fail one now and then. |
| | **at two looks in a row** | |

Stores are counted and not named in the metrics, since a URL can hold a path. The three cases fail on the program before, and pass after. Nothing was timed.
