//! Makes rclone use this device's proxy, or else refuses to start it.

use std::collections::BTreeMap;

use hyper_util::client::proxy::matcher::Matcher;
use url::{Host, Url};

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

/// What rclone shows in place of a setting that it takes for private.
const HIDDEN: &str = "XXX";

/// How to start rclone.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Route {
    /// Settings to put after the remote's name, where they override its own.
    pub overrides: &'static str,
    /// An rclone that is too old for this option fails, where it would ignore a variable.
    pub option: Option<String>,
    pub variables: BTreeMap<String, String>,
}

/// The route to a remote of `kind` at `endpoint`, given the proxy variables by their lower-case names.
pub(super) fn route(
    kind: &str,
    endpoint: Option<&str>,
    settings: &BTreeMap<String, String>,
) -> Result<Route, String> {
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
    let for_all = http.clone().filter(|_| http == https && exempt.is_none());
    let for_local = || proxy_of_local(endpoint?, [&http, &https], exempt);
    if let Some(url) = for_all.or_else(for_local) {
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

/// Which of the proxies for `http` and `https` is due for an endpoint that is, or may be, on this machine.
fn proxy_of_local(
    endpoint: &str,
    [http, https]: [&Option<String>; 2],
    exempt: Option<&String>,
) -> Option<String> {
    let text =
        if endpoint.contains("://") { endpoint.into() } else { format!("https://{endpoint}") };
    let Some(url) = Url::parse(&text).ok().filter(|_| endpoint != HIDDEN) else {
        return https.clone().or(http.clone());
    };
    let is_local = match url.host()? {
        Host::Domain(name) => name == "localhost",
        Host::Ipv4(address) => address.is_loopback(),
        Host::Ipv6(address) => address.to_canonical().is_loopback(),
    };
    let proxy = if url.scheme() == "http" { http } else { https }.clone()?;
    let rules =
        Matcher::builder().all(proxy.clone()).no(exempt.cloned().unwrap_or_default()).build_lossy();
    let is_exempt = url.as_str().parse().is_ok_and(|uri| rules.intercept(&uri).is_none());
    (is_local && !is_exempt).then_some(proxy)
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
        route(kind, None, &[("all_proxy".into(), proxy.into())].into())
    }

    #[test]
    fn every_spelling_of_every_variable_names_the_proxy() {
        let variables = through("dropbox", "socks5h://tor.test:9050").unwrap().variables;
        for name in ["http_proxy", "https_proxy", "HTTP_PROXY", "HTTPS_PROXY"] {
            assert_eq!(variables[name], "socks5://tor.test:9050");
        }
    }

    #[test]
    fn a_remote_on_this_machine_goes_by_the_same_rules_as_any_store() {
        let is_forced = |endpoint, exempt: &str| {
            let settings = [("http_proxy", "http://proxy.test"), ("no_proxy", exempt)];
            let settings = settings.map(|(name, value)| (name.into(), value.into())).into();
            let route = route("webdav", Some(endpoint), &settings).unwrap();
            route.variables.contains_key("RCLONE_HTTP_PROXY")
        };
        for endpoint in ["http://127.0.0.1:80/dav", "http://LOCALHOST", "http://[::1]:80", HIDDEN] {
            assert!(is_forced(endpoint, "nas.test"), "{endpoint}");
        }
        assert!(!is_forced("http://127.0.0.1:80/dav", "127.0.0.1"));
        assert!(!is_forced("https://127.0.0.1/dav", "nas.test"));
        assert!(!is_forced("http://nas.test/dav", "nas.test"));
    }

    #[test]
    fn what_could_go_around_the_proxy_is_refused() {
        for kind in ["ftp", "smb", "crypt", "alias", "storj", ""] {
            assert!(through(kind, "socks5://tor.test").is_err(), "{kind}");
            assert_eq!(route(kind, None, &BTreeMap::new()), Ok(Route::default()));
        }
        for proxy in ["socks4://tor.test", "http://[", "socks5://"] {
            assert!(through("drive", proxy).is_err(), "{proxy}");
        }
        assert!(through("sftp", "socks5://ana:hush@tor.test").is_err());
    }
}
