# order-picks-cards-by-the-wrong-name

**Found by.** A model, as a tester of organisations.

**How it showed.** An order for dan used the card of a colleague whose member name was `dan`, and not that of the target, whose member name was `Dan`. An order by tag used no card.

**Cause.** The card's names, which are free text, were compared with the words on the command line.

**Options.** Names alone cannot tell two people apart. The target's own report is at hand sooner than the others, but a thief could list a colleague's entry in it.

**Fix.** The operator reads each card's log and every report, and uses a card whose entries are tied to the target alone. Names decide only if the reports know none of its entries or disagree. A card in doubt is named and not used.

**Cost.** A card is used only after one reading of all reports, and an order reads the log of every held card.

**Tests.** The case of this name.
