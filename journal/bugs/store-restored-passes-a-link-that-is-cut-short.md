# `store restored` passed a link that was cut short

- **Found by:** a model, as a tester of the operator's tools.
- **How it showed:** A link's content came back from a backup cut short. The command exited 0, `status` was clear, and the link did not open.
- **Cause:** The sweep reads only a link's head. The step that reads every copy left links out.
- **Fix:** That step now opens each link as its holder would, and puts it again if that fails, as `check --repair` does.
- **Cost:** Each link is downloaded once.
- **Left:** A bad copy on one of several stores is not put again while another store's copy opens.
- **Test:** The case `store-restored-passes-a-link-that-is-cut-short`.
