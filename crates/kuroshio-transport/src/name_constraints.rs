//! The X.509 name constraints of the authority that applications trust.
//!
//! `NODE_EXTRA_CA_CERTS` and `DENO_CERT` make a process trust an authority for every connection. Without constraints, the
//! holder of its key could impersonate any server to that process.

use std::net::IpAddr;

use ipnet::IpNet;
use rcgen::{CidrSubnet, GeneralSubtree, NameConstraints};
use rustls::pki_types::DnsName;

use crate::TransportError;

/// The only name in a gateway's second certificate, which every authority permits. Under a constraint on IP addresses,
/// BoringSSL refuses each certificate that names one. Its clients request this name instead.
pub const GATEWAY_ALIAS: &str = "gateway.kuroshio.invalid";

/// An address in one of these networks permits the whole network, because a replacement machine gets another address in it.
const PRIVATE_NETWORKS: [&str; 5] =
    ["10.0.0.0/8", "127.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7"];

fn build_subtree(host: &str) -> Result<GeneralSubtree, TransportError> {
    let widen_address = |address: IpAddr| {
        let mut networks =
            PRIVATE_NETWORKS.iter().map(|text| text.parse::<IpNet>().expect("a valid constant"));
        networks.find(|network| network.contains(&address)).unwrap_or(address.into())
    };
    match host.parse().map(widen_address).or_else(|_| host.parse::<IpNet>()) {
        Ok(network) => Ok(GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(
            network.network(),
            network.prefix_len(),
        ))),
        Err(_) if DnsName::try_from(host).is_ok() => {
            Ok(GeneralSubtree::DnsName(host.trim_end_matches('.').into()))
        }
        Err(_) => Err(TransportError::InvalidConfig {
            field: "a permitted host",
            value: format!("{host:?}"),
            expected: "a DNS name, an IP address or a network such as 203.0.113.0/24",
        }),
    }
}

/// Permits `hosts` alone. Each is an IP address, a network, or a DNS name, which includes its subdomains.
pub(crate) fn build_name_constraints(hosts: &[String]) -> Result<NameConstraints, TransportError> {
    // A type of name without any subtree would be unconstrained, so each starts with one that matches no server.
    let mut permitted_subtrees = vec![build_subtree("invalid")?, build_subtree("0.0.0.0")?];
    for host in hosts {
        let subtree = build_subtree(host)?;
        let is_subdomain =
            |parent: &String| host.strip_suffix(parent).is_some_and(|labels| labels.ends_with('.'));
        let is_covered = matches!(subtree, GeneralSubtree::DnsName(_)) && hosts.iter().any(is_subdomain);
        if !is_covered && !permitted_subtrees.contains(&subtree) {
            permitted_subtrees.push(subtree);
        }
    }
    Ok(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() })
}

#[cfg(test)]
mod tests {
    use crate::ClusterAuthority;

    fn list_permitted_hosts<'a>(scope: &[&str], hosts: &[&'a str]) -> Vec<&'a str> {
        let scope: Vec<_> = scope.iter().map(ToString::to_string).collect();
        let authority = ClusterAuthority::generate_for_hosts(&scope).unwrap();
        let authority = ClusterAuthority::from_pem(&authority.to_pem()).unwrap();
        hosts.iter().copied().filter(|host| authority.permits_host(host).unwrap()).collect()
    }

    #[test]
    fn certificate_is_valid_for_a_host_with_a_trailing_dot() {
        let hosts = ["db.example.com.", "a.db.example.com.", "db.example.com", "example.com."];
        for scope in ["db.example.com.", "db.example.com"] {
            assert_eq!(list_permitted_hosts(&[scope], &hosts), hosts[..3]);
        }
    }

    #[test]
    fn authority_is_valid_only_for_its_hosts() {
        let hosts = [
            "db.example.com",
            "a.db.example.com",
            "example.com",
            "10.9.9.9",
            "203.0.113.7",
            "203.0.113.8",
            "::1",
        ];
        assert_eq!(list_permitted_hosts(&["b.db.example.com", "db.example.com"], &hosts), hosts[..2]);
        assert_eq!(list_permitted_hosts(&["10.0.0.1", "203.0.113.7"], &hosts), hosts[3..5]);
        assert_eq!(list_permitted_hosts(&["203.0.113.0/24", "::1"], &hosts), hosts[4..]);
        assert!(ClusterAuthority::generate_for_hosts(&["*.example.com".into()]).is_err());
    }
}
