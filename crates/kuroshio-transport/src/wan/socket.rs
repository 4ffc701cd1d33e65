//! The UDP socket, with batched system calls: `recvmmsg` with GRO, `sendmmsg`, and GSO for runs of
//! equally sized packets. A packet that the kernel refuses is dropped, like a packet lost on the path.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::time::SystemTime;

use bytes::BytesMut;
use futures::FutureExt;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use rustix::net::addr::SocketAddrArg;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The largest result of generic receive offload.
const RECEIVE_SLOT_BYTES: usize = 64 << 10;
/// A shorter run is cheaper as part of a `sendmmsg` call than as a system call of its own.
const MIN_GSO_SEGMENT_COUNT: usize = 3;
/// This many packets of the largest configurable size fit in one UDP datagram.
const MAX_GSO_SEGMENT_COUNT: usize = 44;

/// Registers `descriptor` with the runtime for read readiness.
pub(super) fn register_readable(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the `AsyncFd` owns the descriptor, and no caller replaces it, so it stays open and unchanged.
    unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }.map_err(io::Error::from)
}

#[derive(Debug)]
pub(super) struct Packet {
    pub destination: SocketAddr,
    /// `None` leaves the choice to the routing table.
    pub source_ip: Option<IpAddr>,
    pub payload: Vec<u8>,
}

pub(super) struct ReceivedPacket {
    pub source: SocketAddr,
    pub destination_ip: Option<IpAddr>,
    /// The time at which the kernel received the packet.
    pub arrived_at: Option<SystemTime>,
    pub payload: BytesMut,
}

pub(super) struct BatchSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    /// The registration with the runtime, of a duplicate of the socket's descriptor.
    registration: AsyncFd<OwnedFd>,
    receive_buffer: Vec<u8>,
}

impl BatchSocket {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let buffer_bytes = state.recv_buffer_size((&socket).into())?;
        if buffer_bytes < SOCKET_BUFFER_BYTES {
            tracing::warn!(
                "the UDP receive buffer has {buffer_bytes} bytes, expected {SOCKET_BUFFER_BYTES}; \
                 raise net.core.rmem_max and net.core.wmem_max to avoid packet loss under load"
            );
        }
        let receive_buffer = vec![0; BATCH_SIZE * RECEIVE_SLOT_BYTES];
        let registration = register_readable(socket.try_clone()?.into())?;
        Ok(Self { socket, state, registration, receive_buffer })
    }

    /// Waits until [`Self::receive_packets`] may return a packet.
    pub async fn wait_until_readable(&self) -> io::Result<()> {
        self.registration.readable().await?.retain_ready();
        Ok(())
    }

    /// Appends one batch of packets to `packets`. Returns whether more may be waiting.
    ///
    /// A drained socket is read again only after the runtime's next poll, like every TCP socket. A packet that arrives
    /// during a tick would otherwise repeat all of its phases, and cause Raft entries and writes of its own.
    pub fn receive_packets(&mut self, packets: &mut Vec<ReceivedPacket>) -> bool {
        let Some(Ok(mut readiness)) = self.registration.readable().now_or_never() else { return false };
        let mut chunks = self.receive_buffer.chunks_mut(RECEIVE_SLOT_BYTES);
        let mut slots: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metadata = [RecvMeta::default(); BATCH_SIZE];
        let has_more_packets = match self.state.recv((&self.socket).into(), &mut slots, &mut metadata) {
            Ok(slot_count) => {
                for (slot, metadata) in slots.iter().zip(&metadata).take(slot_count) {
                    let payloads = slot[..metadata.len].chunks(metadata.stride.max(1));
                    packets.extend(payloads.map(|payload| ReceivedPacket {
                        source: metadata.addr,
                        destination_ip: metadata.dst_ip,
                        arrived_at: metadata.timestamp.map(|timestamp| SystemTime::UNIX_EPOCH + timestamp),
                        payload: payload.into(),
                    }));
                }
                slot_count == BATCH_SIZE
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => false,
            Err(error) => {
                tracing::debug!("receiving UDP packets failed: {error}");
                true
            }
        };
        if !has_more_packets {
            readiness.clear_ready();
        }
        has_more_packets
    }

    /// Returns the source address that the routing table gives a packet to `destination`.
    pub fn find_default_source_ip(&self, destination: SocketAddr) -> io::Result<IpAddr> {
        let socket = UdpSocket::bind((self.socket.local_addr()?.ip(), 0))?;
        socket.connect(destination)?;
        Ok(socket.local_addr()?.ip())
    }

    /// Sends `packets`, in order for each destination.
    pub fn send_packets(&self, packets: &mut [Packet]) {
        packets.sort_by_key(|packet| packet.destination);
        let max_segment_count = self.state.max_gso_segments().min(MAX_GSO_SEGMENT_COUNT);
        let runs = packets
            .chunk_by(|left, right| {
                (left.destination, left.source_ip) == (right.destination, right.source_ip)
                    && left.payload.len() == right.payload.len()
            })
            .flat_map(|run| run.chunks(max_segment_count));
        let (mut unsent_index, mut run_index) = (0, 0);
        for run in runs {
            if run.len() >= MIN_GSO_SEGMENT_COUNT || run[0].source_ip.is_some() {
                self.send_separately(&packets[unsent_index..run_index]);
                self.send_segmented(run);
                unsent_index = run_index + run.len();
            }
            run_index += run.len();
        }
        self.send_separately(&packets[unsent_index..]);
    }

    fn send_segmented(&self, run: &[Packet]) {
        let payloads: Vec<&[u8]> = run.iter().map(|packet| &packet.payload[..]).collect();
        let transmit = Transmit {
            destination: run[0].destination,
            ecn: None,
            contents: &payloads.concat(),
            segment_size: (run.len() > 1).then(|| run[0].payload.len()),
            src_ip: run[0].source_ip,
        };
        // If the device does not support GSO, the error also sets `max_gso_segments` to 1.
        match self.state.try_send((&self.socket).into(), &transmit) {
            Ok(()) => {}
            Err(_) if run.len() > 1 => run.chunks(1).for_each(|packet| self.send_segmented(packet)),
            Err(error) => {
                tracing::debug!(destination = %transmit.destination, "dropped a UDP packet: {error}")
            }
        }
    }

    fn send_separately(&self, packets: &[Packet]) {
        let mut parts: Vec<_> = packets
            .iter()
            .map(|packet| {
                (packet.destination.as_any(), [IoSlice::new(&packet.payload)], SendAncillaryBuffer::default())
            })
            .collect();
        let mut headers: Vec<_> = parts
            .iter_mut()
            .map(|(address, payload, control)| MMsgHdr::new_with_addr(address, payload, control))
            .collect();
        let mut index = 0;
        while index < headers.len() {
            index += sendmmsg(&self.socket, &mut headers[index..], SendFlags::empty()).unwrap_or_else(|error| {
                tracing::debug!(destination = %packets[index].destination, "dropped a UDP packet: {error}");
                1
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn drained_socket_is_read_again_after_the_next_poll_of_the_runtime() {
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut socket = BatchSocket::new(UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap();
        let mut packets = Vec::new();
        for received_count in 0..2 {
            sender.send_to(b"packet", socket.socket.local_addr().unwrap()).unwrap();
            assert_eq!((socket.receive_packets(&mut packets), packets.len()), (false, received_count));
            socket.wait_until_readable().await.unwrap();
            assert_eq!((socket.receive_packets(&mut packets), packets.len()), (false, received_count + 1));
        }
    }
}
