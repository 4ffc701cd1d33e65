//! An HTTP/2 channel on which both ends see the progress of a large message.

use std::iter;

use futures::{StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;
use tonic::body::Body;
use tonic::codegen::http::Request;
use tonic::transport::{Channel, Endpoint};
use tower::ServiceExt;
use tower::util::MapRequest;

/// A gateway notices only complete frames. At 1 Mbit/s, one of this size arrives well within the silence timeout.
const MAX_REQUEST_FRAME_BYTES: usize = 16 << 10;

pub(crate) type GatewayChannel = MapRequest<Channel, fn(Request<Body>) -> Request<Body>>;

/// Returns a channel that connects on first use, and passes the size of each read from its socket to `record_input`.
pub(crate) fn create_channel(
    endpoint: &Endpoint,
    record_input: impl Fn(usize) + Clone + Send + Unpin + 'static,
) -> GatewayChannel {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(endpoint.get_connect_timeout());
    let connector = connector.map_response(|socket: TokioIo<TcpStream>| {
        TokioIo::new(InspectReader::new(socket.into_inner(), move |input: &[u8]| record_input(input.len())))
    });
    // With a custom connector, the endpoint's `connect_timeout` also covers the TLS handshake.
    MapRequest::new(endpoint.connect_with_connector_lazy(connector), |request| request.map(split_frames))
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
