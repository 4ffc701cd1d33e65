//! Errors of the public API and of a single connection.

use std::io;
use std::net::SocketAddr;

use kuroshio_proto::NodeId;

use crate::MAX_MESSAGE_BYTES;

/// The reason that a transport could not be started or configured.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// A configuration field is outside its range.
    #[error("{field} is {value}, expected {expected}")]
    InvalidConfig {
        /// The name of the field.
        field: &'static str,
        /// The rejected value.
        value: String,
        /// The valid range.
        expected: &'static str,
    },
    /// A certificate or key is malformed, or does not match the others.
    #[error("invalid {field}: {reason}")]
    InvalidCredentials {
        /// The name of the PEM document.
        field: &'static str,
        /// The cause.
        reason: String,
    },
    /// A key or certificate could not be generated.
    #[error("certificate generation failed: {0}")]
    CertificateGeneration(#[from] rcgen::Error),
    /// The thread for liveness probes could not be started.
    #[error("cannot start the liveness thread: {0}")]
    LivenessThread(io::Error),
    /// The sockets could not be opened.
    #[error("cannot listen on listen_address {address}: {source}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The error of the operating system.
        source: io::Error,
    },
}

impl TransportError {
    /// Returns a function that converts an error in the PEM document `field`.
    pub(crate) fn map_credentials_error<E: ToString>(field: &'static str) -> impl Fn(E) -> Self {
        move |error| Self::InvalidCredentials { field, reason: error.to_string() }
    }
}

/// The reason that a connection failed. It is logged and reported in `LinkStatus::last_error`.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Quic(#[from] quinn_proto::ConnectionError),
    #[error(transparent)]
    QuicConnect(#[from] quinn_proto::ConnectError),
    #[error("the connection attempt timed out")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the peer has no protocol version in common with this node")]
    UnsupportedVersion,
    #[error("the peer's certificate is not valid for node {0}")]
    WrongNode(NodeId),
    #[error("node {0} was removed from the cluster")]
    RemovedPeer(NodeId),
    #[error("the peer reports that this node was removed from the cluster")]
    RemovedLocalNode,
    #[error("another process has replaced this one of node {0}")]
    ReplacedProcess(NodeId),
    #[error("a new process of node {0} does not answer at that node's peer address")]
    UnverifiedProcess(NodeId),
    #[error("message length is {0} bytes, expected at most {MAX_MESSAGE_BYTES}")]
    MessageTooLarge(usize),
    #[error("protocol violation: {field} is {value}, expected {expected}")]
    InvalidField { field: &'static str, value: usize, expected: &'static str },
    #[error("the peer has not acknowledged a packet within the response timeout")]
    Unresponsive,
    #[error("the connection was closed")]
    Closed,
}

/// Returns [`ConnectionError::InvalidField`] unless `is_valid`.
pub(crate) fn validate_field(
    is_valid: bool,
    field: &'static str,
    value: usize,
    expected: &'static str,
) -> Result<(), ConnectionError> {
    if is_valid { Ok(()) } else { Err(ConnectionError::InvalidField { field, value, expected }) }
}
