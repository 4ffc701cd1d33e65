//! The certificates and admin token hashes of a node, which SIGHUP replaces.
//!
//! A reload reads, syncs and validates every file before it changes anything. So a damaged or half-copied set leaves the
//! previous one in use, and a set whose digest the node reports survives a power loss.
//! Established connections continue; later handshakes use the new certificates.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use kuroshio_catalog::ClusterSpec;
use kuroshio_transport::{GATEWAY_ALIAS, NodeCredentials};
use parking_lot::{Mutex, RwLock};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use x509_parser::extensions::GeneralName;

use crate::config::{ClientTlsConfig, NodeConfig};
use crate::file_sync::read_synced_file;
use crate::files::normalize_pem;
use crate::node::Node;

const DAY_S: i64 = 24 * 3600;
/// The remaining validity of a certificate below which the status has a warning.
const EXPIRY_WARNING_S: i64 = 30 * DAY_S;

/// Identifies a node's credentials, so that a rotation can tell whether the node has loaded them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialsDigest {
    /// The result of [`Self::hash_secrets`], which is the same on all nodes between the steps of a rotation.
    pub secrets: String,
    /// The same for the first authority and the active admin token alone. It is empty in the status of an earlier release.
    #[serde(default)]
    pub active_secrets: String,
    /// The hash of its certificate for other nodes.
    pub peer_certificate: String,
    /// The hash of its certificate for clients, unless they use plain text.
    pub client_certificate: Option<String>,
}

impl CredentialsDigest {
    /// Hashes the authorities and the admin tokens that a node accepts.
    pub fn hash_secrets(authority_pem: &str, spec: &ClusterSpec) -> String {
        let token_hashes = (spec.admin_token_hash, spec.standby_admin_token_hash);
        hex::encode(Sha256::digest(kuroshio_proto::codec::encode(&(authority_pem, token_hashes))))
    }

    /// Hashes the text of a certificate file.
    pub fn hash_certificate(pem: &str) -> String {
        hex::encode(Sha256::digest(pem))
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; the other algorithms are current")]
fn create_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

fn read_synced_pem(path: &Path) -> Result<String> {
    read_synced_file(path).map(|text| normalize_pem(&text))
}

/// Parses the certificate chain in the file at `path`, and returns it with the Unix time of its first expiry.
fn parse_chain(path: &Path, pem: &str) -> Result<(Vec<CertificateDer<'static>>, i64)> {
    let parse_pem = || {
        let chain: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
        let expiries =
            chain.iter().map(|der| Ok(x509_parser::parse_x509_certificate(der)?.1.validity().not_after));
        let first_expiry = expiries.collect::<Result<Vec<_>>>()?.into_iter().min();
        anyhow::Ok((chain, first_expiry.context("it has no CERTIFICATE section")?.timestamp()))
    };
    parse_pem().with_context(|| format!("{} is invalid", path.display()))
}

/// A gateway's key with its certificates.
#[derive(Debug)]
struct ClientKey {
    default: Arc<CertifiedKey>,
    /// For the clients that request [`GATEWAY_ALIAS`].
    alias: Option<Arc<CertifiedKey>>,
}

fn is_alias_certificate(der: &CertificateDer<'_>) -> bool {
    x509_parser::parse_x509_certificate(der).is_ok_and(|(_, certificate)| {
        let names = certificate.subject_alternative_name().ok().flatten();
        names.is_some_and(|names| names.value.general_names == [GeneralName::DNSName(GATEWAY_ALIAS)])
    })
}

/// Returns the key with the hash of its certificates, and the Unix time of their first expiry.
fn load_client_key(config: &ClientTlsConfig) -> Result<((ClientKey, String), i64)> {
    let ClientTlsConfig { certificate_file, key_file } = config;
    let pem = read_synced_pem(certificate_file)?;
    let (mut chain, expiry_s) = parse_chain(certificate_file, &pem)?;
    let alias_certificate = chain.extract_if(1.., |der| is_alias_certificate(der)).next();
    let key = PrivateKeyDer::from_pem_slice(read_synced_pem(key_file)?.as_bytes())
        .with_context(|| format!("cannot read {}", key_file.display()))?;
    let key = CertifiedKey::from_der(chain, key, &create_provider())
        .context("certificate_file and key_file do not form a valid pair")?;
    let alias = alias_certificate.map(|der| Arc::new(CertifiedKey::new(vec![der], key.key.clone())));
    Ok(((ClientKey { default: Arc::new(key), alias }, CredentialsDigest::hash_certificate(&pem)), expiry_s))
}

/// Refuses a certificate that is expired or not valid yet.
fn require_current_certificate(certificate: &CertificateDer<'_>) -> Result<()> {
    let validity = x509_parser::parse_x509_certificate(certificate)?.1.validity().clone();
    ensure!(
        validity.is_valid(),
        "certificate_file is valid only from {} to {}",
        validity.not_before,
        validity.not_after
    );
    Ok(())
}

#[derive(Debug)]
struct Certificates {
    peer: NodeCredentials,
    digest: CredentialsDigest,
    client_key: Option<ClientKey>,
    /// The certificate of each section of the configuration, with the Unix time at which its chain expires.
    sections: Vec<(&'static str, CertificateDer<'static>, i64)>,
}

impl Certificates {
    fn load_files(config: &NodeConfig, spec: &ClusterSpec) -> Result<Self> {
        let files = &config.peer_tls;
        let load_peer_credentials = || {
            let [authority_pem, certificate_pem, key_pem] =
                [&files.authority_file, &files.certificate_file, &files.key_file]
                    .map(|path| read_synced_pem(path));
            let peer = NodeCredentials {
                authority_pem: authority_pem?,
                certificate_pem: certificate_pem?,
                key_pem: key_pem?,
            };
            anyhow::Ok((parse_chain(&files.certificate_file, &peer.certificate_pem)?, peer))
        };
        let ((peer_chain, peer_expiry_s), peer) = load_peer_credentials().context("[peer_tls] is invalid")?;
        let client = config.client_tls.as_ref().map(load_client_key).transpose();
        let (client, client_expiry_s) = client.context("[client_tls] is invalid")?.unzip();
        let (client_key, client_certificate) = client.unzip();
        let mut sections = vec![("peer_tls", peer_chain[0].clone(), peer_expiry_s)];
        if let Some((key, expiry_s)) = client_key.as_ref().zip(client_expiry_s) {
            sections.push(("client_tls", key.default.cert[0].clone(), expiry_s));
        }
        let first_authority_pem = peer.authority_pem.split_inclusive("-----END CERTIFICATE-----\n").next();
        let active_spec = ClusterSpec { standby_admin_token_hash: None, ..spec.clone() };
        let digest = CredentialsDigest {
            active_secrets: CredentialsDigest::hash_secrets(
                first_authority_pem.unwrap_or_default(),
                &active_spec,
            ),
            secrets: CredentialsDigest::hash_secrets(&peer.authority_pem, spec),
            peer_certificate: CredentialsDigest::hash_certificate(&peer.certificate_pem),
            client_certificate,
        };
        Ok(Self { peer, digest, client_key, sections })
    }
}

#[derive(Debug)]
pub(crate) struct Credentials {
    certificates: RwLock<Certificates>,
    /// The failure of the latest reload.
    reload_error: Mutex<Option<String>>,
}

impl Credentials {
    pub fn load_files(config: &NodeConfig, spec: &ClusterSpec) -> Result<Arc<Self>> {
        let certificates = Certificates::load_files(config, spec)?;
        // A start has no previous set to keep. A refusal would stop the node's replicas, possibly only for its wrong clock.
        for (section, certificate, _) in &certificates.sections {
            if let Err(error) = require_current_certificate(certificate) {
                tracing::warn!(section, %error, "starting with a certificate that is not valid now");
            }
        }
        Ok(Arc::new(Self { certificates: RwLock::new(certificates), reload_error: None.into() }))
    }

    pub fn get_peer_credentials(&self) -> NodeCredentials {
        self.certificates.read().peer.clone()
    }

    /// Returns the TLS settings toward clients, or `None` if they use plain text.
    pub fn build_server_config(self: &Arc<Self>) -> Result<Option<Arc<rustls::ServerConfig>>> {
        let builder = rustls::ServerConfig::builder_with_provider(Arc::new(create_provider()));
        let config = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        let has_client_key = self.certificates.read().client_key.is_some();
        Ok(has_client_key.then(|| Arc::new(config.with_cert_resolver(self.clone()))))
    }

    pub fn get_digest(&self) -> CredentialsDigest {
        self.certificates.read().digest.clone()
    }

    pub fn list_expiries(&self) -> Vec<(&'static str, i64)> {
        self.certificates.read().sections.iter().map(|&(section, _, expiry_s)| (section, expiry_s)).collect()
    }

    pub fn has_reload_failed(&self) -> bool {
        self.reload_error.lock().is_some()
    }

    pub fn list_warnings(&self, now_ms: u64) -> Vec<String> {
        let describe_expiry = |(section, expiry_s): (&str, i64)| match expiry_s - (now_ms / 1000) as i64 {
            ..=0 => Some(format!("the certificate of [{section}] has expired")),
            remaining_s @ 1..EXPIRY_WARNING_S => {
                Some(format!("the certificate of [{section}] expires in {} days", remaining_s / DAY_S))
            }
            _ => None,
        };
        let reload_error = self.reload_error.lock().clone();
        let expiries = self.list_expiries().into_iter().filter_map(describe_expiry);
        expiries.chain(reload_error.map(|error| format!("the last reload failed: {error}"))).collect()
    }
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let certificates = self.certificates.read();
        let ClientKey { default, alias } = certificates.client_key.as_ref()?;
        Some(alias.as_ref().filter(|_| hello.server_name() == Some(GATEWAY_ALIAS)).unwrap_or(default).clone())
    }
}

impl Node {
    /// Reads the certificates and the admin token hashes again.
    pub(crate) async fn reload_credentials(&self) {
        let node = self.share_node();
        let result = tokio::task::spawn_blocking(move || node.replace_credentials()).await;
        let error = result.unwrap_or_else(|error| Err(error.into())).err().map(|error| format!("{error:#}"));
        match &error {
            None => tracing::info!("reloaded the certificates and the admin token"),
            Some(error) => tracing::error!(error, "keeping the previous certificates and admin token"),
        }
        *self.credentials.reload_error.lock() = error;
    }

    fn replace_credentials(&self) -> Result<()> {
        let spec = self.config.load_spec()?;
        let certificates = Certificates::load_files(&self.config, &spec)?;
        for ((section, previous, _), (_, next, _)) in
            self.credentials.certificates.read().sections.iter().zip(&certificates.sections)
        {
            // An unchanged certificate must not block the other files.
            if next != previous {
                require_current_certificate(next).with_context(|| format!("[{section}] is invalid"))?;
            }
        }
        let transport = self.get_transport();
        transport
            .set_credentials(certificates.peer.clone())
            .map_err(|error| anyhow!("[peer_tls] is invalid: {error}"))?;
        self.get_catalog().set_admin_tokens(&spec);
        *self.credentials.certificates.write() = certificates;
        Ok(())
    }
}
