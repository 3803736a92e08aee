//! Keeps `docs/reference/commands.md` equal to the program's own help.

use std::{fs, path::Path};

use clap::CommandFactory;

use crate::Cli;

const INTRODUCTION: &str = "\
# Commands

This page is the output of `cranny help`. To regenerate it, run
`CRANNY_WRITE_DOCS=1 cargo test -p cranny reference`.

Every command works with or without `cranny run` on the same home, and beside any other command.
With no `--timeout`, a command gives up on stores that are out after 10 s (`revoke`: 30 s) and
exits 75. A command asks before it does what cannot be undone. With no terminal it refuses instead,
unless it is given `--yes` or `--json`.

| variable | use |
|---|---|
| `CRANNY_HOME` | the same as `--home` |
| `CRANNY_LOG` | `1` logs to standard error each step of a revocation, each uncommon path and why work is held up. A line has a time, fixed words, counts and the first digits of device ids: no file name, path, URL or key. While `cranny run` runs it does the work, so set it there |
| `CRANNY_PASSPHRASE` | the device's passphrase, where nobody can type it |
| `CRANNY_STORE_TOKEN`, `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` | a store's credential, read once when the store is added |
| `http_proxy`, `https_proxy`, `all_proxy` | proxies, SOCKS5 included. Those of `cranny run` apply while it runs |
";

fn describe(command: &clap::Command, name: &str, page: &mut String) {
    let mut help = command.clone().bin_name(name).disable_help_subcommand(true).term_width(100);
    let help = help.render_long_help().to_string();
    let help: Vec<_> = help.lines().map(str::trim_end).collect();
    page.push_str(&format!("\n## {name}\n\n```text\n{}\n```\n", help.join("\n")));
    for subcommand in command.get_subcommands().filter(|command| !command.is_hide_set()) {
        let subcommand = subcommand.clone().disable_help_flag(true);
        describe(&subcommand, &format!("{name} {}", subcommand.get_name()), page);
    }
}

#[test]
fn the_reference_matches_the_help() {
    let mut page = INTRODUCTION.to_owned();
    describe(&Cli::command(), "cranny", &mut page);
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/reference/commands.md");
    if std::env::var_os("CRANNY_WRITE_DOCS").is_some() {
        fs::write(&path, &page).unwrap();
    }
    let hint = "run `CRANNY_WRITE_DOCS=1 cargo test -p cranny reference`";
    assert!(
        fs::read_to_string(path).unwrap() == page,
        "docs/reference/commands.md is out of date: {hint}"
    );
}
