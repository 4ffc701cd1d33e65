//! An HTTP/2 channel on which both ends see the progress of a large message.

use std::iter;
use std::net::SocketAddr;

use futures::{StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::transport::{Channel, Endpoint};
use tower::ServiceExt;
use tower::util::MapRequest;

/// A gateway notices only complete frames. At 400 kbit/s, one of this size arrives within its heartbeat interval.
const MAX_REQUEST_FRAME_BYTES: usize = 4 << 10;

pub(crate) type GatewayChannel = MapRequest<Channel, fn(Request<Body>) -> Request<Body>>;

/// Returns a channel that connects on first use. It passes the local address of each socket to `record_address`, and the size
/// of each read to `record_input`.
pub(crate) fn create_channel(
    endpoint: &Endpoint,
    record_address: impl Fn(Option<SocketAddr>) + Clone + Send + 'static,
    record_input: impl Fn(usize) + Clone + Send + Unpin + 'static,
) -> GatewayChannel {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(endpoint.get_connect_timeout());
    let connector = connector.map_response(move |socket: TokioIo<TcpStream>| {
        record_address(socket.inner().local_addr().ok());
        TokioIo::new(InspectReader::new(socket.into_inner(), move |input: &[u8]| record_input(input.len())))
    });
    // With a custom connector, the endpoint's `connect_timeout` also covers the TLS handshake.
    MapRequest::new(endpoint.connect_with_connector_lazy(connector), |request| request.map(split_frames))
}

/// Sends a `HEAD` request for `path`.
pub(crate) async fn send_probe(
    channel: GatewayChannel,
    path: &'static str,
) -> Result<Response<Body>, tonic::transport::Error> {
    channel.oneshot(Request::head(path).body(Body::empty()).expect("the path is valid")).await
}

fn split_frames(body: Body) -> Body {
    let frames = body.into_data_stream().map_ok(|mut data| {
        let parts = iter::from_fn(move || {
            (!data.is_empty()).then(|| data.split_to(data.len().min(MAX_REQUEST_FRAME_BYTES)))
        });
        stream::iter(parts).map(|part| Ok::<_, tonic::Status>(Frame::data(part)))
    });
    Body::new(StreamBody::new(frames.try_flatten()))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use http_body_util::Full;
    use kuroshio_grpc::HEARTBEAT_INTERVAL;

    use super::*;

    #[tokio::test]
    async fn request_frame_arrives_within_the_heartbeat_interval_at_400_kbit_per_s() {
        const BYTES_PER_S: u32 = 50_000;
        let request: Bytes = (0..=250).cycle().take(900_000).collect();
        let body = split_frames(Body::new(Full::new(request.clone())));
        let frames: Vec<_> = body.into_data_stream().try_collect().await.unwrap();
        assert!(frames.concat() == request, "the frames differ from the request");
        let max_frame_bytes = frames.iter().map(Bytes::len).max().unwrap();
        let frame_duration = Duration::from_secs(max_frame_bytes as u64) / BYTES_PER_S;
        assert!(frame_duration < HEARTBEAT_INTERVAL, "frame_duration is {frame_duration:?}");
    }
}
