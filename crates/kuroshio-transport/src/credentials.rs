//! The cluster's certificate authority and the node certificates that it issues.
//!
//! A node certificate has one subject alternative name, `node-INDEX.region-REGION.kuroshio.internal`,
//! which binds it to a `NodeId`. It is valid for both client and server authentication. It does not
//! expire: a node that has left is refused by its id, and an expiry would stop the whole cluster at once.

use std::fmt;
use std::time::{Duration, SystemTime};

use kuroshio_proto::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, NameConstraints,
};
use serde::{Deserialize, Serialize};

use crate::TransportError;
use crate::name_constraints::{GATEWAY_ALIAS, build_name_constraints};
use crate::tls::is_valid_server_certificate;

const AUTHORITY_NAME_PREFIX: &str = "Kuroshio authority ";
/// The time by which a server certificate is backdated, for clients whose clock is slow.
const BACKDATING_TIME: Duration = Duration::from_secs(24 * 3600);

/// The PEM documents with which a node authenticates itself and its peers.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCredentials {
    /// The trusted authority certificates. It holds several while the authority is being rotated.
    pub authority_pem: String,
    /// The node's certificate chain.
    pub certificate_pem: String,
    /// The node's private key.
    pub key_pem: String,
}

/// Omits the private key, so that a logged configuration does not disclose it.
impl fmt::Debug for NodeCredentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("NodeCredentials")
            .field("certificate_pem", &self.certificate_pem)
            .finish_non_exhaustive()
    }
}

/// A certificate and its private key.
pub struct IssuedCertificate {
    /// The certificate.
    pub certificate_pem: String,
    /// The private key.
    pub key_pem: String,
}

/// A certificate authority of one cluster. If the nodes trust it, its private key can admit any node.
pub struct ClusterAuthority {
    certificate_pem: String,
    key: KeyPair,
}

impl ClusterAuthority {
    /// Creates an authority with a new ECDSA P-256 key.
    pub fn generate() -> Result<Self, TransportError> {
        Self::generate_with_constraints(None)
    }

    /// Creates an authority whose certificates are valid only for `hosts`: DNS names with their subdomains, networks,
    /// and IP addresses. A private address stands for its whole private network.
    pub fn generate_for_hosts(hosts: &[String]) -> Result<Self, TransportError> {
        Self::generate_with_constraints(Some(build_name_constraints(hosts)?))
    }

    fn generate_with_constraints(name_constraints: Option<NameConstraints>) -> Result<Self, TransportError> {
        let key = generate_key()?;
        let mut parameters = build_authority_parameters(&key);
        parameters.name_constraints = name_constraints;
        Ok(Self { certificate_pem: parameters.self_signed(&key)?.pem(), key })
    }

    /// Returns whether a client accepts this authority's certificate for `host`.
    pub fn permits_host(&self, host: &str) -> Result<bool, TransportError> {
        let issued = self.issue_server_certificate(vec![host.into()], 2 * BACKDATING_TIME)?;
        is_valid_server_certificate(&self.certificate_pem, &issued.certificate_pem, host)
    }

    /// Parses the output of [`Self::to_pem`].
    pub fn from_pem(authority_pem: &str) -> Result<Self, TransportError> {
        const FIELD: &str = "authority_pem";
        let sections =
            pem::parse_many(authority_pem).map_err(TransportError::map_credentials_error(FIELD))?;
        let find_section = |tag: &str| {
            let section = sections.iter().find(|section| section.tag() == tag);
            let format = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
            section.map(|section| pem::encode_config(section, format)).ok_or_else(|| {
                TransportError::InvalidCredentials { field: FIELD, reason: format!("no {tag} section") }
            })
        };
        let key = KeyPair::from_pem(&find_section("PRIVATE KEY")?)
            .map_err(TransportError::map_credentials_error(FIELD))?;
        Ok(Self { certificate_pem: find_section("CERTIFICATE")?, key })
    }

    /// Returns the certificate followed by the private key. The result is a secret.
    pub fn to_pem(&self) -> String {
        format!("{}{}", self.certificate_pem, self.key.serialize_pem())
    }

    /// Returns the certificate alone.
    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Creates a new key and a certificate that proves the identity `node`.
    pub fn issue_node_credentials(&self, node: NodeId) -> Result<NodeCredentials, TransportError> {
        let name = format_certificate_name(node);
        let mut parameters = CertificateParams::new([name.clone()])?;
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key()?;
        let (certificate_pem, key_pem) = (self.sign_certificate(parameters, &key)?, key.serialize_pem());
        Ok(NodeCredentials { authority_pem: self.certificate_pem.clone(), certificate_pem, key_pem })
    }

    /// Creates a new key and a TLS server certificate for `hosts`, which are DNS names or IP addresses. A
    /// certificate of the same key for [`GATEWAY_ALIAS`] follows it.
    pub fn issue_server_certificate(
        &self,
        hosts: Vec<String>,
        lifetime: Duration,
    ) -> Result<IssuedCertificate, TransportError> {
        // A name in a certificate is never absolute, and matches the host with or without its trailing dot.
        let hosts: Vec<_> = hosts.iter().map(|host| host.trim_end_matches('.').to_owned()).collect();
        let (key, mut certificate_pem) = (generate_key()?, String::new());
        for names in [hosts, vec![GATEWAY_ALIAS.into()]] {
            let mut parameters = CertificateParams::new(names)?;
            parameters.distinguished_name.push(DnType::CommonName, "Kuroshio gateway");
            parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
            parameters.not_before = (SystemTime::now() - BACKDATING_TIME).into();
            parameters.not_after = parameters.not_before + lifetime;
            // The default follows from the key, which both certificates have.
            parameters.serial_number = Some(rand::random::<u64>().into());
            certificate_pem += &self.sign_certificate(parameters, &key)?;
        }
        Ok(IssuedCertificate { certificate_pem, key_pem: key.serialize_pem() })
    }

    fn sign_certificate(
        &self,
        mut parameters: CertificateParams,
        key: &KeyPair,
    ) -> Result<String, TransportError> {
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(build_authority_parameters(&self.key), &self.key);
        Ok(parameters.signed_by(key, &issuer)?.pem())
    }
}

/// Returns a P-256 key. With P-384, the default of `rcgen`, handshakes take most of a small node's CPU time at startup.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Returns the DNS name in the certificate of `node`.
pub(crate) fn format_certificate_name(node: NodeId) -> String {
    format!("node-{}.region-{}.kuroshio.internal", node.get_index(), node.get_region().0)
}

/// Returns the sections of `bundle_pem`, except the certificates that a [`ClusterAuthority`] has generated for itself.
pub fn list_external_authorities(bundle_pem: &str) -> Result<Vec<String>, TransportError> {
    let mut sections =
        pem::parse_many(bundle_pem).map_err(TransportError::map_credentials_error("authority_pem"))?;
    sections.retain(|section| {
        !x509_parser::parse_x509_certificate(section.contents())
            .is_ok_and(|(_, certificate)| certificate.subject().to_string().contains(AUTHORITY_NAME_PREFIX))
    });
    Ok(sections.iter().map(pem::encode).collect())
}

/// The name depends on `key`, so that a verifier that trusts several authorities selects the right one.
fn build_authority_parameters(key: &KeyPair) -> CertificateParams {
    let key_suffix = key.public_key_raw().last_chunk().map_or(0, |suffix| u64::from_be_bytes(*suffix));
    let mut parameters = CertificateParams::default();
    parameters
        .distinguished_name
        .push(DnType::CommonName, format!("{AUTHORITY_NAME_PREFIX}{key_suffix:016x}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn authority_and_node_keys_are_p256() {
        let authority = ClusterAuthority::generate().unwrap();
        let node_key =
            KeyPair::from_pem(&authority.issue_node_credentials(NodeId(0)).unwrap().key_pem).unwrap();
        assert_eq!([authority.key.algorithm(), node_key.algorithm()], [&rcgen::PKCS_ECDSA_P256_SHA256; 2]);
    }
}
