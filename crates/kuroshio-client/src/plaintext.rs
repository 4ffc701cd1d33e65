//! The rule that keeps a token from crossing a network unencrypted.

use std::net::IpAddr;

use tonic::transport::Uri;

/// Returns whether `url` has the scheme `http` and a host other than this machine.
pub fn is_remote_plaintext_url(url: &str) -> bool {
    let is_loopback = |host: &str| match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => address.to_canonical().is_loopback(),
        Err(_) => host.eq_ignore_ascii_case("localhost"),
    };
    let is_plaintext = url.trim_start().get(..5).is_some_and(|scheme| scheme.eq_ignore_ascii_case("http:"));
    is_plaintext && !url.parse::<Uri>().is_ok_and(|uri| uri.host().is_some_and(is_loopback))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_hosts_and_tls_are_safe() {
        for url in [
            "http://127.0.0.1:1",
            "http://127.8.0.9",
            "http://[::1]:1",
            "http://LOCALHOST/",
            "https://a.test",
        ] {
            assert!(!is_remote_plaintext_url(url), "{url}");
        }
        for url in [
            "http://192.0.2.1:1",
            "HTTP://a.test",
            " http://a.test",
            "http://127.0.0.1.a.test",
            "http://localhost@a.test",
            "http://[2001:db8::1]",
        ] {
            assert!(is_remote_plaintext_url(url), "{url}");
        }
    }
}
