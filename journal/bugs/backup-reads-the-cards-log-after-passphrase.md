# An old backup read on in a card's log

**Found by.** The tester of cards, a model.

**How it showed.** A backup from before `passphrase` learnt later spaces' names, stores and credentials.

**Cause.** Its link led to every later record.

**Fix.** The next record after a new passphrase forks the log, by a secret that only the card can derive. Printed cards stay valid. See [the decision](../what-a-card-cannot-reach.md).

**Cost.** Two more round trips for each fork when the card is read. Release 0.3.0 cannot follow one, and says `pending`.

**Tests.** `tests/cases/cards/backup-reads-the-cards-log-after-passphrase.py`, and `a_card_reads_past_a_fork_and_a_copy_from_before_it_does_not`.
