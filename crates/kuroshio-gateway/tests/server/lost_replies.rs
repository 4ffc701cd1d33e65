//! Calls of the Rust SDK whose first attempt takes effect, and loses its reply.

use std::net::SocketAddr;
use std::sync::Arc;

use kuroshio_client::{Client, ClientConfig, DatabaseDefinition};
use kuroshio_proto::{RequestError, UnknownReason};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, oneshot};

use crate::harness::*;

/// Forwards to `target`. The first connection that sends `trigger` gets no further reply, and ends with `release`.
async fn start_proxy(
    target: SocketAddr,
    trigger: &'static [u8],
    release: oneshot::Receiver<()>,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, release) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(Some(release))));
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let (mut upstream, release) = (TcpStream::connect(target).await.unwrap(), release.clone());
            tokio::spawn(async move {
                let ((mut reader, mut writer), (mut upstream_reader, mut upstream_writer)) =
                    (socket.split(), upstream.split());
                let forward_requests = async {
                    let mut buffer = vec![0; 1 << 16];
                    while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                        let has_trigger =
                            buffer[..length].windows(trigger.len()).any(|bytes| bytes == trigger);
                        let release = release.lock().await.take_if(|_| has_trigger);
                        upstream_writer.write_all(&buffer[..length]).await.ok()?;
                        if release.is_some() {
                            return release;
                        }
                    }
                    None
                };
                let release = tokio::select! {
                    release = forward_requests => release,
                    _ = tokio::io::copy(&mut upstream_reader, &mut writer) => None,
                };
                release?.await.ok()
            });
        }
    });
    address
}

async fn connect_client(address: SocketAddr) -> Client {
    Client::connect(ClientConfig::new([format!("http://{address}")], ADMIN_TOKEN)).await.unwrap()
}

#[tokio::test]
async fn retry_of_a_creation_does_not_undo_a_deletion() {
    for name_count in [1, 65] {
        let gateway = TestGateway::start().await;
        let (release, receiver) = oneshot::channel();
        // Only a creation names the region.
        let client = connect_client(start_proxy(gateway.address, b"home", receiver).await).await;
        let other_client = connect_client(gateway.address).await;
        let definitions = Vec::from_iter(
            (0..name_count).map(|index| DatabaseDefinition::new(format!("shop-{index}"), "home")),
        );
        let delete_database = async {
            wait_until("the first attempt has taken effect", async || {
                other_client.describe_database("shop-0").await.is_ok()
            })
            .await;
            other_client.delete_database("shop-0").await.unwrap();
            release.send(()).unwrap();
        };
        let (result, ()) = tokio::join!(client.create_databases(definitions.clone()), delete_database);
        assert!(
            matches!(&result, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict),
            "{result:?}"
        );
        // The name is still deleted, and a new call creates it.
        assert!(client.create_databases(definitions).await.unwrap()[0]);
    }
}
