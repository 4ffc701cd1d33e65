//! Connection resets between a client and its node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::common::TestCluster;

/// The proxy resets a connection in place of one in this many chunks.
const CHUNKS_PER_RESET: u32 = 200;

/// A TCP proxy that discards a chunk at random, in either direction, and resets the connection.
#[derive(Default)]
pub struct ResettingProxy {
    node_addresses: Vec<String>,
    /// The node that receives new connections.
    pub node_index: AtomicUsize,
    pub is_reliable: AtomicBool,
    pub reset_count: AtomicUsize,
}

impl ResettingProxy {
    /// Starts a proxy in front of the first node of `cluster`, and returns it with its URL.
    pub async fn start(cluster: &TestCluster) -> (Arc<Self>, String) {
        let node_addresses = cluster.file.nodes.iter().map(|node| node.url.replace("http://", "")).collect();
        let proxy = Arc::new(Self { node_addresses, ..Self::default() });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(proxy.clone().serve_clients(listener));
        (proxy, url)
    }

    async fn serve_clients(self: Arc<Self>, listener: TcpListener) {
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            let proxy = self.clone();
            tokio::spawn(async move {
                let mut node =
                    TcpStream::connect(&proxy.node_addresses[proxy.node_index.load(Relaxed)]).await?;
                for stream in [&client, &node] {
                    stream.set_nodelay(true)?;
                    stream.set_zero_linger()?;
                }
                let ((client_reader, client_writer), (node_reader, node_writer)) =
                    (client.split(), node.split());
                tokio::select! {
                    result = proxy.forward_chunks(client_reader, node_writer) => result,
                    result = proxy.forward_chunks(node_reader, client_writer) => result,
                }
            });
        }
    }

    async fn forward_chunks(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
    ) -> std::io::Result<()> {
        let mut chunk = Vec::with_capacity(64 << 10);
        while reader.read_buf(&mut chunk).await? > 0 {
            if !self.is_reliable.load(Relaxed) && rand::random_ratio(1, CHUNKS_PER_RESET) {
                self.reset_count.fetch_add(1, Relaxed);
                break;
            }
            writer.write_all(&chunk).await?;
            chunk.clear();
        }
        Ok(())
    }
}
