//! The X.509 name constraints of the authority that applications trust.
//!
//! `NODE_EXTRA_CA_CERTS` and `DENO_CERT` make a process trust an authority for every connection. Without constraints, the
//! holder of its key could impersonate any server to that process.

use std::net::IpAddr;

use ipnet::IpNet;
use rcgen::{CidrSubnet, GeneralSubtree, NameConstraints};
use rustls::pki_types::DnsName;
use x509_parser::extensions::GeneralName;
use x509_parser::pem::parse_x509_pem;

use crate::TransportError;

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

/// Returns the constraints on DNS names in `certificate_pem`, without those on IP addresses.
pub(crate) fn parse_dns_constraints(
    certificate_pem: &str,
) -> Result<Option<NameConstraints>, TransportError> {
    const FIELD: &str = "authority_pem";
    let (_, section) =
        parse_x509_pem(certificate_pem.as_bytes()).map_err(TransportError::map_credentials_error(FIELD))?;
    let certificate = section.parse_x509().map_err(TransportError::map_credentials_error(FIELD))?;
    let extension = certificate.name_constraints().map_err(TransportError::map_credentials_error(FIELD))?;
    Ok(extension.map(|extension| {
        let subtrees = extension.value.permitted_subtrees.iter().flatten();
        let dns_subtrees = subtrees.filter_map(|subtree| match subtree.base {
            GeneralName::DNSName(name) => Some(GeneralSubtree::DnsName(name.into())),
            _ => None,
        });
        NameConstraints { permitted_subtrees: dns_subtrees.collect(), excluded_subtrees: Vec::new() }
    }))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::ClusterAuthority;
    use crate::tls::is_valid_server_certificate;

    fn list_permitted_hosts<'a>(scope: &[&str], hosts: &[&'a str]) -> Vec<&'a str> {
        let scope: Vec<_> = scope.iter().map(ToString::to_string).collect();
        let authority = ClusterAuthority::generate_for_hosts(&scope).unwrap();
        let authority = ClusterAuthority::from_pem(&authority.to_pem()).unwrap();
        hosts.iter().copied().filter(|host| authority.permits_host(host).unwrap()).collect()
    }

    #[test]
    fn certificate_for_boringssl_constrains_only_dns_names() {
        let authority =
            ClusterAuthority::generate_for_hosts(&["db.example.com".into(), "10.0.0.1".into()]).unwrap();
        let authority_pem = authority.build_boringssl_certificate().unwrap();
        let is_valid = |host: &str| {
            let issued =
                authority.issue_server_certificate(vec![host.into()], Duration::from_hours(48)).unwrap();
            is_valid_server_certificate(&authority_pem, &issued.certificate_pem, host).unwrap()
        };
        let hosts = ["db.example.com", "example.com", "10.0.0.1", "203.0.113.7"];
        assert_eq!(hosts.map(is_valid), [true, false, true, true]);
    }

    /// A known issue: see `journal/bug-boringssl-authority-permits-any-address.md`.
    #[test]
    #[should_panic(expected = "is valid for a foreign address")]
    fn certificate_for_boringssl_is_invalid_for_a_foreign_address() {
        let authority = ClusterAuthority::generate_for_hosts(&["10.0.0.1".into()]).unwrap();
        let (authority_pem, host) = (authority.build_boringssl_certificate().unwrap(), "203.0.113.7");
        let issued = authority.issue_server_certificate(vec![host.into()], Duration::from_hours(48)).unwrap();
        let is_valid = is_valid_server_certificate(&authority_pem, &issued.certificate_pem, host).unwrap();
        assert!(!is_valid, "the authority is valid for a foreign address");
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
