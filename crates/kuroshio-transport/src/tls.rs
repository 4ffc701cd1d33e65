//! Mutual TLS 1.3, shared by TCP and QUIC.
//!
//! The initiator verifies that the acceptor's certificate names the node that it dialed. It also states
//! its own `NodeId`, which the acceptor verifies against the client certificate. ALPN carries the
//! protocol versions, so the handshake fails between nodes without a common version.

use std::sync::Arc;

use kuroshio_proto::{NodeId, ProtocolVersion};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::cipher_suite;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::credentials::format_certificate_name;
use crate::error::ConnectionError;
use crate::{NodeCredentials, TransportError};

/// The TLS configurations derived from one set of credentials.
#[derive(Clone)]
pub(crate) struct TlsConfigs {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub protocol_versions: Vec<ProtocolVersion>,
    roots: Arc<RootCertStore>,
}

impl TlsConfigs {
    /// Fails unless the certificate matches the key, was issued by the authority and names `node`.
    pub fn new(
        node: NodeId,
        credentials: &NodeCredentials,
        protocol_versions: Vec<ProtocolVersion>,
    ) -> Result<Self, TransportError> {
        let (provider, roots) = (create_provider(), parse_roots(&credentials.authority_pem)?);
        let chain = parse_certificates("certificate_pem", &credentials.certificate_pem)?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key_pem.as_bytes())
            .map_err(TransportError::map_credentials_error("key_pem"))?;

        let server_verifier = build_server_verifier(roots.clone())?;
        let client_verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(TransportError::map_credentials_error("authority_pem"))?;
        server_verifier
            .verify_server_cert(&chain[0], &chain[1..], &build_server_name(node), &[], UnixTime::now())
            .map_err(TransportError::map_credentials_error("certificate_pem"))?;

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .with_webpki_verifier(server_verifier)
            .with_client_auth_cert(chain.clone(), key.clone_key())
            .map_err(TransportError::map_credentials_error("key_pem"))?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .with_client_cert_verifier(client_verifier)
            .with_single_cert(chain, key)
            .map_err(TransportError::map_credentials_error("key_pem"))?;
        // Without resumption, every connection verifies the current certificates.
        client.resumption = Resumption::disabled();
        server.send_tls13_tickets = 0;
        let mut configs =
            Self { client: Arc::new(client), server: Arc::new(server), protocol_versions: Vec::new(), roots };
        configs.set_protocol_versions(protocol_versions);
        Ok(configs)
    }

    /// Returns whether it trusts every authority of `other`.
    pub fn contains_authorities(&self, other: &Self) -> bool {
        other.roots.roots.iter().all(|root| self.roots.roots.contains(root))
    }

    pub fn set_protocol_versions(&mut self, versions: Vec<ProtocolVersion>) {
        let names: Vec<_> =
            versions.iter().map(|version| format!("kuroshio/{version}").into_bytes()).collect();
        Arc::make_mut(&mut self.client).alpn_protocols = names.clone();
        Arc::make_mut(&mut self.server).alpn_protocols = names;
        self.protocol_versions = versions;
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; the other algorithms are current")]
fn create_provider() -> Arc<CryptoProvider> {
    let cipher_suites =
        vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    Arc::new(CryptoProvider { cipher_suites, ..rustls::crypto::ring::default_provider() })
}

fn parse_roots(authority_pem: &str) -> Result<Arc<RootCertStore>, TransportError> {
    let mut roots = RootCertStore::empty();
    for authority in parse_certificates("authority_pem", authority_pem)? {
        roots.add(authority).map_err(TransportError::map_credentials_error("authority_pem"))?;
    }
    Ok(Arc::new(roots))
}

fn build_server_verifier(roots: Arc<RootCertStore>) -> Result<Arc<WebPkiServerVerifier>, TransportError> {
    WebPkiServerVerifier::builder_with_provider(roots, create_provider())
        .build()
        .map_err(TransportError::map_credentials_error("authority_pem"))
}

/// Returns whether a client that trusts `authority_pem` accepts `certificate_pem` from `host`.
pub(crate) fn is_valid_server_certificate(
    authority_pem: &str,
    certificate_pem: &str,
    host: &str,
) -> Result<bool, TransportError> {
    let name = ServerName::try_from(host).map_err(TransportError::map_credentials_error("host"))?;
    let chain = parse_certificates("certificate_pem", certificate_pem)?;
    let verifier = build_server_verifier(parse_roots(authority_pem)?)?;
    Ok(verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now()).is_ok())
}

/// Returns at least one certificate.
fn parse_certificates(
    field: &'static str,
    pem: &str,
) -> Result<Vec<CertificateDer<'static>>, TransportError> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(TransportError::map_credentials_error(field))?;
    if certificates.is_empty() {
        return Err(TransportError::InvalidCredentials { field, reason: "no CERTIFICATE section".into() });
    }
    Ok(certificates)
}

/// Returns the name that the certificate of `node` must contain.
pub(crate) fn build_server_name(node: NodeId) -> ServerName<'static> {
    format_certificate_name(node).try_into().expect("a certificate name is a valid DNS name")
}

/// Verifies that `chain`, whose signatures the handshake has verified, was issued for `node`.
pub(crate) fn verify_node(chain: Option<&[CertificateDer<'_>]>, node: NodeId) -> Result<(), ConnectionError> {
    chain
        .and_then(<[_]>::first)
        .and_then(|certificate| ParsedCertificate::try_from(certificate).ok())
        .and_then(|certificate| verify_server_name(&certificate, &build_server_name(node)).ok())
        .ok_or(ConnectionError::WrongNode(node))
}
