//! Makes rclone use this device's proxy, or else refuses to start it.

use std::collections::BTreeMap;

use url::Url;

/// The kinds of remote that send everything through rclone's own HTTP client, or nothing at all. A
/// kind that wraps another remote is not among them, since that one could be anything.
const HTTP_KINDS: [&str; 15] = [
    "b2",
    "box",
    "drive",
    "dropbox",
    "google cloud storage",
    "hidrive",
    "jottacloud",
    "koofr",
    "local",
    "onedrive",
    "pcloud",
    "s3",
    "seafile",
    "webdav",
    "yandex",
];

/// How to start rclone.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Route {
    /// Settings to put after the remote's name, where they override its own.
    pub overrides: &'static str,
    /// An rclone that is too old for this option fails, where it would ignore a variable.
    pub option: Option<String>,
    pub variables: BTreeMap<String, String>,
}

/// The route to a remote of `kind`, given the proxy variables by their lower-case names.
pub(super) fn route(kind: &str, settings: &BTreeMap<String, String>) -> Result<Route, String> {
    let (mut route, exempt) = (Route::default(), settings.get("no_proxy"));
    if settings.is_empty() || exempt.is_some_and(|hosts| hosts.trim() == "*") {
        return Ok(route);
    }
    let proxy = |names: &[&str]| {
        names.iter().find_map(|name| settings.get(*name)).map(|text| parse(text)).transpose()
    };
    // rclone does not read `all_proxy`, and prefers a variable in capitals.
    let [http, https] = ["http_proxy", "https_proxy"].map(|name| proxy(&[name, "all_proxy"]));
    let (http, https) = (http?.map(String::from), https?.map(String::from));
    // Go's client otherwise passes the proxy by for this machine's own names.
    if let Some(url) = http.clone().filter(|_| http == https && exempt.is_none()) {
        route.variables.insert("RCLONE_HTTP_PROXY".into(), url);
    }
    for (name, value) in
        [("http_proxy", http), ("https_proxy", https), ("no_proxy", exempt.cloned())]
    {
        let names = [name.to_owned(), name.to_uppercase()];
        route.variables.extend(names.map(|name| (name, value.clone().unwrap_or_default())));
    }
    if HTTP_KINDS.contains(&kind) {
        return Ok(route);
    }
    let url = proxy(&["all_proxy", "https_proxy", "http_proxy"])?;
    // Other users of this machine could read a password in an option.
    let url =
        url.filter(|url| kind == "sftp" && url.username().is_empty() && url.password().is_none());
    let Some(url) = url else {
        return Err(format!(
            "rclone might go around the proxy to reach a remote of the type {kind:?}: use another \
             kind of store"
        ));
    };
    // An external ssh, or a proxy in the remote's own settings, would not heed the option.
    (route.overrides, route.option) = match (url.scheme(), url.host_str().unwrap_or_default()) {
        ("socks5", host) => {
            let port = url.port().unwrap_or(1080);
            (",ssh='',http_proxy=''", Some(format!("--sftp-socks-proxy={host}:{port}")))
        }
        _ => (",ssh='',socks_proxy=''", Some(format!("--sftp-http-proxy={url}"))),
    };
    Ok(route)
}

/// rclone connects directly if it cannot make sense of a proxy's URL.
fn parse(text: &str) -> Result<Url, String> {
    let text = match text.split_once("://") {
        None => format!("http://{text}"),
        // rclone has the proxy resolve names under either scheme.
        Some(("socks5h", rest)) => format!("socks5://{rest}"),
        Some(_) => text.to_owned(),
    };
    let is_usable =
        |url: &Url| ["http", "https", "socks5"].contains(&url.scheme()) && url.has_host();
    let url = Url::parse(&text).ok().filter(is_usable);
    url.ok_or_else(|| "a proxy variable is not the URL of an HTTP or SOCKS5 proxy".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn through(kind: &str, proxy: &str) -> Result<Route, String> {
        route(kind, &[("all_proxy".into(), proxy.into())].into())
    }

    #[test]
    fn every_spelling_of_every_variable_names_the_proxy() {
        let variables = through("dropbox", "socks5h://tor.test:9050").unwrap().variables;
        for name in ["http_proxy", "https_proxy", "HTTP_PROXY", "HTTPS_PROXY"] {
            assert_eq!(variables[name], "socks5://tor.test:9050");
        }
    }

    #[test]
    fn what_could_go_around_the_proxy_is_refused() {
        for kind in ["ftp", "smb", "crypt", "alias", "storj", ""] {
            assert!(through(kind, "socks5://tor.test").is_err(), "{kind}");
            assert_eq!(route(kind, &BTreeMap::new()), Ok(Route::default()));
        }
        for proxy in ["socks4://tor.test", "http://[", "socks5://"] {
            assert!(through("drive", proxy).is_err(), "{proxy}");
        }
        assert!(through("sftp", "socks5://ana:hush@tor.test").is_err());
    }
}
