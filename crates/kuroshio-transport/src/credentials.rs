//! The cluster's certificate authority and the node certificates that it issues.
//!
//! A node certificate has one subject alternative name, `node-INDEX.region-REGION.kuroshio.internal`,
//! which binds it to a `NodeId`. It is valid for both client and server authentication.

use std::fmt;

use kuroshio_proto::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};

use crate::TransportError;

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

/// The certificate authority of one cluster. Its private key can admit any node.
pub struct ClusterAuthority {
    certificate_pem: String,
    key: KeyPair,
}

impl ClusterAuthority {
    /// Creates an authority with a new ECDSA P-256 key.
    pub fn generate() -> Result<Self, TransportError> {
        let key = KeyPair::generate()?;
        let certificate_pem = build_authority_parameters().self_signed(&key)?.pem();
        Ok(Self { certificate_pem, key })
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

    /// Creates a new key and a certificate that proves the identity `node`.
    pub fn issue_node_credentials(&self, node: NodeId) -> Result<NodeCredentials, TransportError> {
        let name = format_certificate_name(node);
        let mut parameters = CertificateParams::new([name.clone()])?;
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let certificate =
            parameters.signed_by(&key, &Issuer::new(build_authority_parameters(), &self.key))?;
        Ok(NodeCredentials {
            authority_pem: self.certificate_pem.clone(),
            certificate_pem: certificate.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

/// Returns the DNS name in the certificate of `node`.
pub(crate) fn format_certificate_name(node: NodeId) -> String {
    format!("node-{}.region-{}.kuroshio.internal", node.get_index(), node.get_region().0)
}

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Kuroshio cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
