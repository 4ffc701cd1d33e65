//! Calls of the Rust SDK whose first attempt gets no reply.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_client::{Client, ClientConfig, DatabaseDefinition};
use kuroshio_proto::{RequestError, UnknownReason};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Mutex, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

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

/// Forwards the connections of `socket` to `target`. Its cancellation closes them all.
async fn forward_connections(socket: TcpSocket, target: SocketAddr) -> ! {
    let (listener, mut connections) = (socket.listen(16).unwrap(), JoinSet::new());
    loop {
        let (mut socket, _) = listener.accept().await.unwrap();
        connections.spawn(async move {
            tokio::io::copy_bidirectional(&mut socket, &mut TcpStream::connect(target).await?).await
        });
    }
}

#[tokio::test]
async fn refused_connection_causes_no_conflict_in_a_long_list_with_a_deleted_name() {
    let gateway = TestGateway::start().await;
    let bind_socket = |address| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseport(true).and_then(|()| socket.bind(address)).unwrap();
        socket
    };
    let first_socket = bind_socket("127.0.0.1:0".parse().unwrap());
    let address = first_socket.local_addr().unwrap();
    // It keeps the port, and refuses connections until it listens.
    let second_socket = bind_socket(address);
    let client = tokio::select! {
        biased;
        _ = forward_connections(first_socket, gateway.address) => unreachable!(),
        client = connect_client(address) => client,
    };
    connect_client(gateway.address).await.delete_database("game").await.unwrap();
    // This call meets the closed connection.
    timeout(Duration::from_millis(200), client.describe_database("game")).await.unwrap_err();

    let names = (0..64).map(|index| format!("shop-{index}")).chain(["game".into()]);
    let definitions = names.map(|name| DatabaseDefinition::new(name, "home")).collect();
    let mut creation = Box::pin(client.create_databases(definitions));
    timeout(Duration::from_millis(200), &mut creation).await.unwrap_err();
    tokio::select! {
        _ = forward_connections(second_socket, gateway.address) => unreachable!(),
        result = creation => assert_eq!(result.unwrap(), [true; 65]),
    }
}
