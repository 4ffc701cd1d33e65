//! Clients without a certificate that start handshakes and never finish them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::crypto::rustls::QuicClientConfig;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

use crate::harness::*;

/// Shorter than the timeout of a handshake, and than that of a silent QUIC connection.
const REPLY_TIMEOUT: Duration = Duration::from_secs(7);

#[tokio::test]
async fn unfinished_tcp_handshakes_exclude_no_peer() {
    for input in [&b""[..], b"\x16"] {
        let (local, remote) = start_pair(SAME_REGION, |_| {});
        let mut sockets = Vec::new();
        for _ in 0..300 {
            sockets.push(TcpStream::connect(remote.config.listen_address).await.unwrap());
            sockets.last_mut().unwrap().write_all(input).await.unwrap();
        }
        timeout(REPLY_TIMEOUT, local.deliver_text(&remote, "message")).await.unwrap();
    }
}

#[tokio::test]
#[allow(deprecated, reason = "ring has no post-quantum key exchange")]
async fn unfinished_quic_handshakes_exclude_no_peer() {
    let (local, remote) = start_pair(OTHER_REGION, |_| {});
    let tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap();
    let mut tls = tls.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    tls.alpn_protocols = (1..100).map(|version| format!("kuroshio/{version}").into()).collect();
    let config = quinn_proto::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let mut endpoint = quinn_proto::Endpoint::new(Arc::default(), None, false, None);
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for _ in 0..1100 {
        let (now, address, mut packet) = (Instant::now(), remote.config.listen_address, Vec::new());
        let (_, mut connection) = endpoint.connect(now, config.clone(), address, "node").unwrap();
        assert!(connection.poll_transmit(now, 1, &mut packet).is_some());
        // The destination id of the reply is the source id of the packet: RFC 8999, 5.1.
        let mut reply = [0; 2048];
        while reply[6..14] != packet[27..35] {
            assert!(now.elapsed() < REPLY_TIMEOUT / 2, "the handshake was ignored");
            socket.send_to(&packet, address).await.unwrap();
            drop(timeout(Duration::from_millis(100), socket.recv(&mut reply)).await);
        }
    }
    local.deliver_text(&remote, "message").await;
}
